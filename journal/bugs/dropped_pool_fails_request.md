# dropped_pool_fails_request

**Found by** the tester of batches, a model.

**How it showed.** With one coordinator, a call failed as "cluster unavailable" after the client's idle connections were silently dropped.

**Cause.** Each retry took the next dead connection of the pool, at 20 s each.

**Fix.** A timeout discards all idle connections to that host. The call still loses the first 20 s.

**Test.** `tests/client/test_dropped_connections.py`.
