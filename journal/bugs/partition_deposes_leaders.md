# One partitioned follower deposed every leader

**Found by** the storage tester, a model.

**Symptom.** With an external etcd, a follower that was cut off from its peers changed the leader every 4 s.

**Cause.** It took a linearizable read as proof that it was not the isolated one.

**Fix.** It asks the other followers whether their shards hear the scheduler, and deposes the leader only with a majority of the
registered coordinators. With two, the follower still decides alone. This also covers hosted members with a blocked scheduler port.

**Cost.** One request to each other follower before a takeover.

**Test.** `test_follower_deposes_a_silent_leader_only_with_a_majority` in `tests/coordinator/test_partial_partitions.py`.
