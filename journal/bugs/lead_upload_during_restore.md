# An upload committed into a restore

**Found by** the operator tester, a model, by reading.

**Symptom.** On 0.2.0, an upload and a restore raced for one matrix name 60 times. Once both succeeded, and the name then
led to the backup's matrix in place of the confirmed upload.

**Cause.** The 503 of a restore was tested only as a request arrived, and the restore counted the matrices in its mirror,
which no transaction can compare.

**Fix.** An upload's commit compares the restore's record. A restore stores that record as tentative, counts the matrices
again, and then confirms or deletes it. Aborting the open uploads was rejected: there can be more than one transaction
holds. The same race then gave 0 of 60.

**Tests.** `test_upload_does_not_commit_during_a_restore` and
`test_restore_is_refused_if_an_upload_commits_just_before_it_begins` in `tests/deploy/test_backup_races.py`.
