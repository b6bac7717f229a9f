# metadata_file_has_wrong_scale

**Found by** the batch tester, a model.

**How it showed.** After SIGKILL during a save, a CSV output had the metadata file of other options, and a rerun counted it as complete.

**Cause.** That of [failed_save_replaces_scale](failed_save_replaces_scale.md). Also, the ledger covered only the table.

**Fix.** The same, and the ledger's file key covers the metadata file, so an edited or deleted one is repaired. No record of build 6515fbe counts.

**Test.** `tests/formats/test_metadata_files.py`, and `tests/cli/test_batch_versions.py`: `test_output_with_a_wrong_metadata_file_is_computed_again`.
