# Two restarting controllers never released an idle fleet

**Found by** the tester of the fleet, a model, in 0.4.0.

**Symptom.** They took over from each other 23 times in 81 s.

**Cause.** Each process measured the idle time anew.

**Fix.** A takeover keeps [the cluster's clocks](../controller-evidence.md).

**Test.** `test_lags_outages_and_restarts_stop_no_healthy_machine` in `tests/deploy/test_controller_state.py`.
