# After two replacements, a cluster did not start on empty disks

**Found by** the tester of the operator's fixes, a model, in a fix that was not released.

**Symptom.** The hosts waited for two retired ones, so no backup could be restored.

**Cause.** [The rule against an empty seed](empty_disk_seeds_past_revoked_names.md) counted only listed members, and the host with the oldest list leads among equal logs.

**Fix.** Three running members suffice, listed or not.

**Test.** `test_three_empty_disks_start_although_a_list_has_mostly_revoked_names` in `tests/metadata/test_etcd_election.py`.
