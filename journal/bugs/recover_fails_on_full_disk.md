# `recover` failed on a full disk

**Found by** the tester of the operator's tools, a model.

**Symptom.** The command exited with "No space left on device".

**Cause.** It wrote its request while `etcd/reserve` still held the space for a start.

**Fix.** It deletes the reserve first.

**Test.** `test_recovery_request_frees_the_reserve` in `tests/metadata/test_etcd_operations.py`.
