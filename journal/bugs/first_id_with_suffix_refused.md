# first_id_with_suffix_refused

**Found by** a tester, a model, at 1d95867. [A fix](id_column_skips_headerless_checks.md) caused it.

**Symptom.** Text without a header that started with `patient_001a`, above `patient_002`, was refused beside weights with row numbers.

**Cause.** The word `patient` counted as a sign of a header, although the other IDs had it too.

**Fix.** A first ID that only adds a suffix to the pattern of the second is no header.

**Test.** `test_first_id_with_a_suffix_is_no_header` in `tests/client/test_matching.py`.
