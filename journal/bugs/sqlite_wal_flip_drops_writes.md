# A flipped bit in SQLite's write-ahead log dropped every later write

**Found by** the operator tester, a model.

**Symptom.** After a crash and one flipped bit in `metadata.sqlite-wal`, a single coordinator served 10 of 30 confirmed matrices, with no error.

**Cause.** SQLite takes the first frame with a bad checksum for the end of its log. Up to 1,000 pages of commits existed only there.

**Fix.** Each commit is checkpointed into the database file before it is acknowledged, so a damaged log loses nothing. Parsing the log for later frames
was rejected: it could only refuse the start, and could not tell damage to the last commit from a torn write.

**Cost.** A commit of 500 bytes took 0.9 to 1.6 ms against 0.4 to 0.6, in three runs of 300 on a busy machine. A rollback journal took 1.5 to 2.3 ms.
SQLite reports no failure of such a checkpoint, so while the disk is full a commit can still be only in the log.

**Test.** `test_sqlite_loses_no_commit_with_a_damaged_write_ahead_log` in `tests/metadata/test_catalog.py`.
