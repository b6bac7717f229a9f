# moved_output_fails_hash

**Found by** a tester, a model, at 1fdb7a5.

**Symptom.** A rerun failed with `No such file or directory` in 3 of 18 runs while a loader moved earlier outputs away. The next rerun succeeded.

**Cause.** The file goes between the read of its status and its hash.

**Fix.** None was tried.

**Fixed** by the [explicit identity of runs](../run-identity.md). An output that vanishes before its hash counts as missing.

**Test.** `tests/cli/test_batch_arbitration.py`: `test_output_that_is_moved_before_its_hash_is_recomputed`.
