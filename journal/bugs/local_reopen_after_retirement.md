# A local cluster did not open after a retirement through the client

**Found by** the operator tester, a model.

**Symptom.** The erased coordinator exited at each start, which closed the cluster.

**Cause.** The start awaited every coordinator in `cluster.json`.

**Fix.** One that is revoked or has no key is not started, gets no issuer key, and if erased is left out of the hosts of
etcd. An interrupted `coordinator retire` leaves the same state.

**Test.** `test_cluster_opens_after_a_retirement_through_the_client` in `tests/deploy/test_local_reopening.py`.
