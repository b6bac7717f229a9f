# http_zarr_stale_metadata

**Found by** a tester, a model, at 81bf8f5. **Open in part.**

**Symptom.** A Zarr array behind HTTP was exported again with another `scale_factor`, and a cache answered GET with the old `zarr.json`. The new chunks got the old scale.

**Cause.** Only the GETs of chunks were compared with a HEAD.

**Fix.** After the HEADs of its chunks, each array's metadata gets a HEAD and a second GET. That must have the HEAD's version, and the encoding with which the array was opened.

**Cost.** One more HEAD and GET for each array, and two of each in Zarr 2. A stale copy with other validators is refused even if its bytes are current.
In 288 reads of unchanged stores, local and over HTTP, the 234 that succeeded before give the same values and labels.

**Open.** The open cases of `http_response_version_unchecked` apply here too, and the metadata of groups is not compared.

**Test.** `tests/formats/test_remote_versions.py`, the tests with `http_metadata` in their names, and an expected failure for the labels of a group.
