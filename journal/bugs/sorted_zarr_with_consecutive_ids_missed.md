# sorted_zarr_with_consecutive_ids_missed

**Found by** a tester, a model, at ad38b17. It was also at 81bf8f5.

**Symptom.** The IDs 1..N were renamed to label a lazy xarray object. After its Zarr store was sorted by them, 199 of 200 patients got another's score.

**Cause.** The sorted IDs are a counter, and `_are_moved` ignored all counters.

**Fix.** It ignores only a counter of another dimension, and the dimension's own coordinate while the object still has it.

**Cost.** Labels from a second store are refused if another counter along the axis contains them all, at other positions. [That is open](unchanged_zarr_patient_number_equals_age.md).

**Test.** `test_encoded_or_consecutive_labels_show_a_sorted_zarr_store` in `tests/formats/test_lazy_sources.py`.
