# unreadable_masks_block_matrix

**Found by** a tester, a model, at 0581f0d. **Open.**

**Symptom.** On a sole coordinator, reads of one mask file gave EIO. Later jobs on that matrix failed at their deadlines with `no intact copy`.

**Cause.** [The check for lost masks](lost_masks_block_matrix.md) compares only file sizes, and an unreadable file is kept.

**Fix.** None was tried. Uploading the matrix again gives it a new sharing set.

**Test.** `test_chunk_with_only_unreadable_copies_is_lost` in `tests/coordinator/test_mask_copies.py`, a strict xfail.
