# Submissions used up SQLite's allocated log

**Found by** the tester of the operator's tools, a model.

**Symptom.** After about 215 submissions on a full disk, every deletion failed.

**Cause.** [The allocated log](sqlite_full_disk_refuses_deletions.md) took commits of any kind.

**Fix.** It has 8 MiB. Once an estimated half cannot be checkpointed, only transactions with a deletion or a lease pass. The script's deletion succeeded after 246 submissions.

**Test.** `test_sqlite_keeps_part_of_its_log_for_deletions` in `tests/metadata/test_catalog.py`.
