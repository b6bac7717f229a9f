# A read-only disk reported deletions as applied

**Found by** the tester of the chunk fixes, a model. [The deletion records](../chunk-deletion.md) caused it.

**Symptom.** A matrix was deleted while one disk was read-only. After 22,000 more deletions the disk became writable, and preserved the matrix's plaintext as unknown.

**Cause.** The store skips a file that it cannot unlink, so the pass ended without an error, and the leader dropped the record.

**Fix.** A pass counts as applied only if its obsolete files are gone.

**Test.** `test_deletion_that_a_read_only_disk_refuses_is_not_applied` in `tests/chunks/test_deletion_proofs.py`.
