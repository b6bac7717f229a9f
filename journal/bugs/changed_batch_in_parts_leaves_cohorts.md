# changed_batch_in_parts_leaves_cohorts

**Found by** a tester, a model, at 1cb4d04.

**Symptom.** A model was added to an unfinished batch in parts. The rerun gave the right scores, but the first run's matrices stayed on the coordinators, and that batch stayed `incomplete`.

**Cause.** The batch's ID covers its file names and options, so the first run counts as abandoned. Its data expires in 7 days.

**Fix.** None was tried.

**Fixed** by the [explicit identity of runs](../run-identity.md). A run resolves the batches that it covers, and deletes their shared matrices.

**Test.** `tests/cli/test_batch_parts.py`: `test_rerun_with_another_model_deletes_the_matrices_of_the_unfinished_run`.
