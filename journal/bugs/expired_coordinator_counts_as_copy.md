# A coordinator with an expired certificate counted as a copy

**Found by** the operator tester, a model.

**Symptom.** 60 s after the expiry, nobody could read its chunks, but replication was healthy. One more stop left 10 of 24 products unreadable.

**Cause.** Its open connections to etcd outlasted the certificate, and renewed its leases.

**Fix.** A coordinator exits when the certificate in its credential directory expires, as a worker does. Its registration ends, and its chunks are repaired.

**Not changed.** A registered coordinator that a firewall cuts off from all peers and clients, but not from etcd, still counts as a copy. The status reports it as unreachable. That was only read.

**Test.** `test_coordinator_exits_when_its_certificate_expires` in `tests/deploy/test_expiry.py`.
