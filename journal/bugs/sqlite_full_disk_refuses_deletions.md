# SQLite on a full disk refused deletions

**Found by** a tester of the operator's fixes, a model. [The checkpoint at each commit](sqlite_wal_flip_drops_writes.md) caused it.

**Symptom.** After another file had filled the disk, the fifth submission failed, and then every deletion.

**Cause.** The write-ahead log used to grow to 4 MB and keep that space, which was a reserve by accident. It now stayed at 50 kB.

**Fix.** Each start allocates [8 MiB](sqlite_log_reserve_is_consumed.md) to the log. SQLite ignores the zeros after its last valid frame.

**Test.** `test_sqlite_allocates_its_write_ahead_log_before_the_disk_is_full` in `tests/metadata/test_catalog.py`.
