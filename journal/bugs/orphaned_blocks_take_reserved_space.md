# orphaned_blocks_take_reserved_space

**Found by** the core tester and the fixer of the scheduler, both models, from the code. **Open.**

**Symptom.** The chunks of blocks that were being written when a plan stopped stay until their job ends. A job that barely fitted can then wait for that space,
with the disk as its cause. Deleting and resubmitting it frees the space.

**Cause.** Collection keeps every chunk of an unfinished job, because a shard may be about to report it.

**Why it is open.** A chunk's ID would have to name its plan, as [those of masks](expired_masks_stay_on_disk.md) do. But backups and commits find a product's
chunks by the run ID alone, so that changes a stored format. Not attempted.
Without that, a collector could note the plan under which it first saw each file, and delete the file under a later one. But it sweeps every 30 s, so it would
mostly see these files only under the waiting plan, and keep them. That was not built.

**Test.** `test_uncommitted_block_of_a_stopped_plan_*` in `tests/coordinator/test_maintenance.py`, a strict xfail.
