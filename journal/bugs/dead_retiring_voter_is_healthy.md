# The status was healthy with two of three voters

**Found by** the tester of the operator's tools, a model.

**Symptom.** After a refused `retire` of a dead host, the status allowed a restart, which stopped the cluster.

**Cause.** The status omitted the member of every retiring coordinator, although that member still counted in the quorum.

**Fix.** It omits only a member that is removed.

**Limit.** By reading: while an added host is between its removal and its rejoin, a coordinator whose `[etcd.members]` was not updated does not report it.

**Test.** `test_dead_member_is_reported_until_its_retirement_removes_it` in `tests/cli/test_etcd_operations.py`.
