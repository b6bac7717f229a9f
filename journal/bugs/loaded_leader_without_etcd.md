# Under a large load, a leader that lost only etcd delayed commits for 16 s

**Found by** a model, as the cost of [the longer lease](leases_lost_under_load.md). It missed the target of 5 s after a partition.

**Symptom.** The unfinished jobs had 2^28 entries or more. The leader reached its peers and the workers, but no etcd member. No job started or
committed until its lease of 16 s expired.

**Cause.** Its scheduler still sent heartbeats, so no follower deposed it.

**Rejected.** The leader could resign when its short lease expires. But saturated links expire that lease too, so healthy leaders would be deposed again.

**Fix.** A leader that no member has answered for 1 s asks its peers for linearizable reads. If five in a row each return within 0.4 s while
etcd stays silent, its links are not congested and there is a quorum, so it asks a peer to end its epoch. Any reply of etcd counts, also to
a probe on another connection, so one connection's retransmissions do not. With the leader's packets to etcd's client ports dropped by nftables,
three takeovers took 3.1 to 3.4 s on a busy machine.

**Cost.** Two routes between coordinators. A leader whose other links are congested as well still waits for the lease.

**Tests.** `tests/cluster/test_resignation.py`. It replaces the expected failure in `tests/metadata/test_leases.py`, which had no peer and so
could not tell a cut link from a congested one.
