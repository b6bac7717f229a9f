# Healthy coordinators lost their leases under load

**Found** in the first full-size night, by a model (K5): five registrations ended, and the leader changed twice.

**Reproduction.** Three coordinators of two shards, each in a network namespace, behind `tc tbf rate 20mbit limit 12000000` in both directions.
One stored job of 40,000 x 8 x 8,000 ran for 75 s. The table counts one run of each, on a busy machine.

| etcd | registrations lost, before | after | changes of leader, before | after |
|---|---|---|---|---|
| hosted | 3 | 0 | 0 | 0 |
| external | 4, of which 2 by deposition | 0 | 3 | 0 |

**Cause.** Replica writes queue ahead of the renewals, and the lease was 4 s at any load.

**Fix.** The registration has a lease of 16 s. A `LivenessRecord` moves between that and a lease of 4 s, and peers delete a registration
that has lost it. The registration itself cannot move, because its revision is the epoch. The unfinished jobs' size selects the lease: every
coordinator knows it before the first share leaves, and through a failover. Slow renewals would select it too late. Renewals no longer
wait for a write. Under that load a silent scheduler is also restarted after 12 s, not 2.4 s.

**Cost.** Under a large load, a leader that loses only etcd delays commits for 16 s, and a vanished coordinator stays registered as long. A kill
is still noticed at once. Each coordinator renews a second lease every 4 s.

**Not shown.** No full-size night has run with this. A silence of over 16 s still ends a registration.

**Tests.** `tests/metadata/test_leases.py`.
