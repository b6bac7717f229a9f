# lazy_zarr_rewrite_missed_after_swap_or_rename

**Found by** a tester, a model, at 68faa7e. **Open in part.**

**Symptom.** A Zarr store is opened lazily, and rewritten in another row order before the upload. Patients get each other's scores after `swap_dims` and a selection of one row, or after
`swap_dims` and `rename` if the stored dimension has no IDs.

**Cause.** `check_labels` took a single position for the other axis. It also accepted labels under a name that the store lacks.

**Fix.** For one row, the coordinate's encoding gives its stored dimension. Labels under an unknown name are refused if a vector in the store has them all, at other positions.
That costs a listing of the store, and a read of its vectors of that length.

**Open.** If the rewrite removes one of the renamed labels, they equal [labels of another store](labels_from_second_store_refused.md), which must be accepted. The search of other names is only
for Zarr, and a netCDF vector without chunks has no dimension in its encoding.

**Test.** `test_other_variable_as_labels_shows_a_reordered_zarr_store` in `tests/formats/test_lazy_sources.py`, and the expected failure
`test_renamed_labels_of_a_store_with_another_cohort_are_refused`.
