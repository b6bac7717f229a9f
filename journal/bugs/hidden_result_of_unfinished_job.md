# A hidden result of an unfinished job loses its chunk (open)

**Found by** a developer, a model, by reading the [rule for deletions](../chunk-deletion.md). It was not run on real processes.

**Trigger.** The faults of [K1](known_k1_copied_damage.md) hide one result record of an unfinished job. The damaged store plans the job again, and is later replaced by the intact member's.

**Effect.** The new plan proves the earlier plan's unlisted chunks obsolete. After the recovery, the job lists a block without a copy, so a read of its product fails and names the chunk. No confirmed data is lost, and the job can be submitted again.

**Why it is open.** On the damaged store, a hidden result and a block that was never committed have the same records and the same file, so no rule on them can keep one and delete the other.
Keeping both fails `test_uncommitted_block_of_a_stopped_plan_is_deleted_before_its_job_ends`, and leaves the blocks of every failed plan on the disks. A count of results in the job's record would tell them apart.
It would rewrite that record with each commit of blocks, and was not built.

**Test.** `test_hidden_result_of_an_unfinished_job_keeps_its_chunk_after_a_new_plan` in `tests/chunks/test_deletion_proofs.py`, a strict xfail.
