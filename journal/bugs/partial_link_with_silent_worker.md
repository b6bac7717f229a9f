# A partial partition and one silent worker stopped all jobs

**Found by** the tester of the scheduler and shard fixes, a model.

**Symptom.** With T = 4, three of 12 workers cut off from one coordinator, and another that answered no task, a job failed at its
deadline. 11 honest workers reached the other coordinators.

**Cause.** A shard was kept, and a leader kept leading, while 2T + 1 workers reached it, whether or not they could deliver.

**Fix.** `scheduler/reachability.py` also counts distinct points, without the workers that have stalled a plan. If those are
under 2T + 1, and the cut-off workers would make up the difference, the shard is removed or the leader resigns. The stalls of
the cut-off workers themselves are excused, since their link explains them. The job takes 4 s, or 7 s if the leader is cut off.

**Same mistake.** Workers that share a point are fixed with it. Workers too small for every plan of a job still count, because
the scheduler does not know of a job that has no plan. That case is open: an expected failure shows it on the scheduler alone, and it was
not tried on a cluster. Comparing the workers' memory sizes instead would let one false report depose leader after leader.

**Tests.** `tests/coordinator/test_partial_partitions.py`.
