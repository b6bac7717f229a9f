# upgrade_keeps_misread_output

**Found by** the tester of the batch fixes, a model.

**How it showed.** After an upgrade, an output that 0.2.0 had computed from a misread file was "already complete".

**Cause.** No key had a version of the readers, and the ledger migrated the records of 0.2.0.

**Fix.** Every input key holds `_READER_VERSION`. Outputs, spools, jobs and matrices are all named by those keys, so none of 0.2.0 is used, and its unfinished jobs are deleted. The migration is gone. The first run after the upgrade computes every output again.

**Test.** `tests/cli/test_batch_versions.py`: `test_work_of_an_earlier_reader_version_is_not_used`, `test_other_parts_output_with_a_record_of_version_0_2_is_named`.
