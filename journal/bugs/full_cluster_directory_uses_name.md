# A command that failed on a full cluster directory used up an address or a name

**Found by** the tester of the operator's fixes, a model.

**Symptom.** With space again, `coordinator add` refused the same address, and `client enroll` the same name.

**Cause.** `coordinator add` saved the settings before the credentials. [Releasing a name](enrollment_full_disk_uses_name.md) wrote to the registry, on the same full disk.

**Fix.** Only a certificate uses up a name, and its transaction checks the name again, so concurrent enrollments share none. An enrollment writes its files before that commit,
and renames the certificate after it. `coordinator add` changes two registries and then the settings, so `authority/<name>.incomplete` lets the next addition take its name.
On a full tmpfs, 5 of 13 failed commands used up their name before, and 0 of 15 after.

**Tests.** The last four of `tests/deploy/test_fleet_changes.py`.
