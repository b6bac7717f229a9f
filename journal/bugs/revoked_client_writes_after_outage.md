# revoked_client_writes_after_outage

**Found by** the history tester, a model.

**How it showed.** A follower was paused or partitioned during a client's revocation. As it returned, that client deleted a matrix and lowered T through it.
Each request got 403, and took effect.

**Cause.** The serial was checked against the local mirror. A write reached etcd before the watch had brought the revocation.

**Fix.** Every request that can write first synchronizes the mirror, after its JSON body has arrived, and checks the serial again. A `.npy` upload repeats that before
its commit. Comparing the revocation in each transaction was rejected: about 20 places write, and some fill a transaction to etcd's limit.

**Cost.** One more linearizable read for each writing request. Concurrent requests share it.

**Test.** `tests/api/test_stale_revocations.py`.

**Later.** The five routes of a small job [compare the revocation in their transactions](../fair-queuing.md#idle-latency) instead.
A request that had arrived before the revocation could still commit (K104). So `Call.commit` now compares it for every route, and renewals have room for that.
The exceptions tighten access, or repeat a restore that the caller had begun. The test is `test_request_that_a_revocation_overtakes_commits_nothing`.
