# One connected but unusable worker stopped all replacements

**Found by** a tester, a model. [The controller's rule of evidence](../controller-evidence.md) caused it.

**Symptom.** One worker could reach the scheduler and no shard. The provider reclaimed all other machines, and the controller launched none until the job's deadline.

**Cause.** "Some worker is connected and none is usable" was taken for a shard's outage, and suspended every decision, also those about disconnected workers.

**Fix.** That state excuses only the connected workers. The view's `is_settled` now means only that no failover is in progress.

**Changed test.** `test_controller_sees_no_offline_worker_while_no_shard_serves_any` asserted the bug. Its replacement asserts that the connected worker's clock stops, and that a disconnected one's runs.

**Tests.** `test_only_disconnection_counts_against_a_worker_while_no_shard_serves_any` in `tests/deploy/test_provisioner.py`, and `test_shard_outage_replaces_only_the_machine_that_vanished` in `tests/deploy/test_controller_state.py`.
