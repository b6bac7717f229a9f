# same_names_batches_livelock

**Found by** the history tester, a model.

**How it showed.** Four jobs of two batches were started about 2,000 times in 75 s.

**Cause.** That of [concurrent_parts_livelock](concurrent_parts_livelock.md).

**Fix.** The same.

**Test.** `tests/cli/test_batch_identity.py`: `test_concurrent_runs_share_no_consumer_and_no_job`.
