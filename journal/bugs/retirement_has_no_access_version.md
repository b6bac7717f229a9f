# A retirement's revocation had no access version

**Found by** the tester of the operator's tools, a model, in 0.4.0.

**Symptom.** Images from before a retirement were restored. No rollback was reported, and the revoked coordinator served data.

**Cause.** The erased coordinator stored its revocations with a plain transaction.

**Fix.** It uses `commit_access_change`.

**Same mistake.** `worker forget` ended an exclusion without a version, and [the data path](stale_retry_restores_data_path.md) had none.

**Test.** `test_rollback_over_a_retirement_is_detected` in `tests/deploy/test_access_changes.py`.
