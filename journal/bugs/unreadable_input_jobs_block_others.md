# unreadable_input_jobs_block_others

**Found by** the core tester, a model, in the first testing of 6515fbe after the list of known bugs.

**How it showed.** 40 jobs on a cohort with lost chunks kept a later job at progress 0, and reported "add workers".

**Cause.** Each held its cells for 5 s of retried reads, and was back in its old position after 1 s. The stall that this caused outranked the real cause.

**Fix.** A shard retries only the first read of an input that has just failed. A job's delay doubles up to 15 s while it makes no progress, and its cause is then the
shard's. Blocks that cannot be stored no longer repeat this way, because a job restarts only if its product fits.

**Cost.** After a long outage of an input, its jobs resume within 15 s, not 1 s.

**Test.** `tests/cluster/test_unreadable_input.py`, and `test_delay_of_a_failing_job_doubles_and_its_cause_outranks_a_stall`.
