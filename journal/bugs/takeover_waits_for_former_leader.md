# A takeover waited for a former leader that was cut off from its peers

**Found by** a model, while it checked other partition fixes.

**Symptom.** With an external etcd and the leader cut off from its peers only, jobs in flight took 6 to 10 s on a loaded machine. The target is 5 s.

**Cause.** The followers deposed the leader after 2 s. It still reached etcd, and registered again at once. The new scheduler then waited its full
2 s for that coordinator's shards. Then each shard chose it for a chunk, and hedged after 1 s.

**Fix.** A new scheduler does not wait for its predecessor's shards, which join when they connect. Shards make a leader that lost its registration
their last choice for chunks, for 10 s.

**Measured.** Six users with small jobs, three coordinators in network namespaces, a load average of 42 to 82. The jobs in flight ended 4.2 to 5.6 s after the cut
before (three runs), 2.2 to 3.4 s with the first change, and 2.2 to 2.4 s with both (two runs each). Larger jobs add their own duration: with the first change alone
and saturated cores, the first ended after 2.6 and 3.7 s, and the last after 4.7 and 7.6 s.

**Cost.** A job that is planned in the first moments of an epoch may not count the predecessor's shards. While the cut lasts, each shard still loses 1 s
to that coordinator every 10 s.

**Tests.** `tests/coordinator/test_takeover.py`.
