# A truncated list while few workers have reconnected

**Found by** reading the code, by a model.

**Symptom.** With one listed worker connected to a new leader, the check of the list passed, and the plan revoked the
others. This was shown on the API with set reports, not with worker processes.

**Cause.** The check compares the list with the connected workers, which just after a failover are few.

**Fix.** The states count only 10 s into an epoch. A worker retries at least every 3 s. See
[reconcile_during_failover](reconcile_during_failover.md).

**Test.** `test_no_worker_is_revoked_or_forgotten_during_a_failover` in `tests/deploy/test_fleet_changes.py`.
