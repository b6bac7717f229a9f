# Healthy shards lost their cells on a saturated link

**Found by** the tester of the scheduler and shard fixes, a model. The fix of `follower_partial_link_stops_jobs` caused it.

**Symptom.** With no fault, 9 workers behind one link of 40 Mbit/s with a queue of 30 KB saw 5 to 20 shard removals in one
job, which took 58 to 77 s instead of 40 s. 20 workers on 20 Mbit/s saw 38, and took 136 s instead of 66 s.

**Cause.** The job's own tiles fill the queue, so some connections lose several retransmissions in a row and back off for
seconds. That looked like a cut link. The allowance for queueing was zero, because a short queue adds no delay.

**Fix.** Each process reports the connections that retransmitted over 2% of their segments and were then acknowledged, which
a cut link never is. For 4 s after such a report, the scheduler ignores that worker's stalls, and all stalls if over a tenth of
the workers have one. A stall then counts only once it has lasted longer without congestion than with it, because TCP doubles its
timeout. The same filter protects the leader. The two jobs take 44 to 47 s and 66 s, with no removal.

**Same mistake.** The older rule "no worker reaches it" removed shards behind a queue of 12 MB (2.4 s), in 3 of 4 runs of the
release. It now allows for the round trips of the scheduler's connections, and fired in none of 4 runs.

**Limits.** One of those 4 runs, on exactly 2T + 1 workers, still had one removal for a single stalled connection. It took 44 s,
and the others 40 to 41 s.

**Cost.** A partial partition that begins on a lossy link is found later, at worst after TCP's timeout of 60 s. While a job
runs, each process reads `TCP_INFO` of every worker's connection once an interval.

**Tests.** `tests/coordinator/test_partial_partitions.py` and `test_isolation.py`.
