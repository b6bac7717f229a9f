# memory_preemption_starves_slow_job

**Found by** a tester of the fixes, a model. The fix of silent_large_worker_blocks_others caused it.

**How it showed.** A needed worker took over 30 s a task. While any other job existed, its job was preempted every 40 s, until its deadline.

**Cause and fix.** The interval was fixed. It now doubles with each preemption of the job.

**Test.** `test_jobs_that_need_the_memory_of_a_silent_worker_block_no_other` in `tests/coordinator/test_worker_sizes.py`.
