# The exit of a refused duplicate process made a collected job hang

**Found by** the peer-paths tester, a model.

**Symptom.** On exactly R workers, a second process with one worker's credential exited. The job failed at its deadline.

**Cause.** The shard dropped the pending push of the *name*, and told nobody. The scheduler had no deadline for a task that was pushing.

**Fix.** Only the author's own connection ends its push, and the scheduler is told. A pushing task is overdue 30 s after another would be. Its worker is not blamed, and the task is replaced or sent again.

**Same mistake.** The late timeout of a reset machine's old connection took the same path.

**Cost.** None.

**Tests.** `test_only_the_end_of_an_authors_own_connection_ends_its_push` and `test_a_task_that_waits_for_collectors_has_a_deadline_and_is_not_blamed`. A fifth of the drawn seeds has duplicate processes.
