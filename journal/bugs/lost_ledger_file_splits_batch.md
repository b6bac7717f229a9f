# lost_ledger_file_splits_batch

**Found by** the tester of the batch fixes, a model.

**How it showed.** After a damaged ledger file was deleted as advised, the rerun started a new batch and left the old one's jobs. No release had it.

**Cause.** Only that file held the last run's ID, so the directory looked like [a clone](lead_copied_ledger.md).

**Fix.** Two files hold the ID. A directory that is rolled back to a snapshot is the same as a clone, so its old jobs stay until they expire.

**Test.** `tests/cli/test_batch_versions.py`: `test_batch_keeps_its_id_without_the_first_ledger_file_of_its_last_run`.
