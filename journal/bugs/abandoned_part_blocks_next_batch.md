# abandoned_part_blocks_next_batch

**Found by** the history tester, a model.

**How it showed.** A killed part's jobs held all 64 slots of a later batch with the same file names.

**Cause.** The later batch had the same consumer ID and another ledger, so the leader streamed jobs to it that it neither read nor deleted.

**Fix.** That of [concurrent_parts_livelock](concurrent_parts_livelock.md): a consumer has only the jobs of its own ledger.

**Test.** `tests/cli/test_batch_identity.py`: `test_concurrent_runs_share_no_consumer_and_no_job`.
