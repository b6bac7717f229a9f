# sqlite_clean_stop_frees_reserve

**Found by** a tester, a model, at 8e9fecd.

**Symptom.** Another program fills the disk between a coordinator's SIGTERM and its start, which then fails with "database or disk is full".

**Cause.** The reserve is SQLite's log, which it deletes when the connection closes.

**Fix.** After the close, the store allocates a log of zeros, which SQLite takes for an empty one. A log that SQLite could not checkpoint is left alone.
Keeping the old log was rejected: it holds deleted mask keys, and would be replayed over a restored database file.
On a tmpfs that was filled after each stop, the first start failed before. Now three starts in a row listed every matrix and deleted one.

**Cost.** A stopped coordinator keeps 8 MiB. A program that writes between the deletion and the allocation can still take the space.

**Test.** `tests/metadata/test_sqlite_reserve.py`.
