# stalled_jobs_block_public_job

**Found by** the fixer of the scheduler and the core tester, both models, from an untried lead.

**How it showed.** Running jobs below 2T + 1 workers kept a job with public weights at 0% until half of its deadline.

**Cause.** They kept their cells and lane slots.

**Fix.** If a job with a public input can run, all jobs that lack workers leave the scheduler, and keep their plans (`control/preemption.py`). One at a time took 24 s for 100 jobs.

**Regression.** A tester of the fixes, a model, showed that a job on very slow workers was then restarted until its deadline (`public_job_preempts_slow_private_job`). If the workers are
connected, jobs are now preempted only while no public job gets a piece, after a wait that doubles each time, and for at most 10 s or until a worker connects.
Without that limit, new jobs failed after the outage (`preemption_outlasts_outage`). So in a long outage of connected workers, public jobs wait ever longer for their turns.

**Test.** `test_job_on_slow_workers_*` and
 `test_running_jobs_that_lack_workers_block_no_job_with_a_public_input` in `tests/coordinator/test_admission.py`.
