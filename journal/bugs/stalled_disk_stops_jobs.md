# One coordinator's stalled disk stopped all jobs

**Found by** the storage tester, a model.

**Symptom.** Reads of one follower's chunk files blocked, and six jobs hung until their deadline.

**Cause.** A shard awaited its local copy with no timeout, outside the hedging of remote reads.

**Fix.** After 8 s a read also tries the other copies, and while any operation is overdue they come first. The local
read goes on, because a slow disk may hold the only copy. An operation fails after 60 s, which reports the copy, or the
whole disk if it is the test write.

**Same mistake.** Repair uses the same read, and gives up a local write after 8 s. A commit asks its own disk in
parallel with its peers'. The scrub continues after a timeout. The test write has a step of its own, so a blocked
inventory cannot stay valid.

**Tests.** `test_stalled_disk_blocks_no_read_and_no_commit` and `test_slow_disk_with_the_only_copy_is_awaited` in
`tests/coordinator/test_disk_faults.py`.
