# K24: outages that need an operator

**Found by** earlier reviews, by reading.

**Past the quota.** etcd refused writes until an operator ran `etcdctl`. Fixed: each hosted member compacts, defragments
and clears the alarm if that frees a tenth of the quota. With over 3.6 GiB of live records it stays, and so do refused
reads of data, which must be audited. Test:
`tests/metadata/test_etcd_damage.py::test_member_clears_the_alarm_of_its_quota`.

**Two of three members cannot start a stopped cluster.** No safe fix exists: they cannot tell an old disk from a current
one, and the third may hold the only copy of a write. `test_stale_disk_and_lagging_member_lose_no_acknowledged_write`
shows that loss. `coordinator recover` is the operator's decision.

**A second crash during a rejoin** is two faults of three members. Service resumes with no command when the crashed one
returns.

**A disk that was full before it had a reserve** has no space that privmm may free: the old log may be the best one.
