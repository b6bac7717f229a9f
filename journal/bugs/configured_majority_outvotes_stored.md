# Two old disks outvoted three current ones

**Found by** the tester of the operator's fixes, a model, in a fix that was not released.

**Symptom.** A cold start of five stalled, and `recover` then started the old store.

**Cause.** With [a fix](foreign_disk_with_old_list_blocks_start.md), a member withdrew its log for a majority of its outdated `etcd.members`.

**Fix.** It was undone.

**Test.** `test_old_configured_members_do_not_outvote_the_stored_ones` in `tests/metadata/test_etcd_election.py`.
