# Packet loss elsewhere kept an unreachable shard

**Found by** a tester, a model.

**Symptom.** With 0.5% loss to other shards, one behind an MTU black hole kept its cells for 21 s or more, and jobs failed. It took 3 s before.

[congested_uplink_drops_healthy_shards](congested_uplink_drops_healthy_shards.md) has the cause, the fix and the tests.
