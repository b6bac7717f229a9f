# held_job_ignores_policy

**Found by** the history tester, a model.

**How it showed.** A job that waited for 7 workers at T = 3 did not start when T became 2.

**Cause.** Only a fleet report with the old count resumed it.

**Fix.** A policy change resumes every job that waits for workers or for disk space. The related lead was real: a stalled job's `worker_limit` below the new 2T + 1 failed
it. The planner now raises that limit to 2T + 1.

**Test.** The two tests of the threshold in `tests/coordinator/test_admission.py`.
