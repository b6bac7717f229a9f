# Under a large load, a leader that loses only etcd delays commits for 16 s (open)

**Found by** a model, as the cost of [the longer lease](leases_lost_under_load.md). It misses the target of 5 s after a partition.

**Trigger.** The unfinished jobs have 2^28 entries or more. The leader reaches its peers and the workers, but no etcd member.

**Effect.** No job starts or commits until its lease of 16 s expires. Nothing is lost, and nothing stale is committed.

**Cause.** Its scheduler still sends heartbeats, so no follower deposes it.

**Considered, not built.** The leader could fall silent when its short lease expires. But saturated links expire that lease too, so healthy
leaders would be deposed again, which is the worse bug. A fix needs evidence that separates a cut link from a congested one, such as
etcd connections that acknowledge nothing while those to the peers do.

**Test.** `test_leadership_ends_within_5_s_of_losing_the_store` in `tests/metadata/test_leases.py`, a strict expected failure under a large load.
