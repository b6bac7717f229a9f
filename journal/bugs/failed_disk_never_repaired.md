# The copies on a failed disk were never repaired

**Found by** the storage tester, a model.

**Symptom.** A detached or read-only disk left its chunks with one copy, and the status was healthy.

**Cause.** The inventory raised before it published anything, so its last record stayed valid. Bad copies were reported
by a write to the same disk.

**Fix.** A separate step makes a test write every 5 s. If that fails, all held chunks count as missing, the status names
the disk, and the holder hands them to the others. A failed listing publishes an inventory that counts no copy. The cost
is one fsync every 5 s.

**Same mistake.** A report that the disk refuses stays in memory. Every errno of a read, except a shortage of
descriptors or memory, reports the copy. An error no longer ends a scrub pass. A copy that failed its checksum was
deleted, although the error may have been in memory and the copy the last: it is now quarantined until it is replaced.

**Tests.** `tests/coordinator/test_disk_faults.py`, the first four tests.
