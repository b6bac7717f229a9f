# A restore revoked the coordinators that held its chunks

**Found by** the tester of the operator's tools, a model.

**Symptom.** A backup was restored onto images from before two retirements. The command succeeded, and 10 of 100 chunks were stranded, or the quorum ended.

**Cause.** The backup's revocations were stored with no check.

**Fix.** The restore is refused, before any change, if the backup revokes the serial of a running coordinator. Omitting those revocations would readmit them.

**Cost.** Such a coordinator must be retired first. `PUT /v1/restores/{id}` has the optional field `revoked_serials`.

**Test.** `test_restore_refuses_a_backup_that_revokes_a_running_coordinator` in `tests/deploy/test_coordinator_revocation.py`.
