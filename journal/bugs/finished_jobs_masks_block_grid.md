# finished_jobs_masks_block_grid

**Found by** a tester of the fixes, a model. The fix of superseded_masks_block_replan missed it.

**How it showed.** With `entropy_device`, a grid whose masks exceeded the disk stopped half way.

**Cause.** A job looked for unused masks only when it was refused, and not when later ones became unused.

**Fix.** The end of a plan lets the waiting jobs ask again, if they would fit without its masks. A job that lacks space only for its product deletes unused masks too.

**Test.** `test_unused_masks_are_deleted_*` in `tests/coordinator/test_admission.py`.
