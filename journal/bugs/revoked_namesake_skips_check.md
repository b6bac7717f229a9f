# Another cluster's revoked name skipped the check of a revocation

**Found by** the tester of the operator's tools, a model, as a lead.

**Symptom.** One of only two coordinators was revoked by its serial.

**Cause.** The API took a coordinator as revoked already if its name was, as after the restore of another cluster's backup.

**Fix.** It compares the serial. A restore also [drops those names](empty_disk_seeds_past_revoked_names.md). A store that 0.3.0 has restored keeps them, and they count
toward the [two coordinators](image_restore_strands_chunks.md) whose revocations are not repeated after a rollback.

**Test.** `test_revoked_name_of_another_cluster_does_not_skip_the_check` in `tests/deploy/test_coordinator_revocation.py`.
