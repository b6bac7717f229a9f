# The weight of PLINK's `SEX` was dropped

**Found by** the tester of scores, a model.

**Symptom.** With `missing_features`, all 100 scores lacked the term, and were off by up to 1.6.

**Cause.** The five columns that the reader leaves out by default counted as absent.

**Fix.** They are names in another role. The refusal says how to read one.

**Same mistake.** Any `ignore_columns` turned all five into features, so that leaving out a variant gave another refusal. Now only
a list with one of the six does.

**Tests.** `test_weight_of_a_plink_column_is_refused_until_it_is_read` in `tests/client/test_absent_names.py`;
`test_other_ignored_column_leaves_the_columns_of_plink_unread` in `tests/client/test_absent_names.py`.
