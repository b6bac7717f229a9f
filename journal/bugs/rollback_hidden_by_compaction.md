# A running coordinator missed a rollback after a compaction

**Found by** the storage tester, a model.

**Symptom.** A paused coordinator resumed on an older store, raised no alarm, and deleted its chunk files.

**Cause.** All writers shared one history key, so a later write proved nothing. The only other check read an old
revision, which was compacted.

**Fix.** Each writer has its own history keys, and each write of one requires the previous. A key whose write has an
unknown outcome is never used again. So the key's current revision proves the earlier write, with no need for history.
The cost is one more comparison a transaction, and up to eight empty keys for each start or failover of a coordinator.

**Same mistake.** A snapshot keeps a record whose revision is unchanged. That is right now: a snapshot follows the check
that both histories hold the same records up to the mirror's last write.

**Tests.** `tests/metadata/test_etcd_history.py::test_restore_is_noticed_after_later_writes_and_a_compaction`.
