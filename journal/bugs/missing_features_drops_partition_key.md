# A cohort's own partition key was scored as 0

**Found by** the tester of scores, a model.

**Symptom.** With `missing_features`, the cohorts `is_smoker=0` and `is_smoker=1` lacked the term of `is_smoker`: 111 of 200
scores were off by 1.25.

**Cause.** Only the keys below an input counted as names that it has in another role.

**Fix.** `open_source` adds every key in the input's path, for any format, with and without symbolic links. They are part of [one
description of an input](../input-description.md).

**Same mistake.** Long tables and uploads dropped these names altogether. An Arrow Dataset without `partitioning`, a long table's
other columns and a container's members never had them.

**Tests.** `test_name_in_another_role_is_zero_only_if_it_is_ignored` in `tests/client/test_absent_names.py`.
