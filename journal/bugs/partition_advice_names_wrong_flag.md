# The error for a partitioned cohort advised the weights' flag

**Found by** the tester who followed the manual as a user, a model.

**Symptom.** `--weights-option partition_columns=VALUE` changed nothing. The advice also appeared if nothing was partitioned.

**Cause.** Weights are aligned with a layout that knows only names, so the advice was generic, and the error belonged to the
weights.

**Fix.** The pair's own check, which knows the cohort's keys, comes first. It names the key, and the hint has the features' flag.
If only weights lack a feature, the error offers `missing_features`.

**Same mistake.** A quoted name such as `'intercept'` selected the flag of that name.

**Tests.** `test_advice_for_a_partition_key_works` in `tests/client/test_absent_names.py`;
`test_quoted_name_is_no_option_in_a_hint` in `tests/client/test_absent_names.py`.
