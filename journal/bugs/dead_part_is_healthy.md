# dead_part_is_healthy

**Found by** a tester (a model).

**How it showed.** After one of two parts was killed, the page said Healthy, with a finish time, until the other ended.

**Cause.** A stopped part was a problem only in the state `incomplete`, which any running part overrides.

**Fix.** A batch with an interrupted or silent part is unresolved at once, in the status, the page and the metrics, and has no finish time.

**Test.** `tests/api/test_batch_status.py`: `test_dead_part_is_a_problem_while_another_runs`.
