# A preemption outlasted its outage

**Found by** a tester, a model.

**Symptom.** The hold doubled without a limit and ignored returning workers, so new private jobs failed on a healthy fleet.

[stalled_jobs_block_public_job](stalled_jobs_block_public_job.md) has the cause, the fix and the tests.
