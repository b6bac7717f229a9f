# zarr_group_below_plain_directory_loses_labels

**Found by** a tester, a model, at 81bf8f5.

**Symptom.** `zarr.open_group("cohorts", path="north.zarr")["X"]` lost the `feature_names` beside it if `cohorts` was a plain directory. Named weights were matched by position.

**Cause.** The search for members ended at the first ancestor that was neither a group nor denied.

**Fix.** The search descends through a plain directory toward the array, without listing that directory, and uses the consolidated metadata of the group below it.

**Cost.** Such a group gets the checks of any other, including those of `open_zarr_array_denied_labels_dropped` if it cannot be listed.

**Test.** `tests/client/test_denied_zarr_labels.py`, the tests with `plain_directory` in their names.
