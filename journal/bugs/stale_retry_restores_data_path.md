# A delayed attempt of `set_policy` reverted the data path

**Found by** the history tester, a model, in 0.4.0. Another model then showed `empty_store_forgets_data_path`: a lost store returned T, and set the path to `auto`.

**Symptom.** After a confirmed `direct`, the path was `peers` again.

**Cause.** The path was stored by a second transaction, without the request's fence, and was no part of the access state.

**Fix.** Every route that changes access commits through `Call.commit_access_change`: one transaction with the fence, the caller's revocation and a version. The path is in the coordinators' files and the workers' replicas.

**Cost.** A rollback over a change of the path now suspends the cluster, like any other lost change.

**Tests.** `test_delayed_attempt_does_not_revert_the_data_path` and `test_data_path_outlasts_an_old_data_disk_and_its_loss_is_detected` in `tests/deploy/test_access_changes.py`.
