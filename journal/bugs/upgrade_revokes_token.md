# After an upgrade, `reconcile` revoked unused tokens

**Found by** the operator tester, a model.

**Symptom.** A valid token of build 21fe8c3 was revoked for good.

**Cause.** Its time of issue is 0, which was also the time of a join that never happened.

**Fix.** A token without a join is unused. For an enrolled worker without a time of issue, the default lifetime gives
one, so it gets its grace period too.

**Test.** `test_reconcile_keeps_new_workers_of_a_registry_without_times_of_issue` in
`tests/deploy/test_fleet_changes.py`.
