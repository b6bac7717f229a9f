# A restore revoked running coordinators by name

**Found by** the tester of the operator's tools, a model, in 0.4.0.

**Symptom.** Two renewed coordinators exited in the middle of a restore, and etcd lost its quorum.

**Cause.** The check compared only a certificate's own serial, and not that of its name.

**Fix.** `index_coordinator_serials` has both, for [stopped coordinators](stopped_serial_skips_revocation_check.md) too. The restore and the API's revocations use it.

**Same mistake.** The scheduler admitted a shard whose coordinator was revoked only by name.

**Test.** `test_restore_refuses_a_backup_that_revokes_a_running_coordinator` in `tests/deploy/test_coordinator_revocation.py`.
