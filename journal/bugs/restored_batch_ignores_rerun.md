# restored_batch_ignores_rerun

**Found by** the tester of batches, a model.

**How it showed.** After the restore of a backup that was taken during a batch, a rerun exited 0, and left the batch unresolved and its jobs and matrices stored.

**Cause.** With complete outputs, the ledger alone decided that the cluster was up to date.

**Fix.** Such a rerun asks the cluster, except with `--local`. Unless the batch has succeeded there, it reports and cleans up. If the cluster is down, the rerun now takes the retry timeout before it succeeds with a notice.

**Test.** `tests/cli/test_batch_reruns.py`: `test_rerun_with_complete_outputs_deletes_data_that_has_reappeared`.
