# `worker forget --offline` forgot connected workers during a failover

**Found by** reading the code, by a model.

**Symptom.** While the leader was silent, every worker was forgotten.

**Cause.** No answer was taken for "offline".

**Fix.** It needs settled states, as [reconcile](reconcile_during_failover.md) does, and waits for them.

**Test.** `test_no_worker_is_revoked_or_forgotten_during_a_failover` in `tests/deploy/test_fleet_changes.py`.
