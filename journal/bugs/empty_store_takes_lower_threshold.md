# An empty store took a lower T until its strictest coordinator had started

**Found by** reading the code, by a model.

**Symptom.** The first coordinator on an empty store set T from its own files, and served. If those were stale, a coordinator
with the current T in its configuration exited, and advised lowering it.

**Cause.** Nothing made the first coordinator wait, and a policy that was written back from a file had no founders.

**Fix.** The hosts of etcd are the founders of any policy in a new store, so each can make it stricter. A coordinator serves
once all of them have added their files. They have all just created the store, so the wait is short; it ends after 30 s
for one that has crashed since. Running workers also [return the policy](image_restore_readmits.md).

With an external etcd the configuration names no other coordinator. So `access-state.json` now lists them, and they are the founders of a new store.
Workers keep the policy on their disks too.

**Open.** The stale T applies if the store is lost, every coordinator that knows the change stays down for over 30 s, and no worker that knows it returns.
No fix is possible short of waiting without end: the running nodes then hold the same bytes as after the loss of a machine that knew nothing more,
and that cluster must start to restore a backup.

Two narrower waits were rejected, by reading. A majority of the founders proves nothing, because a change needs only one running coordinator. Delaying only new sharings
would let the restore run, but its jobs would then fail at their deadlines for one lost machine. `set-policy` could refuse while a coordinator is down, but that would keep the lower T for certain.
The empty store holds no matrix, and a restore applies the backup's T.

**Tests.** `test_stale_file_does_not_lower_the_policy_of_a_new_store` and
`test_coordinator_waits_for_the_files_of_the_other_founders` in `tests/deploy/test_access_merges.py`. The open case is
`[0]` of `test_two_stale_coordinators_do_not_serve_an_empty_external_etcd` in `tests/deploy/test_rollback_limits.py`.

**Later.** Any client that saw the stricter policy now restores it with its first request. See [the access version](../access-version.md).
