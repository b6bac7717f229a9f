# outgoing_mtu_black_hole_stops_jobs

**Found by** a tester, a model, at 68faa7e.

**Symptom.** The leader's outgoing packets of over 1,400 bytes are lost, while another coordinator hosts etcd's leader. Jobs are acknowledged, but in 3 of 3 runs none ended during the fault, which lasted 90 to 120 s.
The status says that no leader answers, and no peer deposes it. The same fault at a follower delayed the first grid by 7 s.

**Cause.** By the code, lease renewals, scheduler heartbeats and the reply to `ApiProbe` fit in small packets. Only transactions, reports and shares are lost.
[The earlier fix](mtu_black_hole_keeps_leader.md) needs a stalled mirror, and so the incoming direction. `resign_without_store` acts only under a large load, and each small reply of etcd postpones it.

**Why it stayed open at first.** No fix was tried.

**Fix.** A coordinator resigns, or loses its lease, when [a probe of full-size writes](../slow-coordinators.md) stalls for it alone.

**Test.** `tests/cluster/test_large_packets.py`, which blocks only the leader's large requests to etcd.
