# slow_follower_link_stalls_jobs

**Found by** the core tester, a model.

**How it showed.** With one follower's egress at 1 Mbit/s, a job of 0.2 s failed a deadline of 60 s with "add workers". Pausing that follower cost 6 s.
A slow ingress and a slow leader did the same.

**Cause.** Its heartbeats pass, and nothing moved the cells, segments or chunk requests of a shard that was only far slower than the others.

**Fix.** After 2 s of work, and then every 30 s, each coordinator downloads 2 MiB from each other one for at most 1 s plus 30 round trips (`scheduler/slow_links.py`).
A coordinator is slow if all its downloads in one direction time out, while its whole host moves under a tenth of the rate between two others. After four such
measurements in a row, or more under a large load, its work moves. Requests for chunks and checks are hedged away from it, and the status names it.
Comparing the traffic to the workers was rejected: two such rules removed healthy shards behind a shared link, and workers could influence a third.

At 1 Mbit/s, the first job of 1.3 s took 8 s, or 28 s just after a measurement, and the next took 1.5 s. With the leader of both the scheduler and etcd slow, the first two took 21 to 53 s.

**Open.** These still wait for the slow link: a client's own transfers to that coordinator, a link that is slow only toward the workers, a link above about
30 Mbit/s, a cluster of two, and [jobs that need its disk](slow_link_verdict_fills_two_disks.md).

**Cost.** Two messages and a route between coordinators. 2 MiB for each ordered pair of coordinators every 30 s while jobs run.

**Tests.** `tests/coordinator/test_slow_links.py`. `test_cell_of_a_shard_that_delivers_no_share_moves_to_an_idle_shard` in `tests/scheduling/test_stall_reports.py`
stays an expected failure, for the open part.
