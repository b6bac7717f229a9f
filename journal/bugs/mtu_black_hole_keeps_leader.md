# mtu_black_hole_keeps_leader

**Found by** the history tester, a model.

**How it showed.** The leader's link dropped packets of over 1,400 bytes. No job ended in 100 s, and nobody took over.

**Cause.** Lease renewals and heartbeats fit in small packets, and the watch of its mirror does not.

**Fix and test.** Those of [blocked_leader_api_port_stops_batches](blocked_leader_api_port_stops_batches.md). A leader with a stalled mirror answers no linearizable read.
