# revoked_client_polls_through_follower

**Found by** a tester, a model, at 81bf8f5.

**How it showed.** 40 s after its revocation, a client's `POST /v1/consumers/x` got 200 from a follower that was cut off from etcd.

**Cause.** The route checked the serial only against the local mirror. The follower forwards the poll under its own certificate, so the leader could not check the client.

**Fix.** The coordinator that receives a client's poll, or its `GET /v1/runs/{run_id}/counters`, first synchronizes the mirror and checks the serial again. That includes
a leader, which can be cut off too. A valid client gets 503 there, and moves to another coordinator.

**Later.** A client's `POST /v1/copies` does the same (K104).

**Cost.** One linearizable read for each poll. Concurrent requests share it. A batch of 24 small products, with a follower as the client's only configured address,
took 0.84 to 1.58 s, and 1.04 to 1.64 s before (8 runs each, on two cores of a loaded machine).

**Test.** `tests/api/test_stale_revocations.py`.
