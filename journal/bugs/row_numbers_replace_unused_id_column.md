# row_numbers_replace_unused_id_column

**Found by** a tester, a model, at 78df4f1.

**Symptom.** With `missing_weights="zero"`, the output's `id` held pandas' row numbers, with no notice, although a numeric column `patient_nbr` held the patients.

**Cause.** An unnamed numeric index is the last candidate for the row IDs, and such a column is none.

**Open.** Making that column a second candidate refused 6 of 588 generated tables whose row IDs were right, such as
`cohort.set_axis(cohort["participant"].values).to_csv()`. Set `id_column`.

**Test.** `test_row_numbers_do_not_replace_an_unused_id_column` in `tests/client/test_ambiguous_labels.py` is expected to fail.
