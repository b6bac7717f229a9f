# stopped_job_loses_disk_space

**Found by** the fixer of the scheduler, a model, from an untried lead.

**How it showed.** After a restart, a later job of a smaller size class took the disk space of a partly stored product, whose job failed at its deadline.

**Cause.** Only jobs that were with the scheduler counted.

**Fix.** A job keeps its reservation between plans, and a new leader restores it if a block is stored. It ends when the job waits for result space, and
[a stuck job lends it](reserved_space_blocks_public_job.md). Ending it at a preemption gave it to later private jobs,
as a tester of the fixes, a model, showed (`preemption_gives_away_disk_space`). A failover before the first block still loses it.

**Test.** `test_partly_stored_product_keeps_its_disk_space_after_a_restart` in `tests/coordinator/test_admission.py`.
