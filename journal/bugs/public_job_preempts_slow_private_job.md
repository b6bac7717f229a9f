# A public job preempted a slow private one

**Found by** a tester, a model.

**Symptom.** With half of the workers very slow, any unfinished public job made a private one restart until its deadline.

[stalled_jobs_block_public_job](stalled_jobs_block_public_job.md) has the cause, the fix and the tests.
