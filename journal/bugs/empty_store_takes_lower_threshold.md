# An empty store took a lower T until its strictest coordinator had started

**Found by** reading the code, by a model.

**Symptom.** The first coordinator on an empty store set T from its own files, and served. If those were stale, a coordinator
with the current T in its configuration exited, and advised lowering it.

**Cause.** Nothing made the first coordinator wait, and a policy that was written back from a file had no founders.

**Fix.** The hosts of etcd are the founders of any policy in a new store, so each can make it stricter. A coordinator serves
once all of them have added their files. They have all just created the store, so the wait is short; it ends after 30 s
for one that has crashed since. Running workers also [return the policy](image_restore_readmits.md).

**Limit.** With an external etcd, a coordinator knows no other. If two have missed a change, the store is lost and every
worker has restarted, those two cannot be told from a whole cluster until a third starts.

**Tests.** `test_stale_file_does_not_lower_the_policy_of_a_new_store` and
`test_coordinator_waits_for_the_files_of_the_other_founders` in `tests/deploy/test_access_merges.py`. The limit is the expected
failure `test_two_stale_coordinators_do_not_serve_an_empty_external_etcd` in `tests/deploy/test_rollback_limits.py`.
