# unchanged_zarr_with_repeated_ids_refused

**Found by** a tester, a model, at 445f3ae. [A fix](lazy_zarr_rewrite_missed_after_swap_or_rename.md) caused it.

**Symptom.** An unchanged Zarr store was refused as rewritten if a repeating `patient_id` labelled its rows, and `visit_id` contained those numbers.

**Cause.** `_are_moved` skipped vectors with repeated values, and so missed that the labels equal their own.

**Fix.** Any vector that has the labels at their positions ends the search.

**Unchanged.** Labels from a second store are refused if the first holds the same numbers in another order, [like other such labels](labels_from_second_store_refused.md).

**Test.** `test_repeated_labels_are_read_from_an_unchanged_zarr_store` in `tests/formats/test_lazy_sources.py`.
