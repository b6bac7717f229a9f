# reordered_zarr_with_encoded_ids_missed

**Found by** a tester, a model, at ad38b17. It was also at 81bf8f5.

**Symptom.** Dates, or text that is stored as bytes, were renamed to label a lazy xarray object. After its Zarr store was sorted, 199 of 200 rows got another's score.

**Cause.** Parts of `check_labels` compared decoded labels with raw values. Another encoded them with their old `units`, so it also missed dates that a rewrite had all shifted.

**Fix.** `_decode_vector` decodes each stored vector as the labels were decoded, with its current attributes. The labels' encoding cannot identify their vector: vectors of one dtype share it.

**Cost.** Daily dates that are replaced by another store's dates now need `drop_encoding()`, [like other labels](labels_from_second_store_refused.md).

**Unchanged.** With `decode_times=False`, a new epoch changes the labels themselves, [as another cohort does](lazy_zarr_rewrite_missed_after_swap_or_rename.md).

**Test.** `test_encoded_or_consecutive_labels_show_a_sorted_zarr_store` and `test_dates_with_equal_offsets_from_another_epoch_are_refused` in `tests/formats/test_lazy_sources.py`.
