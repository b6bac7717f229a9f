# zarr_rewritten_labels_missed_in_writer

**Found by** a tester, a model, at 341b95e. [A fix](http_zarr_replaced_after_open_keeps_old_labels.md) left it.

**Symptom.** The object that had created a Zarr array kept its old `feature_names` after a rewrite.

**Cause.** Its cached names were a tuple, or NumPy's strings, and the check required a list of `str`.

**Fix.** It accepts those types.

**Test.** `test_creator_of_an_array_detects_rewritten_labels` in `tests/formats/test_remote_versions.py`.
