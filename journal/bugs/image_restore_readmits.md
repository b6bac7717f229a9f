# Images of all coordinators readmitted liars and revoked clients

**Found by** reading the code, by a model.

**Symptom.** After an image of a single coordinator was restored, a later exclusion, a revocation and a raised T were lost.

**Cause.** `access-state.json` outlasts the data directory, but an image restores both.

**Fix.** Only the workers outlast such a restore. The leader gives each an encrypted, padded copy of the revocations,
exclusions and policy, which a worker returns before it registers. The scheduler's reports wait for its merge, so no plan
uses the old T. A dishonest worker can return any old copy, so a copy holds no reinstatement and never weakens the policy.
The operator's registry was rejected, since it holds only revocations, and so was a signed epoch, which cannot repair.

A used join token opened a second join. A worker's certificate has its token's serial, so a join is now refused once a worker with that
serial is listed. Joins in the copy were rejected: 300 of them do not fit, and each would send a new copy to the whole fleet.

**Cost.** The worker protocol is 4. A change sends up to 128 KiB to each worker, at most once a second.

A worker keeps its copy in `access-replica` in its cache directory, so the copy outlasts the worker's restart
(`test_restarted_workers_return_an_exclusion` in `tests/deploy/test_image_restore.py`).

**Limit.** A revoked client is served until the first worker reconnects. If no worker that was connected after the change returns with its disk, only the
registry remains, and no fix is possible. A copy keeps the newest 48 KiB of exclusions and of revocations, those of clients first.

**Why no fix is left.** Until a worker or the operator connects, the coordinators read the same bytes as after a power loss, so they must act alike in both.
To wait for the operator would stop acknowledged jobs after each power loss. To wait for a worker would make products unreadable without a fleet, and the first worker may be
the liar, with an old copy. To wait for T + 1 would only shorten the interval, since new workers hold no copy. A counter in a TPM, or an outside service, would be a new requirement of every deployment.

**Tests.** `test_workers_return_what_images_of_all_coordinators_lack` in `tests/deploy/test_rollback.py`, and
`tests/coordinator/test_access_replicas.py`. In `tests/deploy/test_rollback_limits.py`,
`test_token_of_a_running_worker_stays_used_after_an_image_restore` passes, and
so does `test_image_restore_without_running_workers_serves_no_revoked_client_or_used_token`.

**Later.** A fix was left: clients and tokens outlast the images too. See [the access version](../access-version.md).
