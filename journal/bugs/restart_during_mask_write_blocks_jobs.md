# restart_during_mask_write_blocks_jobs

**Found by** a tester, a model, at 0581f0d. [A fix](lost_masks_block_matrix.md) caused it.

**Symptom.** A follower restarted while masks were stored that took 85% of the free space. That job and a later small one failed at their deadlines.

**Cause.** The repair of uncommitted masks copied the absent holder's at once. The third copies took the job's reserved space.

**Fix.** That repair is undone. Committed masks are repaired like other chunks, and a set that has lost one is replaced.

**Test.** `test_uncommitted_masks_gain_no_copy_while_a_holder_restarts` in `tests/coordinator/test_mask_copies.py`. The test of the undone repair was removed.
