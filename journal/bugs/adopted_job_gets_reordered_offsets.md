# A resumed batch added reordered offsets to an adopted job

**Found by** a tester, a model, on 0.4.0.

**Symptom.** After Ctrl-C, a cohort with the same columns in another order was added. With weights matched by position, a score of 12.75 was written as 62.79.

**Cause.** The new cohort set the shared layout, so the old one's centres were permuted. A job's ID had no layout, and an adopted pair skipped the check of column orders.

**Fix.** The layout is part of the job's ID, and an adopted pair passes `check_pair`. See [stored-centres](../stored-centres.md), also for the costs.

**Same mistake.** A model can change how a cohort's header is read, such as a first name `# meds`. That was an untried lead, and it did show. The cohort's own columns are now in the name of its matrix and in the job's ID.

**Tests.** `test_adopted_pair_passes_the_check_of_column_orders` and `test_matrix_is_not_adopted_once_a_new_model_changes_how_its_header_is_read` in `tests/cli/test_batch_adoption.py`; `tests/cli/test_batch_differential.py`.
