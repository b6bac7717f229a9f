# After a rollback, no command repeated an offline worker's exclusion or revocation

**Found by** the tester of the operator's tools, a model, in 0.4.0.

**Symptom.** Both commands refused the unknown name, and the worker was admitted after `confirm-access`.

**Cause.** An exclusion needed a record of the worker, and a revocation its serial. The rollback had lost both.

**Fix.** A worker's certificate carries its time of issue, and a revocation by name [refuses all earlier keys](../worker-names.md). Unknown names are accepted during a suspension, and for 30 days after a confirmation.
Otherwise they are still refused, as typing errors.

**Same mistake.** If the image knew an earlier key of the name, the command succeeded and revoked only that one. A restored registry missed a later enrolled key (K33).

**Later.** A tester of the fix, a model, showed that a key from 0.4.0, which has no time of issue, survived while the command reported success (`lost_revocation_spares_old_key`). The command's revocation now covers such keys.

**Tests.** `test_lost_exclusion_and_revocation_are_repeated_by_name` and `test_restored_registry_revokes_a_later_enrolled_key_that_never_connected` in `tests/deploy/test_worker_names.py`.
