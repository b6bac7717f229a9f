# lead_failing_job_loses_position

**Found by** the core tester, a model, from the code. Shown on a real dispatcher, with a test in the scheduler's role.

**How it showed.** After two transient failures, even a promoted job ran behind every queued job of its class. A job that had failed once waited for a lane
that 64 failing jobs filled.

**Cause.** The fix of many_unreadable_inputs_block_others puts failing jobs last, and nothing ended that. All retries shared one lane.

**Fix.** Every 30 s one failing job gets its own priority back, and another whenever one finishes a block. First and repeated retries have separate lanes.

**Cost.** While an input is unreadable, one of its jobs opens cells ahead of other jobs every 30 s, until its read fails.

**Tests.** The two `test_failing_jobs_*` in `tests/coordinator/test_admission.py`.
