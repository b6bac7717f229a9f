# zarr_grown_array_check_has_gaps

**Found by** a tester, a model, at 1d95867.

**Symptom.** An open Zarr array was still matched by position if it grew to a square, or if its row IDs were not yet appended.

**Cause.** [The check](zarr_grown_array_drops_group_labels.md) passed if the labels of the current array raised an error.

**Fix.** It then refuses the array.

**Cost.** Such an array is refused even if its old shape would have scored correctly.

**Test.** `test_grown_array_is_refused_during_an_incomplete_append` in `tests/formats/test_remote_versions.py`.
