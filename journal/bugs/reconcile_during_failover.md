# `reconcile` revoked a running worker during a failover

**Found by** the operator tester, a model.

**Symptom.** With the leader frozen, a worker that had joined seconds before was revoked for good.

**Cause.** Without the leader's report every worker is offline, and an offline newcomer counts as gone.

**Fix.** If an unlisted worker seems offline, the command asks for settled states, which need a leader that answers and
has led for 10 s. It renews first, and one reply serves both the plan and the check of the list. A newcomer counts as
gone only if it connected with its present certificate, which covers a rejoin by name. This costs up to 10 s after a
start or failover.

**Test.** `test_no_worker_is_revoked_or_forgotten_during_a_failover` and
`test_rejoining_worker_is_not_judged_by_its_old_record` in `tests/deploy/test_fleet_changes.py`.
