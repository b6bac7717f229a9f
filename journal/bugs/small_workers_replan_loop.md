# A stalled job got the same plan until its deadline

**Found by** the workers tester, a model.

**Symptom.** Of 12 workers, 10 could hold a job's cached shares, and R was 11. The job was planned 2,200 times in 30 s,
and failed with "too few honest answers".

**Cause.** The planner knew the number of usable workers and one quantile of their memory, but not how many fit a plan.

**Fix.** After a stall, `scheduling/sizing.py` counts the responsive points that hold the plan's largest task, and plans
for that count if it is below R. Counting the workers above the quantile would be simpler, but would lower R by a fifth on
any fleet whose sizes differ slightly.

**Same mistake.** The count after a hang included workers that do not fit. The fleet report now marks each unresponsive
worker, so both conditions apply together. Cached shares of one or two rows could exceed every worker's memory and still be
kept; a stalled job now gives them up.

**Test.** `tests/coordinator/test_worker_sizes.py::test_a_stalled_plan_is_not_repeated_for_workers_that_cannot_hold_its_shares`.
