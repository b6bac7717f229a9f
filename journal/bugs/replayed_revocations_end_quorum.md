# Revocations that a worker returned ended etcd's quorum

**Found by** the tester of the operator's fixes, a model, in a fix that was not released.

**Symptom.** Images of four hosts were restored. A worker returned the later revocations of two, and the cluster stayed down, also after a restart.

**Cause.** [The check of the quorum](etcd_restore_readmits_revoked_coordinators.md) counted only the hosts in `[etcd.members]`, which lacked an added one.

**Fix.** With a hosted etcd, each coordinator to revoke counts as a voter. etcd's own list would omit members that are rejoining.

**Same mistake.** A drained, retiring coordinator now counts until its member is removed.

**Cost.** Revocations of coordinators without a member are also omitted if they are as many as the listed hosts that remain. The log names them.

**Test.** `test_file_repeats_no_revocations_that_may_end_the_quorum_of_unlisted_hosts` in `tests/deploy/test_coordinator_revocation.py`.
