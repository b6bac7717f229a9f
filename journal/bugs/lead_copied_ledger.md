# lead_copied_ledger

**Found by** a tester (a model), by reading.

**How it showed.** On a running cluster, batches in two copies of an output directory had one consumer ID, as in [concurrent_parts_livelock](concurrent_parts_livelock.md).

**Cause.** The ledger ID was copied with the directory.

**Fix.** The ledger records its directory's host, resolved path and inode. It takes a new ID if the inode differs, and the host or the path too. A move or a mount on another host keeps the inode, and a mount that renumbers inodes keeps the host and the path, so these still resume. The complete outputs of a copy still count. The host was added later, for a copy at the same path on another machine.

A clone of a whole disk has the same inodes, and may have the same host name. So the ledger also records the ID of each run, before that run's first report. If the cluster's last run of a ledger is missing from the directory, another copy has run, and this one takes a new ID. [The same check](object_store_has_no_lock.md) orders two clones that start at once. The first clone to run keeps the batch: until then it is the same as a moved disk.

The earlier expected failure ran only one of the two disks, so it had the steps of the test for a mount on another host and the opposite assertion. Its replacement runs both.

**Test.** `tests/cli/test_batch_identity.py`: `test_concurrent_runs_share_no_consumer_and_no_job`, `test_moved_output_directory_keeps_its_batch`, `test_directory_at_the_same_path_on_another_host`, `test_directory_on_a_cloned_disk_is_a_batch_of_its_own`.
