# transient_stat_error_fails_upload

**Found by** a tester, a model, at 7034ce3. [A fix](bad_inode_stops_collection.md) caused it.

**Symptom.** `stat` gave EIO for 2 s on a sole coordinator, and an upload failed at once with "its holders have lost their disks".

**Cause.** The answer to a query for copies omitted such files.

**Fix.** That query fails again, so the client retries. Only the inventory, the scrub, a download and the collector take the file for absent.

**Test.** `test_commit_does_not_take_a_stat_error_for_a_loss` in `tests/coordinator/test_disk_faults.py`.
