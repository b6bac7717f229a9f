# promoted_backlog_starves_small_jobs

**Found by** the core tester, a model.

**How it showed.** Behind a backlog that had passed half of its deadline, a small job failed its own, earlier deadline.

**Cause.** Promoted jobs were ordered by age.

**Fix.** They are ordered by the time at which three quarters of their deadline pass, and docs/scheduling.md describes the promotion. A small job with a later deadline still waits behind them, which is its purpose.

**Regression.** The first fix ordered them by the deadline itself. A tester of the fixes, a model, showed that a stream of short deadlines then starved older jobs
(`promoted_job_starved_by_short_deadlines`). It stays a trade-off: in a backlog's last quarter, no later job overtakes it. All 6 large jobs succeed beside 24 users, and 5 or 6 beside 45.

**45 users are overload.** A small job is 0.39 s of the fleet's work, and each user needs one every 20 s. That is 70 s of the large jobs' 80 s, which need 19 s more.
No order meets every deadline, so the case has no xfail. With 24 users the sum is 56 s.

**Test.** `test_later_job_overtakes_*` in `tests/coordinator/test_admission.py`, and `test_promoted_jobs_run_in_order_of_their_deadlines` in `tests/scheduling/test_job_queue.py`.
