# A command that failed on a full cluster directory used up an address or a name

**Found by** the tester of the operator's fixes, a model. **Open in part.**

**Symptom.** With space again, `coordinator add` refused the same address, and `client enroll` the same name.

**Cause.** `coordinator add` saved the settings before the credentials. [Releasing a name](enrollment_full_disk_uses_name.md) writes to the registry, on the same full disk.

**Fix.** The settings are saved last.

**Open.** The client's name stays used, as does that of a coordinator whose addition failed. Another name works. Taking over a name without a certificate was rejected:
two concurrent enrollments could then share one identity.

**Tests.** In `tests/deploy/test_fleet_changes.py`, `test_failed_addition_of_a_coordinator_leaves_its_address_free`, and the expected failure
`test_enrollment_that_cannot_write_the_registry_leaves_the_name_free`.
