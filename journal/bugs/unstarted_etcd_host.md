# A coordinator that was added and never started blocked cold starts

**Found by** the operator tester, a model.

**Symptom.** All members ran, and the newest waited for a name that never was a member. `retire` refused that name.

**Cause.** `members.json` began as a copy of the configuration, and dropped only retired names.

**Fix.** A configured name is unconfirmed until it is seen as a member, and is dropped once three members vote. Dropping
it at the first join was rejected: the seed of a first start would list only itself. All names of an older file count as
unconfirmed. The status ignores a configured member that was never admitted.

**Same mistake.** `retire` in the cluster directory removes a name that the cluster has never seen, and revokes its
certificates.

**Tests.** `test_configured_coordinator_that_never_joined_is_not_awaited` in `tests/metadata/test_etcd_election.py`, and
`test_coordinator_that_never_started_can_be_retired` in `tests/deploy/test_coordinator_starts.py`.
