# Deleting etcd's keys erased the coordinators' saved access state

**Found by** the operator tester, a model.

**Symptom.** After `etcdctl del "" --prefix` and a restart, T, an exclusion and a revocation were gone.

**Cause.** The watch applied the deletions to the mirror, which was saved before any read noticed the rollback.

**Fix.** privmm never deletes a history key, so a watch that delivers such a deletion reports a rollback, and applies
nothing. For a deletion of only some keys, the file also drops an entry only for a cause: a revocation that has lapsed, or
an exclusion with its reinstatement. `worker forget` therefore records a reinstatement for the exclusion that it removes.

**Tests.** `tests/metadata/test_etcd_history.py::test_deletion_of_all_keys_does_not_reach_the_mirror`, and
`tests/deploy/test_access_merges.py::test_file_keeps_what_the_store_loses_without_a_cause`.
