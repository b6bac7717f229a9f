# concurrent_parts_livelock

**Found by** the batch tester, a model.

**How it showed.** Two batches in parts with the same file names restarted each other's jobs without end.

**Cause.** The consumer ID came from the batch ID, so each client's poll looked like a rerun of the other.

**Fix.** The consumer ID comes from the ledger ID, like the job IDs. That also separates the result spaces. The status, the window and the shared matrices follow the batch ID that the cluster chooses ([absent_part_reported_succeeded](absent_part_reported_succeeded.md)). A part's unfinished jobs of build 6515fbe keep their old consumer, so they are stored, and then collected.

**Test.** `tests/cli/test_batch_identity.py`: `test_concurrent_runs_share_no_consumer_and_no_job`.
