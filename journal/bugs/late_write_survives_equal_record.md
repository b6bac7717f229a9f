# late_write_survives_equal_record

**Found by** the second tester of the batch fixes, a model.

**How it showed.** A batch in S3 was complete. A run with the wrong models was suspended, the correct command ran again, and the first run resumed. Its writes in flight left wrong scores.

**Cause.** A [superseded run](superseded_run_overwrites_outputs.md) deleted its late write only if the ledger had a new record. The rerun's record was equal to the old one, or the rerun had skipped the output.

**Fix.** Without a new record, the file is compared with the old ones. Cost: if the later run has the same inputs as the superseded one, and has written that output but not yet its record, a correct file is deleted. The error already asks for a rerun, which restores it.

**Test.** `tests/cli/test_batch_arbitration.py`: the `has_equal_record` case of `test_superseded_run_leaves_no_old_scores`.
