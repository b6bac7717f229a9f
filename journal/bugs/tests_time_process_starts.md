# Two fault tests timed the start of processes

**Found by** developers, models: each test failed once on overloaded cores. Two or three concurrent copies on two cores reproduced both. Neither showed a fault of the cluster.

**The stale scheduler.** `test_checker_catches_workers_that_obey_a_stale_scheduler` failed in 4 of 4 runs. It passed `--timeout-s 15`, so that the stall that its planted bug causes would end soon. But the limit also applied before the fault. In the two runs that were examined, the first batch's new consumer processes took 12 s or more to start a job, so the audit ended before it injected anything.

Now the fault ends the run as soon as it has recorded a stale worker, and the test uses the default timeout. Its assertion is the same. Stale workers must now stay for the default 30 s, not 15 s, before the checker may report them.

A first attempt let the run continue, and required that only `fenced` be violated. That failed in 1 of 2 runs: a reinstated liar with the planted bug was never caught.

**The restored images.** `test_images_from_before_two_retirements_keep_their_chunks_and_repeat_the_revocations[registry]` failed in all 3 runs that finished. It waits 120 s for five coordinators after a cold start, but its first request raised after the client's own 30 s. The logs show the etcd members joining until 5 to 7 s before that, and no error that stops a start. An ordinary cold start earlier in one of those runs took 37 s.

Now `wait_for_cold_start` first waits until one coordinator listens. Two other cold starts in that file had the same mistake. No assertion or later limit changed.

A wrong guess was that the processes compile their sources, since `PYTHONDONTWRITEBYTECODE` was set. That is only 0.2 s of a shard's 1.6 s of imports.

**Afterwards,** with two concurrent copies on two cores, the first test passed 9 of 9 runs, and the second 12 of 12.
