# Four leads on the policy and the audit trail

**Found by** reading the code, by models.

| Lead | Outcome |
|---|---|
| `set-policy` rewrote `coordinator.toml` in place, so a full disk left a part of it. | Fixed: the file is replaced atomically, with its mode. `test_failed_update_leaves_a_configuration_whole` in `tests/deploy/test_cluster_directory.py`. |
| `set-policy` accepted an entropy device that does not exist, which fails every job. | Fixed: the coordinator that answers must be able to read it. `test_a_reopened_local_cluster_takes_new_policy_arguments` in `tests/deploy/test_policy.py`. |
| A revoked coordinator that starts on an external etcd is refused by its peers, and so deletes the sharings. | It now [exits](revoked_coordinator_serves.md) before it asks them. Not tried on the running system. |
| `abort-upload` and `coordinator recover` are not audited. | Not changed. An open upload is no stored matrix, and clients abort their own through the same route. A recovery runs without a store or a certificate, and logs `etcd_recovery_started`. |
