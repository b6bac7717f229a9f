# A stalled `.npy` upload kept its slot

**Found by** the API tester, a model.

**Symptom.** Four uploads that stalled after the array's last byte blocked all `.npy` transfers of their coordinator.

**Cause.** The read that looks for the end of the body had no timeout.

**Fix.** Every read of the body goes through one function with the idle timeout, and a stall gets status 408. A JSON body has no timeout
either, but holds no slot and at most 8 MiB.

**Test.** `test_stalled_upload_ends_and_can_be_retried` in `tests/api/test_npy_retries.py`.
