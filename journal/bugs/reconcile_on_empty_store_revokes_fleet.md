# A truncated list revoked the fleet during a restore

**Found by** the tester of the operator's tools, a model.

**Symptom.** `reconcile` ran as the coordinators started on empty disks, and revoked four of five running workers.

**Cause.** Its wait for reconnections and its refusal both counted only the workers that the store had seen.

**Fix.** It waits for any unlisted worker that is not connected. If the store has seen none, it refuses to revoke several without `--allow-connected`.

**Test.** `test_truncated_list_revokes_no_worker_that_an_empty_store_has_yet_to_see` in `tests/deploy/test_coordinator_starts.py`.
