# slow_follower_link_stalls_jobs

**Found by** the core tester, a model.

**How it showed.** With one follower's egress at 1 Mbit/s, a job of 0.2 s failed a deadline of 60 s with "add workers". Pausing that follower cost 6 s.

**Cause.** Its heartbeats pass, and nothing moves the cells or segments of a shard that is only far slower than the others.

**Open.** Not attempted. A rule must tell a slow link from a shard with large shares, or from a congested link that all shards share. Two earlier rules removed healthy shards there.

**Test.** `test_cell_of_a_shard_that_delivers_no_share_moves_to_an_idle_shard` in `tests/scheduling/test_stall_reports.py`, an expected failure.
