# site_check_refuses_correct_inputs

**Found by** a tester, a model, at 1455afa. **Open in part.** [A fix](unnamed_index_levels_give_sites_as_ids.md) caused it.

**Symptom.** A correct index of patients was refused beside a `patient_key` that varied. `multiply` refuses an index of sites, although it returns no row IDs.

**Cause.** The reader makes the check, wherever the row IDs go.

**Fix.** `patient_key` no longer counts. The refusal in `multiply` stays, because scores without their patients were worse.

**Test.** `test_surrogate_key_may_vary_within_a_patient` in `tests/client/test_ambiguous_labels.py`. `test_multiply_needs_no_row_ids_of_patients` is a strict xfail.
