# A consumer's error for a packed model did not end the batch

**Found by** a tester, a model, on 0.4.0.

**Symptom.** One call raised after 0.2 s, and the others waited for its model. The batch had not ended after 74 s.

**Cause.** A call's outcome was read only in its first 20 ms, and after all calls of its pack.

**Fix.** The call's own thread aborts the batch, and no further call starts.

**Tests.** `test_late_error_for_a_packed_model_ends_the_batch_while_other_calls_wait` in `tests/cli/test_batch_consumers.py`.
