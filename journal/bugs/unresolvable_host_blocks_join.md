# A lost host without a name record could not be replaced

**Found by** the tester of the operator's tools, a model.

**Symptom.** No member could join, so the lost one could not be retired.

**Cause.** A joining etcd 3.4.23 resolves every member's peer URL, and exits if one fails.

**Fix.** Before a join, a [stopped](dns_outage_detaches_live_leader.md) member whose name does not resolve gets the peer URL of an absent Unix socket, if a majority resolves. It keeps its vote, and its own
next join replaces it. Removing it was rejected: a failure of name resolution would then shrink the quorum.

**Test.** `test_member_joins_while_the_name_of_a_lost_host_does_not_resolve` in `tests/metadata/test_etcd_operations.py`.
It first passed without the fix: its other members have IP addresses, and the join ended after about 40 s. It now also checks the replaced URL. It does not show etcd's exit.
