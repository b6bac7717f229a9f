# A leader that one worker reached was never replaced

**Found by** the history tester, a model.

**Symptom.** The leader lost 7 of 8 workers, which still reached both followers. No job ran.

**Cause.** One byte from any worker counted as proof that the scheduler was reachable.

**Fix.** The shards probe the workers whose control connections are stalled or absent. The leader resigns if it lacks over a
quarter of those that answer, or the ones that make 2T + 1. Workers are counted by name, so a tenth cannot force a failover
while jobs can run. If the cause is at the workers, every leader would resign in turn. So a coordinator does that once an hour
while it can run jobs, and every 15 s otherwise.

**Tests.** `test_scheduler_that_one_worker_reaches_is_isolated` and `test_a_tenth_of_the_workers_causes_no_verdict` in
`tests/coordinator/test_partial_partitions.py`.
