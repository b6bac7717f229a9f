# float_term_patient_refuses_index

**Found by** a tester, a model, at 1fdb7a5. [A fix](site_check_misses_patient_types.md) caused it.

**Symptom.** A correct index of patients was refused beside an unused TF-IDF column `patient`.

**Cause.** Any float counted as an ID.

**Fix.** Only a whole number does.

**Test.** `test_fractions_are_no_patients` in `tests/client/test_ambiguous_labels.py`.
