# An unfinished retirement ended the protection of restored holders

**Found by** the tester of the operator's fixes, a model.

**Symptom.** After an image restore, `retire` of one stopped holder could not finish. The next `credential sync` revoked both holders, and 24 of 60 matrices were lost.

**Cause.** [The fix](image_restore_strands_chunks.md) did not count a stopped coordinator whose retirement was only requested.

**Fix.** A coordinator counts while it holds a chunk. The registry also omits the last of several while it runs, or while `credential revoke` would refuse it.

**Limit.** A worker or a file that returns the revocations after all but one are retired revokes that one undrained, which is the loss of one coordinator.

**Tests.** The two tests named `*_repeats_no_revocation_*` in `tests/deploy/test_coordinator_revocation.py`.
