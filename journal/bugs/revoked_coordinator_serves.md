# A revoked coordinator kept receiving plaintext

**Found by** the operator tester, a model.

**Symptom.** 40 s after its revocation, a coordinator got 15 of 40 new matrices, and the status was healthy.

**Cause.** etcd reads its revocation list only in handshakes, so the lease lived on, and no coordinator tested its own serial.

**Fix.** A coordinator that sees its revocation, at its start or later, ends its lease, stops its etcd member and exits. The
others repair its chunks, and list it as unreachable until it is retired. A requested erasure goes first. The only
coordinator of a cluster cannot be revoked, since its data would be unreachable.

**Tests.** `test_a_revoked_coordinator_leaves_the_cluster` and `test_the_only_coordinator_is_not_revoked` in
`tests/deploy/test_revocation.py`.
