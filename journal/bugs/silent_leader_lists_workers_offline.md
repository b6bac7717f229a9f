# A slow leader made every worker offline

**Found by** a model that looked for causes of intermittent tests.

**Symptom.** While the leader took over 0.75 s to answer another coordinator, `worker list` there showed every worker as offline.

**Cause.** Only the leader knows the connected workers, and a peer's silence became an empty report.

**Fix.** The list asks only the leader, waits 5 s, and then answers 503, which the client retries elsewhere. With no leader at all, as during a
restore, no worker is connected, and the list says so. The same mistake gave a dry run an empty fleet (`GET /v1/fleet`), and made `worker exclude`
deny that a worker which had just connected existed. Both now wait too. Excluding a listed worker still needs no leader.

**Ruled out.** The status keeps its 0.75 s, because the page must stay current. Its first problem then says that the workers' states are unknown.

**Cost.** A list waits up to 5 s for a frozen leader.

**Tests.** `test_slow_leader_makes_no_worker_offline` and `test_unreachable_leader_leaves_worker_states_unknown` in `tests/api/test_operations.py`.
