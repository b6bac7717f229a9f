# unchanged_zarr_with_column_labels_refused

**Found by** a tester, a model, at bbafb21. [A fix](lazy_zarr_rewrite_missed_after_swap_or_rename.md) caused it.

**Symptom.** An unchanged Zarr store was refused if the labels came from a column of a matrix, and a vector held the same IDs in another order.

**Cause.** `_are_moved` searches only vectors, so it missed the labels' source.

**Fix.** It skips labels whose encoding has two dimensions. They are as unchecked as [calculated labels](lazy_xarray_contradicts_its_file.md), as in 0.3.2.

**Test.** `test_labels_from_a_column_are_read_from_an_unchanged_zarr_store` in `tests/formats/test_lazy_sources.py`. The finder's script was lost, so the case was rebuilt from a summary of its report.
