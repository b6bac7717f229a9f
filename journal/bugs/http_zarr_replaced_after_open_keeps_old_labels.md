# http_zarr_replaced_after_open_keeps_old_labels

**Found by** a tester, a model, at ea5d24b. [A fix](http_zarr_stale_metadata.md) left it.

**Symptom.** An HTTP Zarr array was replaced between the GET of its metadata and the HEADs of its chunks. The new columns got the old `feature_names`.

**Cause.** The second read of the metadata compared only the encoding.

**Fix.** It also compares each attribute of text with the length of an axis. A group's attributes are [still unchecked](http_zarr_stale_metadata.md).

**Test.** `test_http_zarr_whose_labels_are_reordered_after_it_was_opened_is_refused` in `tests/formats/test_remote_versions.py`.
