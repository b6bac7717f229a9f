# memory_preemption_blocks_later_jobs

**Found by** the operator tester, a model, at 68faa7e. **Open.**

**Symptom.** A grid of 144 jobs fitted only three of eight workers, and one of those was silent. Later jobs of 0.1 s in the same size class waited 28, 61 and 180 s, and one missed its deadline of 90 s.

**Cause.** The stalled jobs [leave the scheduler for 10 s](silent_large_worker_blocks_others.md), and then take all cells of their size class again. The interval until their next preemption doubles without a bound.

**Why it is open.** No fix was tried. A silent worker looks like a slow one, so any bound brings back [memory_preemption_starves_slow_job](memory_preemption_starves_slow_job.md) for tasks that take longer.
The scheduler would have to keep cells free for other jobs.

**Test.** `test_later_job_preempts_*` in `tests/coordinator/test_worker_sizes.py`, a strict xfail.
