# An old list of members led to a second cluster

**Found by** the tester of the operator's tools, a model.

**Symptom.** A disk from before two replacements never rejoined. `recover` was accepted beside the live quorum, and 5 of 10 matrices were lost.

**Cause.** The start and the command looked for a quorum only at the members in `members.json`.

**Fix.** Both also ask the configured members.

**Limit.** If the configuration is as old as the disk, that host knows no live address.

**Test.** `test_old_list_of_members_does_not_hide_the_configured_quorum` in `tests/metadata/test_etcd_operations.py`.
