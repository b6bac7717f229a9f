# A partial partition and one silent worker stopped all jobs

**Found by** the tester of the scheduler and shard fixes, a model.

**Symptom.** With T = 4, three of 12 workers cut off from one coordinator, and another that answered no task, a job failed at its
deadline. 11 honest workers reached the other coordinators.

**Cause.** A shard was kept, and a leader kept leading, while 2T + 1 workers reached it, whether or not they could deliver.

**Fix.** `scheduler/reachability.py` also counts distinct points, without the workers that have stalled a plan. If those are
under 2T + 1, and the cut-off workers would make up the difference, the shard is removed or the leader resigns. The stalls of
the cut-off workers themselves are excused, since their link explains them. The job takes 4 s, or 7 s if the leader is cut off.

**Same mistake.** Workers that share a point are fixed with it. So are workers too small for a job: the count is repeated for the memory of the most urgent
cell, and for that of a job without a plan, which the main process reports. A false size can cause only the hourly resignation. With one worker of 1 KiB among
12, jobs failed at their deadlines, and now take 1 to 11 s, whether the leader or a follower is cut off, by drops or by resets.

Trying that showed a hang with no partition. After three of the 12 were paused for 7 s, no plan fitted the nine others, so the three got no task with which to
count again. A stalled job now keeps its plan, and a new one is planned for all usable workers, if none fits the responsive ones
(`tests/coordinator/test_worker_sizes.py`).

**Tests.** `tests/coordinator/test_partial_partitions.py`.
