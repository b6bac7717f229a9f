# A controller with a refused credential ran on

**Found by** the tester of the fleet, a model, in 0.4.0.

**Symptom.** It logged `cluster_unavailable` every second, and terminated nothing.

**Cause.** It retried every `ClusterUnavailableError`.

**Fix.** It retries only a transient kind.

**Test.** `test_controller_exits_when_its_credential_is_refused` in `tests/deploy/test_provisioner.py`.
