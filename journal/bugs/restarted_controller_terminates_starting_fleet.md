# A restarted controller terminated a fleet that was starting

**Found by** the tester of the fleet, a model, in 0.4.0.

**Symptom.** 30 s after the restart, all machines were terminated while they compiled.

**Cause.** A new process took a used token for a worker that had been running.

**Fix.** The cluster reports whether a key has connected. Until then the join timeout applies.

**Test.** `test_lags_outages_and_restarts_stop_no_healthy_machine` in `tests/deploy/test_controller_state.py`.
