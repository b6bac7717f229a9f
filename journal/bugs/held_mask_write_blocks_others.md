# held_mask_write_blocks_others

**Found by** the tester of the batch and admission fixes, a model. The fix of [masks_block_all_jobs](masks_block_all_jobs.md) caused it, and no release had it.

**How it showed.** A job that lost a worker while its masks were stored kept every other job from getting masks.

**Cause.** It was held for workers before its finished write was committed, and the others waited for that.

**Fix.** A finished write is always committed first. The job waits for workers afterwards, outside its lane.

**Test.** `test_job_that_loses_its_workers_during_its_masks_blocks_no_job_that_needs_fewer`, in `tests/coordinator/test_admission.py`.
