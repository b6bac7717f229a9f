# superseded_masks_block_replan

**Found by** the core tester, a model.

**How it showed.** With `entropy_device`, 8 of 12 workers were killed. The disk held the masks of the old plan or of the new one, and the job failed at its deadline.

**Cause.** A sharing set that no plan used kept its masks until it expired.

**Fix.** If a plan's masks fit only without those of the unused sets, the leader deletes those sets. The job keeps the reservation for its product meanwhile.

**Cost.** A later job on one of those matrices needs new masks and shares.

**Test.** `test_unused_masks_are_deleted_*` in `tests/coordinator/test_admission.py`.
