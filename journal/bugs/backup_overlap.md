# Two backups into one directory left none

**Found by** the operator tester, a model.

**Symptom.** A backup was suspended, repeated, and then resumed. Both reported success, and the restore found files missing.

**Cause.** Nothing told a running backup from an interrupted one. Each deleted the files outside its own snapshot.

**Fix.** A backup locks the file `.lock`, and tests the directory again once it holds the lock. A lock on the directory
itself would be local to one machine on NFS. Before it writes its records, it checks that all of its files exist. It
also verifies each file that it reuses, which it had trusted by name.

**Same mistake.** `cluster.json`: see [settings_lost_update](settings_lost_update.md).

**Cost.** A repeated backup reads the files that it reuses.

**Tests.** `test_second_backup_into_one_directory_is_refused` and `test_repeated_backup_replaces_a_damaged_chunk_file`
in `tests/deploy/test_backup_races.py`.
