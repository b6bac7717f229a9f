# 100 workers with T = 30 had only the code (1, 1, 1) (K65)

**Found by** the developers, models, in [a benchmark](../limits-measured.md#a-regression).

**Symptom.** 240 small jobs took 2.4x as long as in an earlier version, and one job of 20,000 x 2,000 x 2,000 moved 31.7 GB.

**Cause.** An R above 0.57 of the fleet was offered only behind slow links, and the smallest R was 61.

**Fix.** Every fleet gets the larger codes. [The planner's rules](../planner-rules.md) have the gain, and the cost: where such a fleet's workers are the limit, it is much faster but further from promise 5.

**Test.** `test_batch_of_small_jobs_that_the_shards_limit_receives_few_bytes` in `tests/planning/test_choices.py`, which was an expected failure.
