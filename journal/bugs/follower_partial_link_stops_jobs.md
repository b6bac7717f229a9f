# A follower that some workers could not reach stopped all jobs

**Found by** the core tester, a model.

**Symptom.** With 5 of 12 workers cut off from one follower and T = 4, a job failed at its deadline with "add workers".

**Cause.** One answering worker counted as proof that a shard was reachable, until TCP's timeout of 60 s. After that the
shard stayed live with half of the workers, and the others were unusable.

**Fix.** Each process reports the connections on which the kernel has had no acknowledgement for two heartbeat intervals.
Unanswered probes would not do: on a slow link they queue behind tiles for seconds. `scheduler/reachability.py` keeps the shards
that reach the most workers, while three quarters of them, and 2T + 1, reach all that it keeps. A worker counts only
while it answers the scheduler, so workers that vanish remove no shard.

The first version deposed a healthy leader behind a queue of 5 s. So the two intervals grow by twice the round trip that the kernel expects, as
over a tenth of the connections show it. For short queues, see `congested_link_drops_healthy_shards.md`.

**Same mistake.** A follower that reaches half of the workers, and one worker that keeps a cut-off shard live, are this
bug. A tenth of a small fleet could keep a shard from rejoining, because that needed 90%: after 5 s, 80% suffice.

**Limits.** A quarter of the workers or fewer remove no shard if 2T + 1 remain. Their tasks are replaced when overdue. A
proxy that acknowledges and discards data shows only if it does so for all workers.

**Cost.** While a job runs, each shard probes 16 idle connections an interval, and reads `TCP_INFO` of the quiet ones.

**Tests.** `tests/coordinator/test_partial_partitions.py`.
