# http_response_version_unchecked

**Found by** a tester, a model, at 81bf8f5. **Open in part.**

**Symptom.** An HTTP input was replaced at the same size. HEAD gives the new version, and a cache answers some GETs from the old one.
A product mixes both versions, or a batch keeps the old scores under the new ETag. A stale Zarr chunk was read too.

**Cause.** Only HEADs were compared. fsspec's `cat_file` drops the headers of a GET.

**Fix.** Each GET of a file or a chunk asks for no compression, as the HEAD does, and is refused if its ETag or Last-Modified differs and neither is equal.
An absent header, `W/`, and an ETag that describes an empty body, a compressed one or one range are no difference. If only GET is redirected, its responses are compared with each other.
An S3 object that is replaced and restored during its read is refused by its LastModified.

**Cost.** No compression in transit. A server whose responses for one file differ in every validator is refused, as are mirrors with different modification times.
So is an S3 object that is uploaded again during its read, even with the same bytes. Of 132 reads from nginx and Caddy, the 106 that succeeded before give the same values.

**Open.** A stale response with another ETag and the same Last-Modified is accepted. A cluster of Apache or IIS servers can send those headers for one unchanged file.
If a server sends no validator, only the size shows a change.

**Test.** `tests/formats/test_remote_versions.py`, with expected failures for the open cases.
