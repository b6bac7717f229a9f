# While no shard ran, the controller terminated all workers

**Found by** the tester of the fleet, a model, in 0.4.0.

**Symptom.** Connected workers were terminated as offline after 30 s.

**Cause.** Without a shard no worker is usable, and the controller saw only that.

**Fix.** While workers are connected and none is usable, [the cluster's clocks](../controller-evidence.md) stop.

**Test.** `test_controller_sees_no_offline_worker_while_no_shard_serves_any` in `tests/deploy/test_provisioner.py`.
