# reordered_zarr_with_repeated_ids_missed

**Found by** a tester, a model, at bbafb21. [A fix](lazy_zarr_rewrite_missed_after_swap_or_rename.md) left it.

**Symptom.** Patients with several rows got each other's scores, if their IDs were renamed on a lazy xarray object and its Zarr store was then reordered.

**Cause.** `_are_moved` took only a vector of distinct values for the labels' source.

**Fix.** Any vector counts that is no counter, and has each label at least as often.

**Cost.** Labels from another store are refused if an unrelated vector, such as ages, happens to contain them all.

**Test.** `test_repeated_labels_show_a_reordered_zarr_store` in `tests/formats/test_lazy_sources.py`. The finder's script was lost, so the case was rebuilt from a summary of its report.
