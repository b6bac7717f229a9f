# A restored etcd readmitted two revoked coordinators

**Found by** the tester of the operator's fixes, a model. **Open in part.**

**Symptom.** An external etcd was restored to before two revocations. One of those coordinators started, and received new chunks. Neither held any before.

**Cause.** [The fix against stranded chunks](image_restore_strands_chunks.md) omitted the revocations of any two coordinators that the store had seen.

**Fix.** A file's or a worker's are omitted only if a chunk has no other holder, etcd would lose its quorum, or fewer than two coordinators would remain.
The registry omits those that run, or that `credential revoke` would refuse.

With an external etcd, the revocations in a coordinator's own `access-state.json` now always apply. No quorum depends on them, and the coordinators that saw them have
copied those chunks since, which repair finds. So a restore of that etcd alone readmits nobody. If images are restored beside a later coordinator, the files must be copied from the revoked disks.

**Open.** Coordinators that restored images need can serve until they are retired again, or revoked by name. No fix is left: they hold the only copy of a chunk or a needed vote,
so the cluster must either use them or stop. They also served before any worker returned the revocation.

**Rejected, by reading: retiring them automatically.** A retiring coordinator keeps a valid certificate, so it can still read mask keys and chunks.
The replay also takes a retirement as the operator's consent, and stops counting that coordinator. If one of two holds nothing, the next start would revoke the other, even with a chunk's only copy.
It would also revoke drained hosts whose etcd members the quorum still needs.

**Tests.** In `tests/deploy/test_coordinator_revocation.py`, `test_file_repeats_the_revocations_of_holders_whose_chunks_have_other_copies`, and the expected failure
`test_sole_holders_of_a_chunk_stay_revoked_after_a_rollback`. In `tests/deploy/test_image_restore.py`, `test_restored_external_etcd_readmits_no_revoked_holder`.
