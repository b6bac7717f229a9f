# slow_consumer_ends_batch

**Found by** the tester of the batch fixes, a model.

**How it showed.** With `deadline_s=60` and one invalid cohort, a `consumer` call of 90 s ended the batch with an error.

**Cause.** The fix of [known_k3_consumer_waits_beyond_64](known_k3_consumer_waits_beyond_64.md) took a silent call beside a failed product for a deadlock after `deadline_s`.

**Fix.** That timeout is at least the default deadline, 12 hours. Nothing tells a slow call from a deadlocked one, so a longer call needs a longer `deadline_s`, and a real deadlock is reported later.

**Test.** `tests/cli/test_batch_consumers.py`: `test_call_that_outlasts_the_deadline_beside_a_failed_product_succeeds`.
