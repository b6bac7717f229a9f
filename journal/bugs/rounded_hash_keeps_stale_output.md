# rounded_hash_keeps_stale_output

**Found by** the batch tester, a model.

**How it showed.** In-memory weights changed from 0.5 to 0.53 at 4 fractional bits. The old output stayed complete, with an `error_bound` of 0.

**Cause.** The key hashed the rounded integers. The bound and the verdict also depend on what rounding removes.

**Fix.** If rounding changes any value, a second pass hashes the unrounded ones. That holds for both sides, for adopted jobs and for shared uploads. Such outputs of build 6515fbe are computed again once.

**Test.** `tests/cli/test_batch_versions.py`: `test_change_that_rounding_removes_is_a_new_version`.
