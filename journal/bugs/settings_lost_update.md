# Two commands at once lost a coordinator from cluster.json

**Found by** the operator tester, a model.

**Symptom.** `coordinator add` during `cluster restore` succeeded, and the coordinator was missing from `cluster.json`.

**Cause.** Each command wrote back the settings that it had read at its start.

**Fix.** Every change reads the file again under a lock: the policy, adding and removing a coordinator, and a local
cluster's start and growth. A new coordinator's name and the check of its ports are under the same lock, and so is
`revocations.json`, where an older list could overwrite a newer one.

**Test.** `test_changes_of_the_settings_do_not_overwrite_each_other` in `tests/deploy/test_cluster_directory.py`.
