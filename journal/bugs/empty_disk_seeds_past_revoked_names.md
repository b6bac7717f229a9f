# One empty disk replaced the whole store at a cold start

**Found by** the tester of the operator's tools, a model.

**Symptom.** A host with an empty disk started first, and the cluster served 0 of 10 matrices. Its listed peers' names were revoked: in a restored
backup of another cluster, or because its list was from before two replacements.

**Cause.** [An earlier fix](local_up_after_coordinator_revocation.md) waits for no stopped member with a revoked name. Its majority rule did not cover an empty log.

**Fix.** An empty log seeds only if a majority of the listed members runs, or three members in all. The majority alone blocked a restore onto empty disks with a stale list
(`test_three_empty_disks_start_although_a_list_has_mostly_revoked_names`). A name stops counting as revoked once its member calls with a valid certificate.
A restore keeps the serials of a backup's revoked coordinators, without their names.

**Limit.** A member still joins a quorum of another etcd cluster, and keeps its own log as `foreign-*`. An old disk must do that after a restore.
The manual now says how to bring it back (`test_foreign_directories_can_be_brought_back`).

**Test.** `test_empty_disk_does_not_seed_alone_beside_revoked_names` in `tests/metadata/test_etcd_election.py`, and
`test_restore_revokes_no_name_of_a_coordinator` in `tests/deploy/test_access_merges.py`.
