# mask_discount_promotes_oversized_job

**Found by** a tester of the fixes, a model. The fix of finished_jobs_masks_block_grid caused it.

**How it showed.** With `entropy_device`, a promoted product that was larger than the disk stalled the jobs that fitted for 31 s.

**Cause and fix.** The masks of each ended plan were subtracted from its size, until it seemed to fit. A job now gets priority only if its whole product would fit.

**Test.** `test_released_masks_give_no_priority_*` in `tests/coordinator/test_disk_reservations.py`.
