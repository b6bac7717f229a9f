# A frozen shard showed no problem

**Found by** a tester, a model.

**Symptom.** After SIGSTOP of a shard, the status was healthy until its restart, 21 s later.

**Cause.** The status used the shard's last report. Only the scheduler knew that it was silent.

**Fix.** The scheduler reports why each shard cannot work, also the last one, and the status lists that as a problem.

**Test.** `test_frozen_shard_is_a_problem_until_it_resumes` in `tests/cluster/test_frozen_shard.py`.
