# deleted_input_logs_key_error

**Found by** a tester of the fixes, a model, in a leader's log.

**How it showed.** `should_group_by_b` raised `KeyError` for a matrix.

**Cause.** By reading: the mirror applies a group of changes before it reports them, so an ended job's creation can be reported after its inputs are gone.

**Fix.** Such a job gets no trial plan.

**Test.** `test_grid_job_is_observed_after_its_inputs_are_deleted` in `tests/coordinator/test_admission.py`.
