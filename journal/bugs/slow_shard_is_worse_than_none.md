# One slow shard made jobs slower than its absence

**Found by** a tester, a model, in the simulator (K66).

**Symptom.** With one of three shards 5x slower, 12 jobs took 598 s, against 184 s on two shards.

**Cause.** Short segments and open cells never left a shard, and its work filled the workers' downlinks and queues.

**Fix.** The scheduler [suspends such a shard](../slow-shard.md). That entry lists the cases that remain.

**Test.** `test_slow_shard_costs_no_more_than_its_absence` in `tests/scheduling/test_shard_speeds.py`.
