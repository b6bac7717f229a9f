# A coordinator without its peers' data ports stopped jobs

**Found by** the core tester, a model.

**Symptom.** One firewall rule dropped a follower's connections to its peers' data ports. Jobs took minutes or failed, and the
status was healthy.

**Cause.** The scheduler judged a shard only by its heartbeats and its workers. Each retry used the same shard.

**Fix.** After a chunk request fails or is hedged, a shard probes its peers' data ports until they answer. If the silent ones
could hold both copies of a chunk, its heartbeat says so, its work moves, and the status names it. A removed shard cancels
its transfers, and no longer fails their jobs a minute later.

**Limit.** A check that another shard has already requested from the faulty one can wait for 60 s, once.

**Tests.** `test_shard_without_data_links_gets_no_work_if_another_has_them` and
`test_shard_reports_peers_that_could_hold_all_copies_until_one_answers` in `tests/coordinator/test_partial_partitions.py`.
