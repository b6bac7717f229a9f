# pairs_iterator_hides_failure

**Found by** the tester of batches, a model.

**How it showed.** With `pairs=zip(...)`, another cohort's `consumer` batch resolved a failure.

**Cause.** The plan exhausted the iterator before the batch's identity was computed.

**Fix.** The options copy `pairs`.

**Test.** `tests/cli/test_batch_identity.py`: `test_iterator_of_pairs_identifies_its_batch`.
