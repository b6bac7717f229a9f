# silent_large_worker_blocks_others

**Found by** the core tester, a model. The fix of partial_link_with_silent_worker caused it.

**How it showed.** A grid fitted only the three large workers of 12, and one of those was silent. A later job that the others could run failed at its deadline.

**Cause.** A stalled job that needs silent workers keeps its plan, so that they can answer again. It also kept its cells and its lane slot.

**Fix.** If another job waits, the jobs with that layout leave the scheduler for 10 s, and return with the lowest priority. The next time is after 40 s, and that interval doubles,
because the worker may only be slow. The later job took 1.6 s.

**Test.** `test_jobs_that_need_the_memory_of_a_silent_worker_block_no_other` in `tests/coordinator/test_worker_sizes.py`.
