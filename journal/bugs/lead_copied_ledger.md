# lead_copied_ledger

**Found by** a tester (a model), by reading.

**How it showed.** On a running cluster, batches in two copies of an output directory had one consumer ID, as in [concurrent_parts_livelock](concurrent_parts_livelock.md).

**Cause.** The ledger ID was copied with the directory.

**Fix.** The ledger records its directory's resolved path and inode, and takes a new ID if both differ. A move keeps the inode, and a mount that renumbers inodes keeps the path, so both still resume. The complete outputs of a copy still count. A copy at the same path on another machine is not detected.

**Test.** `tests/cli/test_batch_identity.py`: `test_concurrent_runs_share_no_consumer_and_no_job`, `test_moved_output_directory_keeps_its_batch`.
