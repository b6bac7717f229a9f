# unchanged_zarr_patient_number_equals_age

**Found by** a tester, a model, at ad38b17. [A fix](reordered_zarr_with_repeated_ids_missed.md) caused it. **Open.**

**Symptom.** One patient of an unchanged Zarr store is refused if its number, from a second store, is anyone's age. The error names `drop_encoding()`, which avoids it.

**Cause.** xarray records neither the store nor the stored name of a Zarr variable. The label has the same value, attributes and encoding as one that was renamed from that vector before a reordering.

**Attempt.** Ignoring a vector with repeats unless it has an ID's name accepted this patient. It also returned another patient's row for IDs named `pid` in a reordered store.
A wrong score is worse than a refusal, so the earlier fix stays.

**Test.** The expected failures of `test_label_of_another_store_is_read_if_an_unrelated_vector_contains_it` in `tests/formats/test_lazy_sources.py`, and the test after it.
