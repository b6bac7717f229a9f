# correct_label_option_refused

**Found by** a tester, a model, at 1fdb7a5. [A fix](label_option_renames_container.md) caused it.

**Symptom.** A correct list in `column_names` was refused if the file also held a model with its `feature_names`.

**Cause.** Every such vector beside the matrix was compared.

**Fix.** If another matrix has an axis of that length, only the coordinate and the matrix's own attributes are.
Without the option, the tester saw a Zarr cohort take the coordinate of the model's dimension, and score wrongly. That is older, and open with no attempt and no test.

**Test.** `test_option_may_differ_from_the_labels_of_another_matrix` in `tests/client/test_ambiguous_labels.py`.
