# many_unreadable_inputs_block_others

**Found by** the core tester, a model.

**How it showed.** 400 jobs on 40 unreadable cohorts kept an intact job at 0% for 82 s or more.

**Cause.** Each cohort had 5 s of retried reads on each shard, and retried jobs returned ahead of the intact one.

**Fix.** A shard retries no read for 60 s after any has failed for good. That alone still took 37 s to over 60 s. Retried jobs now have a lane of their own, and
after a second failure without progress follow all queued jobs of their class. The intact job takes 13 to 16 s. While an input is unreadable, a brief outage of
another costs its job the open cells.

**Test.** `tests/coordinator/test_segments.py`, and `test_jobs_that_keep_failing_*` in `tests/coordinator/test_admission.py`.
