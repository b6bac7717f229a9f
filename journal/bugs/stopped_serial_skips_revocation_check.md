# stopped_serial_skips_revocation_check

**Found by** a tester, a model, at 8e9fecd. It is K3.

**Symptom.** `Client.revoke_certificate` accepts the serials of both stopped holders of a chunk. It is unreadable until they are renewed and restarted. `credential revoke` refuses.

**Cause.** Only the reports of running coordinators map serials to names.

**Fix.** Each coordinator's serials are in the record that outlives its registration, as an optional field. A coordinator that has not run since the upgrade has none.

**Test.** `test_api_refuses_to_revoke_every_stopped_holder_of_a_chunk` in `tests/deploy/test_coordinator_revocation.py`.
