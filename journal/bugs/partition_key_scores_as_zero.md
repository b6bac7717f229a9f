# `--features` named a partitioned table, and its key was scored as 0

**Found by** the tester who followed the manual as a user, a model.

**Symptom.** Every smoker was scored as a non-smoker. `partition_columns=smoker` then gave a false error.

**Cause.** That of [missing_features_drops_partition_key](missing_features_drops_partition_key.md). `partition_columns` also
looked only below the input.

**Fix.** The pair is refused, and `partition_columns` may list a key at or above a directory. Its value is then part of the
input's key in a batch, which the first version of this fix forgot: a rerun on equal files below another value kept the old
scores.

**Tests.** `test_advice_for_a_partition_key_works` in `tests/client/test_absent_names.py`;
`test_output_depends_on_the_value_of_a_key_above_its_cohort` in `tests/client/test_absent_names.py`.
