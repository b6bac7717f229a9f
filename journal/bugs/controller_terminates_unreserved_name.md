# The controller terminated a machine whose name it no longer had

**Found by** the tester of the fleet, a model, in 0.4.0.

**Symptom.** A machine that was started by hand was terminated as revoked within 2 s.

**Cause.** Any listed name with a record of the last 31 days counted as the controller's.

**Fix.** A name without a live key is the controller's only if it is reserved, or this process is stopping it.

**Test.** `test_released_name_that_is_no_longer_reserved_is_left_alone` in `tests/deploy/test_controller_state.py`.
