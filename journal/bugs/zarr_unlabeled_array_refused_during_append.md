# zarr_unlabeled_array_refused_during_append

**Found by** a tester, a model, at 262540e. [A fix](zarr_grown_array_check_has_gaps.md) caused it.

**Symptom.** An open Zarr array without labels was refused during an append, or after a `resize`.

**Cause.** The missing chunks of the new rows counted as an error of its labels.

**Fix.** The grown array is opened for its labels without the checks of its chunks.

**Test.** `test_open_array_is_read_after_rows_are_preallocated` in `tests/formats/test_remote_versions.py`.
