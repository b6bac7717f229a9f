# promoted_backlog_starves_small_jobs

**Found by** the core tester, a model.

**How it showed.** Behind a backlog that had passed half of its deadline, a small job failed its own, earlier deadline.

**Cause.** Promoted jobs were ordered by age.

**Fix.** They are ordered by deadline, and docs/scheduling.md describes the promotion. A small job with a later deadline still waits behind them, which is its purpose.

**Test.** `test_promoted_jobs_run_in_order_of_their_deadlines` in `tests/scheduling/test_job_queue.py`.
