# With one host revoked, the restart of another stopped the cluster

**Found by** the tester of the operator's tools, a model.

**Symptom.** The restarted member waited for the third, whose etcd kept running without a quorum.

**Cause.** The running member did not count the revoked voter as lost, although the election did.

**Fix.** It now does once another member waits, and so stops for the election.

**Test.** `test_member_restarts_while_a_revoked_one_still_votes` in `tests/metadata/test_etcd_operations.py`.
