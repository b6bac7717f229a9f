# stopped_job_loses_disk_space

**Found by** the fixer of the scheduler, a model, from an untried lead.

**How it showed.** After a restart, a later job of a smaller size class took the disk space of a partly stored product, whose job failed at its deadline.

**Cause.** Only jobs that were with the scheduler counted.

**Fix.** A job keeps its reservation between plans, and a new leader restores it if a block is stored. So that a stuck job blocks no other, it ends at a retry
without progress, and when the job waits for larger workers or for result space. Ending it at a preemption too gave it to later private jobs,
as a tester of the fixes, a model, showed (`preemption_gives_away_disk_space`). A failover before the first block still loses it.

**Test.** The two `*_keeps_its_disk_space_*` in `tests/coordinator/test_admission.py`.
