# takeover_by_other_parts_unfenced

**Found by** the second tester of the batch fixes, a model.

**How it showed.** A suspended run resumed after a finished rerun with another `--part`, and replaced its outputs with old scores.

**Cause.** An ended run was found only by its ledger ID, and each part has its own.

**Fix.** After a lost lease, any later run with the same outputs is a conflict. See also [takeover_between_part_counts_unfenced](takeover_between_part_counts_unfenced.md).

**Test.** `tests/cli/test_batch_arbitration.py`: the `npy` case of `test_superseded_run_leaves_no_old_scores`.
