# A cold start waited for a member that was just removed

**Found by** the tester of the operator's tools, a model.

**Symptom.** The cluster stopped within 0.5 s of `can_stop`, and did not start without the retired host.

**Cause.** Each member updates `members.json` only at its next check after the removal.

**Fix.** A member saves the name before it removes that member, and reports it in an election. The election omits that one if it has not been reachable, and all
others, at least three, have readable logs. A stale name is then harmless. Making `can_stop` wait for each list was rejected: one read-only disk would block it.

**Test.** `test_cold_start_just_after_a_removal_does_not_wait_for_that_member` in `tests/metadata/test_etcd_operations.py`.
