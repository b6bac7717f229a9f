# A `.npy` file with appended arrays was scored as its first

**Found by** the client tester, a model.

**Symptom.** 100 of 1,000 patients got scores.

**Cause.** The reader checked only for too few bytes.

**Fix.** A file that is longer than its header states is refused.

**Tests.** `test_appended_arrays_are_refused` in `tests/formats/test_array_inputs.py`.
