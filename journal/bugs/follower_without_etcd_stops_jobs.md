# A follower that lost etcd stopped every job

**Found by** the core tester, a model.

**Symptom.** One follower lost only its link to etcd. All jobs stopped at 67%, and failed at their deadline.

**Cause.** Its shard still sent heartbeats, so it got cells. Its main process could not give it their keys.

**Fix.** A shard loses its work once its coordinator has had no registration for the silence limit. A fault that all
shards have removes none, since that would only discard work.

**Same mistake.** A mirror that stalls under a live lease: each heartbeat has the lifetime of the shard's view, and a
shard that lags another by 20 s is removed. A removed shard sends no tile and has no cell, so its old exclusions do not matter.

**Tests.** `test_shard_of_a_coordinator_without_a_registration_gets_no_work` and
`test_shard_gets_no_work_if_only_its_view_is_stale` in `tests/coordinator/test_partial_partitions.py`.
