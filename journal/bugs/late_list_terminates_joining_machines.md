# A late list made the controller terminate every machine that joined

**Found by** the tester of the fleet, a model, in 0.4.0.

**Symptom.** With a list that lagged by 10 s, 3 workers took 18 launches, and no job started.

**Cause.** A used token counted as proof that the machine had been listed.

**Fix.** A machine is gone only if a list has shown it, or its launch failed.

**Test.** `test_lags_outages_and_restarts_stop_no_healthy_machine` in `tests/deploy/test_controller_state.py`.
