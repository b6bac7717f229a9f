# One small memory report failed every job at a restart

**Found by** the workers tester, a model. K16, small reports from over a fifth of the fleet, was known from a review.

**Symptom.** 1 of 10 workers reported 64 bytes and reconnected first. All 19 unfinished jobs failed at once.

**Cause.** Jobs were planned as soon as 2T + 1 workers were usable, for the 0.2 quantile of those few, and a planning
error was final.

**Fix.** Without a plan for the quantile, or with one that is twice as slow, the planner leaves out the smaller workers
(K16). If fewer than 2T + 1 are large enough, the job waits with that cause, and blocks no other. It fails only if the
0.89 quantile is too small as well, which a malicious tenth cannot raise. While the fleet's size has changed within 5 s, a
failure or a much slower plan is put off, for at most 8 s a job.

**Cost.** A job that fits no worker fails up to 8 s later, just after the fleet has changed.

**Same mistake.** The rule is the same while a fleet boots or is briefly small. Tiny reports also set the scheduler's
lookahead to nothing; it now ignores those below 1/64 of the median.

**Tests.** `tests/coordinator/test_worker_sizes.py`, and `misreport_memory` in the simulated tests.
