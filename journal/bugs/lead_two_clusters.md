# A forced recovery elected two seeds

**Found by** the storage tester, a model, as a lead.

**Symptom.** Two survivors each started a cluster of one voter, and neither served.

**Cause.** The elected member closed its port and parsed its log again, so the other omitted it.

**Fix.** As in `recover_ignores_advanced_log.md`: a member that has taken part is never omitted, so no second seed
follows, whatever the number of members.

**Tests.** `tests/metadata/test_etcd_election.py::test_forced_recovery_waits_for_a_member_that_parses_its_log`.
