# Contradictions between documents

**Found by** a model that listed the promises and read the journal.

| ID | contradiction | outcome |
|---|---|---|
| C2 | T workers "learn nothing", but the masks come from AES-256, and timing can depend on values. | The promise is about shares, and stands. `docs/architecture.md` now links to the source of the masks and to what workers see beside shares. |
| C3 | Documented routes "stay compatible", but 0.2.0 removed one and changed the consumer's poll. | Code. `POST /v1/certificates/{serial}/revoke` is back, and so is `POST /v1/copies` for operators, which [a later fix](chunk_listing_unaudited.md) had closed. The poll keeps its route. Its body was never documented, and only a client of the coordinators' version sends it. |
| C7 | Two copies "however many coordinators there are", but one with SQLite. | Document. One coordinator has one disk, and promise 1 starts at three. |
| C9 | Exclusion "at once", but the audit allows 1 s, and none of it during a fault. | Document. The shard that finds the piece drops the worker in the same step, and a watch of the store tells the others, with no timer. The second is the tolerance of the check. A paused or cut-off coordinator can learn nothing. |
| C12 | "Two coordinators must remain", but a host of etcd needs three others. | Document. Both rules hold, and `docs/api.md` gave only one. |
| C14 | The audit "checks 1 to 4", but not the failure with too few workers. | Document. `test_job_fails_at_its_deadline_with_too_few_honest_workers` checks that on a real cluster. |
| C15 | A worker may use no route of the API port, but joins and renews there. | Document. Those two routes are outside the client API. `test_each_role_opens_exactly_its_api_routes` checks both statements. |
| K28 | One exclusion took 1.04 s, and 1.6 s on the last shard, at a load average above 300. | Unchanged, with the audit's limit. The path was read again: one commit, one watch event and one message to each shard, with nothing to remove. A late shard still checks every piece. |
| K29 | Three single failures without logs. | **Unexplained.** None was reproduced: 31 kills and restarts under jobs, on a busy machine, logged no traceback. A coordinator that served before its member voted has a fix, and the job of 193 GB ran under a scheduler that is gone. |

**Tests of C3.** `test_revocation_route_of_version_0_1_is_served` in `tests/api/test_operations.py`, and
`test_operator_lists_chunk_files_only_with_an_audit_event` in `tests/deploy/test_fleet_changes.py`.
