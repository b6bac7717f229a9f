# memory_preemption_blocks_later_jobs

**Found by** the operator tester, a model, at 68faa7e.

**Symptom.** A grid of 144 jobs fitted only three of eight workers, and one of those was silent. Later jobs of 0.1 s in the same size class waited 28, 61 and 180 s, and one missed its deadline of 90 s.

**Cause.** The stalled jobs [leave the scheduler for 10 s](silent_large_worker_blocks_others.md), and then take all cells of their size class again. The interval until their next preemption doubles without a bound.

**Fix.** A silent worker looks like a slow one, so a bound on the interval would bring back [memory_preemption_starves_slow_job](memory_preemption_starves_slow_job.md). Preemption is unchanged.
Instead, the scheduler lets other jobs pass a job that fits only with unresponsive workers. That job keeps its cells, which count toward a separate limit, and its shares leave the lookahead.
Other jobs may use the tenth of a shard's memory that urgent classes have. None of this applies while no worker is unresponsive.

The separate limit alone failed: the later job's cells opened, but got no shares, and it still took up to 49 s. With both parts, ten later jobs took 2.7 to 3.7 s each.
In a run of 300 s, on cores shared with tests, they took 3.6 to 20 s, and the grid finished 16 s after the worker answered again.

**Cost and limits.** A size class may then have twice as many open cells. If the stalled cells fill a shard's memory, a later cell that exceeds a tenth of it still waits for a preemption.
A later job also still waits behind an older one whose slow worker keeps answering: up to 50 s with this fix and up to 34 s without, in two runs each under varying load. The older job finished in all four.

**Test.** `test_job_that_needs_a_silent_worker_*` and `test_job_that_starts_together_*` in `tests/scheduling/test_window.py`. They replace the xfail, which demanded a preemption for each later job, and so would have starved a slow one.
`test_stalled_job_that_fills_a_shard_blocks_no_later_job` is a strict xfail for a shard whose memory is full.

**Later.** Fixed by [fair queuing and its companion changes](../fair-queuing.md).
