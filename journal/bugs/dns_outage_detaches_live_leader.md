# A failure of name resolution during a join stopped the cluster

**Found by** the tester of the operator's tools, a model, in a fix that was not released.

**Symptom.** The name of etcd's leader did not resolve while a host joined. The other coordinators lost their leases, also after the name returned.

**Cause.** [The fix for lost hosts](unresolvable_host_blocks_join.md) replaced the peer URL of a running member too. etcd forwards lease renewals to the leader's peer URL.

**Fix.** etcd's leader and the members of registered coordinators keep their URLs. A running member that finds its URL replaced restores it.

**Test.** `test_running_member_keeps_or_restores_its_peer_url` in `tests/metadata/test_etcd_operations.py`.
