# An upload during a restore left preserved chunks

**Found by** the tester of the chunk fixes, a model. [The deletion records](../chunk-deletion.md) caused it.

**Symptom.** A client kept sending chunks while the cluster was emptied and restored. Its commit failed, and it aborted the upload. The chunks stayed preserved, and blocked `retire`.

**Cause.** The new store never knew the upload, so the abort recorded nothing.

**Fix.** The abort of an unknown upload is recorded too. A recorded deletion ends the preservation of its owner's unknown files, unless the store is the wrong one. A restore's provisional record does not:
a damaged backup must not delete the last intact copies.

**Still preserved.** The chunks of such a client that dies before its abort. The status reports them.

**Test.** `test_abort_of_another_stores_upload_deletes_its_chunks_and_a_restore_does_not` in `tests/chunks/test_deletion_proofs.py`.
