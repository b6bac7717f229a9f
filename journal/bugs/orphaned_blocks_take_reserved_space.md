# orphaned_blocks_take_reserved_space

**Found by** the core tester and the fixer of the scheduler, both models, from the code.

**Symptom.** The chunks of blocks that were being written when a plan stopped stay until their job ends. A job that barely fitted can then wait for that space,
with the disk as its cause. Deleting and resubmitting it frees the space.

**Cause.** Collection keeps every chunk of an unfinished job, because a shard may be about to report it.

**Why it stayed open at first.** A chunk's ID would have to name its plan, as [those of masks](expired_masks_stay_on_disk.md) do. But backups and commits find a product's
chunks by the run ID alone, so that changes a stored format. Not attempted.
Without that, a collector could note the plan under which it first saw each file, and delete the file under a later one. But it sweeps every 30 s, so it would
mostly see these files only under the waiting plan, and keep them. That was not built.

**Fix.** The format did not have to change: the first 4 of a chunk ID's 24 random digits are now a hash of the plan's ID. A commit requires the job's current plan, so only
that plan's chunks are protected. A stopped job keeps its plan, so one that must wait for disk space gets a new plan ID first. A job that waits for the space of new masks does not.

**Also.** `test_deleted_matrices_and_expired_uploads_are_collected` timed out on one core. The next sweep waited 50 times the wall time of the last, including every wait for the core,
and the test raised that limit only after its cluster's first sweep. Six copies on one core showed delays of 3 to 6 s, but no timeout. Sweeps are now paced by the number of files, and the test patches nothing.

**Test.** `test_uncommitted_block_of_a_stopped_plan_*` and `test_slow_listing_*` in `tests/coordinator/test_maintenance.py`, and `test_stopped_job_that_waits_for_space_*` in `test_disk_reservations.py`. The first now names each chunk's plan, and also requires that the current plan's chunk stays.

## Review

A second model read every path, and found none that commits a deleted chunk. The only new `ResultRecord` comes from the committer, in a transaction that compares the job's record
with the block's plan. Plan IDs are random and never return, a restarted job keeps no open block, and the collector decides after a synchronization. Finished regions and repair
copies are protected by their references. An upgrade is a full stop, so nothing reports an earlier version's uncommitted chunk.

It found one stall. A renewal of the plan's ID that had timed out could be applied after the job had restarted, whose blocks were then dropped until its deadline.
The dispatcher now restarts a job whose plan ID differs from its record's: `test_job_restarts_if_a_timed_out_renewal_*`, which fails without that.
