# After a revocation by serial, one restart stopped the cluster

**Found by** the tester of the operator's tools, a model.

**Symptom.** The restarted member waited for the revoked one without end.

**Cause.** The election read only revocations of etcd certificates, and the API stored none.

**Fix.** It reads both roles. A revoked coordinator also revokes its other certificate before it exits, so that its restarts do not rejoin etcd.

**Test.** `test_cold_start_does_not_wait_for_a_coordinator_that_was_revoked_by_serial` in `tests/deploy/test_coordinator_revocation.py`.
