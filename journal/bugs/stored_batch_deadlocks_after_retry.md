# stored_batch_deadlocks_after_retry

**Found by** the history tester, a model.

**How it showed.** After one failed write, a batch of over 64 stored jobs made no further output.

**Cause.** The retried job kept its result space and lost its lane slot, to a job that then waited for that space.

**Fix.** A job that holds result space and stops, for any reason, waits in a second lane, where no job waits for that space. Letting it keep its slot during the delay
was not enough: any requeue gives the slot to the job with the lowest position.

**Test.** `test_retried_job_with_result_space_regains_a_slot_from_those_that_wait_for_it`, in `tests/coordinator/test_admission.py`.
