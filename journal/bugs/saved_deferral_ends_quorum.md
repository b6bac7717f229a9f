# Deferred revocations ended etcd's quorum

**Found by** a tester, a model. Saving deferred revocations in `access-state.json` caused it.

**Symptom.** On empty data directories, two of three hosts with deferred revocations were revoked within seconds, and the restore failed for lack of a quorum.

**Cause.** A host that had yet to register on the new store did not count as a voter. The tester's lead also held, in a test of the selection: a stopped host counted toward the remaining quorum.

**Fix.** A listed host with a deferred revocation counts as a voter until its member is removed, and only registered coordinators count as its replacements.

**Rejected.** Counting only registered coordinators for every repeated revocation. None is registered at a cold start, so each revoked coordinator would be admitted for some seconds.

**Cost.** A deferred revocation waits longer while a host is down, or if the leader's `etcd.members` lacks added hosts. Retiring the coordinator ends the wait.

**Test.** `test_deferred_revocation_waits_for_a_quorum_of_registered_hosts` in `tests/deploy/test_coordinator_revocation.py`.
