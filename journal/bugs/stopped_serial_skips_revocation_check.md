# stopped_serial_skips_revocation_check

**Found by** a tester, a model, at 8e9fecd. **Open.**

**Symptom.** `Client.revoke_certificate` accepts the serials of both stopped holders of a chunk. It is unreadable until they are renewed and restarted. `credential revoke` refuses.

**Cause.** Only the reports of running coordinators map serials to names.

**Fix.** None was tried. It needs the serials in the metadata store, which changes a format.

**Test.** An expected failure in `tests/deploy/test_coordinator_revocation.py`.
