# An outage of the coordinators counted against the workers

**Found by** the tester of the fleet, a model, in 0.4.0.

**Symptom.** Seconds after an outage of 57 s, all machines were terminated as offline.

**Cause.** A worker's timeout started before a request that was retried through the outage.

**Fix.** Only time that reports cover counts, on [the cluster's clocks](../controller-evidence.md).

**Test.** `test_lags_outages_and_restarts_stop_no_healthy_machine` in `tests/deploy/test_controller_state.py`.
