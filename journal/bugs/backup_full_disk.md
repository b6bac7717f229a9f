# A backup that had filled its disk could not be repeated

**Found by** the operator tester, a model.

**Symptom.** After a matrix was deleted so that the data fit, the repeated backup still failed with "No space left on device".

**Cause.** Obsolete files were deleted only after all chunks were copied, and a failed write left its temporary file.

**Fix.** The files outside the new snapshot are deleted before the first copy. They are obsolete by proof: the directory
is locked and holds no complete backup. `write_private_file` deletes its temporary file after any error, for all of its
callers, including the writer of `access-state.json`.

**Tests.** `test_repeated_backup_frees_obsolete_files_before_it_writes` and `test_failed_write_leaves_no_temporary_file`
in `tests/deploy/test_backup_races.py`.
