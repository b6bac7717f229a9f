# A worker's handshakes, key updates and idle connections had no bound

**Found by** a review of the code by a model (K17).

**Cause.** A worker's budget began after its handshake, covered only decrypted messages, and did not apply to the HTTP ports.

**Fix.** `protocol/tls_limits.py` applies to every listener. An identity of a worker or a token has 8 open connections, and 5 handshakes
a second after a burst of 32. Further handshakes, and failed ones, count against the source address, which has the same rate. Addresses beyond it
take turns, at 200 handshake steps a second in total. A limit on each address alone would have slowed an honest fleet behind one NAT at
every failover. An HTTP response to a worker closes its connection, and so do a few dozen key updates.

**Limit.** Honest peers that share a throttled address connect more slowly. Their open connections are unaffected.

**Tests.** `tests/protocol/test_tls_limits.py`.
