# http_zarr_stale_metadata

**Found by** a tester, a model, at 81bf8f5. **Open in part.**

**Symptom.** A Zarr array behind HTTP was exported again with another `scale_factor`, and a cache answered GET with the old `zarr.json`. The new chunks got the old scale.

**Cause.** Only the GETs of chunks were compared with a HEAD.

**Fix.** After the HEADs of its chunks, each array's metadata gets a HEAD and a second GET. That must have the HEAD's version, and the encoding with which the array was opened.
The attributes of a group get the same check, if one is a list with the length of an axis.

**Cost.** One more HEAD and GET for each array, and two of each in Zarr 2. A stale copy with other validators is refused even if its bytes are current.
In 288 reads of unchanged stores, local and over HTTP, the 234 that succeeded before give the same values and labels.
A group with such a list costs one more HEAD and GET, and two GETs in Zarr 2. With that check, 566 reads from six kinds of HTTP server have the same outcomes, values and labels as before. Of those, 440 succeed.

**Open.** The open cases of `http_response_version_unchecked` apply here too. A stale copy of a group that has no such list is accepted, although the current version may have labels.
An edit of any other attribute gives the same responses, and that store scores correctly.

**Test.** `tests/formats/test_remote_versions.py`, the tests with `http_metadata` or `http_group` in their names. That of a group without labels is an expected failure.
