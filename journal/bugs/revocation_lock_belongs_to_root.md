# `sudo credential revoke coordinator` left a lock file that root owned

**Found by** reading the code, by a model, and reproduced on a running cluster.

**Symptom.** `authority/revocation.lock` had mode 0600 and root as its owner, so the directory's owner could not open it.

**Cause.** [The earlier fix](recover_as_root_blocks_member.md) covered written files only.

**Fix.** Root gives a new lock file, a backup's too, to its directory's owner. Directories that `enroll` or `add` create under sudo stay root's, and the error names them.

**Test.** `test_root_gives_only_a_new_lock_file_to_the_owner_of_the_directory` in `tests/metadata/test_etcd_operations.py`.
