# After a restart on a full disk, submissions used the log's space for deletions

**Found by** the tester of the operator's fixes, a model, in a fix that was not released.

**Symptom.** The second start failed.

**Cause.** [The estimate of the log's use](sqlite_log_reserve_is_consumed.md) started at 0.

**Fix.** Until a checkpoint succeeds, a new process has 64 KiB for other writes. Dozens of restarts on a full disk can still use up the log.

**Test.** `test_sqlite_keeps_part_of_its_log_for_deletions` in `tests/metadata/test_catalog.py`.
