# masks_block_all_jobs

**Found by** the storage tester, a model.

**How it showed.** With `entropy_device`, a job whose masks did not fit filled the disk again and again, and no other job started.

**Cause.** Masks were written in the only loop that starts jobs, with no check of space, and a full disk was taken for an outage of the metadata store.

**Fix.** A job waits until its masks and its product fit. `control/mask_writer.py` writes one plan's masks in the background, and repeats a failed write in place
of the whole plan. Other jobs that need masks are planned after it, so a grid still shares them.

Masks that a failover or a failed commit abandons still stay until their job ends. Using them again was rejected: after a commit with an unknown outcome, that could
store a deleted sharing set again, without its holders. They count as used space, so they cannot overfill a disk.

**Test.** `test_job_whose_masks_do_not_fit_writes_none_and_blocks_no_other`, in `tests/coordinator/test_admission.py`.
