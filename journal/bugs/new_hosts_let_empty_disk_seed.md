# Two hosts that had never joined let an empty disk replace the store

**Found by** the tester of the operator's fixes, a model, in a fix that was not released.

**Symptom.** A host with a lost disk and a stale list started beside two added hosts, before the two with the data. The cluster served 0 of 10 matrices.

**Cause.** [Any three running members](empty_cluster_waits_for_retired_hosts.md) let an empty log seed, even if two of them waited for members that the seed did not list.

**Fix.** Each member reports the listed members that it misses, and counts towards the three only if it misses none that is unrevoked.

**Test.** `test_empty_disk_does_not_seed_beside_new_hosts_that_wait_for_a_member` in `tests/metadata/test_etcd_election.py`.
