# A restore dropped the access history's horizon

**Found by** a tester, a model, by reading. A test with a written history confirmed it; 512 writers were not run on real processes.

**Symptom.** After more than 512 writers, a client whose version was older than all of them suspended new machines, although the backup held every change.

**Cause.** A restore took only the writers' numbers, because another cluster's horizon would hide losses.

**Fix.** It takes the whole history if that names a writer whose version a caller has reported as lost. Only this cluster can authenticate such a version, and on new machines the restoring operator reports one.

**Limit.** If nobody has reported such a version before the restore, the horizon is still dropped, and `cluster confirm-access` ends a false suspension.

**Test.** `test_restore_takes_the_horizon_only_from_a_backup_of_its_own_cluster` in `tests/deploy/test_access_versions.py`.
