# stalled_jobs_block_public_job

**Found by** the fixer of the scheduler and the core tester, both models, from an untried lead.

**How it showed.** Running jobs below 2T + 1 workers kept a job with public weights at 0% until half of its deadline.

**Cause.** They kept their cells and lane slots.

**Fix.** If a job with a public input can run, a stalled job leaves the scheduler and keeps its plan. It returns when the fleet grows or, if the workers are
only silent, after 2 to 15 s. Preempting one job at a time took 24 s for 100 jobs, so all leave together.

**Test.** `test_running_jobs_that_lack_workers_block_no_job_with_a_public_input` in `tests/coordinator/test_admission.py`.
