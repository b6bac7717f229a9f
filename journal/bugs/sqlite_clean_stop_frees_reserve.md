# sqlite_clean_stop_frees_reserve

**Found by** a tester, a model, at 8e9fecd. **Open.**

**Symptom.** Another program fills the disk between a coordinator's SIGTERM and its start, which then fails with "database or disk is full".

**Cause.** The reserve is SQLite's log, which it deletes when the connection closes.

**Fix.** None was tried.

**Test.** An expected failure in `tests/metadata/test_sqlite_reserve.py`.
