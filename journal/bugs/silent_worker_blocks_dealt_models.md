# One worker that took no share stopped the dealing of models

**Found by** a model that read the rule against [overfilling the workers' memory](../first-cohort.md#models-in-transit), ten minutes after it landed. No release had it.

**Symptom.** With one of 20 workers silent about its shares, the others got 7 of 12 models ahead of their cells.

**Cause.** The rule counted every share in transit. A share stays in transit until its last recipient reports it.

**Fix.** It counts only the shares that more than half of the wave's recipients await.

**Test.** `test_a_worker_that_takes_no_share_delays_no_dealt_side_b` in `tests/scheduling/test_balancing.py`.
