# site_check_misses_patient_types

**Found by** a tester, a model, at 1455afa. **Open in part.**

**Symptom.** Sites [still became the row IDs](unnamed_index_levels_give_sites_as_ids.md) if the patients were floats, decimals, bytes or UUIDs, or in a column such as `subject` or `member_no`.

**Cause.** The check compared only text and integers, under a few names.

**Fix.** It compares those types too. More names were not tried, because `patient_key` already [refused correct tables](site_check_refuses_correct_inputs.md).

**Test.** `test_sites_do_not_replace_patients_of_other_types` in `tests/client/test_ambiguous_labels.py`. `test_sites_do_not_replace_a_column_of_another_name` is a strict xfail.
