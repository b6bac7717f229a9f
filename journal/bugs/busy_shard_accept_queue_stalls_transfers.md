# busy_shard_accept_queue_stalls_transfers

**Found by** a tester, a model, at 1cb4d04. **Open.**

**Symptom.** A loaded shard shared its core with six busy processes. A request on a new connection waited for tens of seconds, which delays repair and backups.

**Cause.** uvloop's `sock_accept` returns one connection in each iteration of the loop. Cancelled probes and hedges open connections faster than that.

**Fix.** An attempt accepted 16 in each iteration, and was undone. In one run each, the median wait on a new connection was 46 s, against 35 without it, and on an open one 10.4 s, against 1.6.

**Test.** `test_uvloop_accepts_several_pending_connections_in_one_iteration` in `tests/protocol/test_tls_limits.py` is a strict xfail. It shows the rate of accepts, and not the wait.
