# `recover` failed on a full disk

**Found by** the tester of the operator's tools, a model.

**Symptom.** The command exited with "No space left on device".

**Cause.** It wrote its request while `etcd/reserve` still held the space for a start.

**Fix.** It first [frees part of the reserve](recover_frees_reserve_early.md).

**Test.** `test_recovery_request_frees_only_the_space_that_it_needs` in `tests/metadata/test_etcd_operations.py`.
