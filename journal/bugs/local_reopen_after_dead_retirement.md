# A local cluster did not open after a killed coordinator was retired

**Found by** the tester of the access fixes, a model.

**Symptom.** After `erase_coordinator` for a killed coordinator, the next start failed after 300 s.

**Cause.** The cluster decided once which coordinators would serve. This one still had its key, so it started, erased itself and never listened.

**Fix.** Each poll, for a port or for readiness, drops a coordinator whose key is gone.

**Test.** `test_reopens_after_the_erasure_of_a_killed_coordinator_was_requested` in `tests/deploy/test_local_reopening.py`.
