# `retire` waited silently for an evacuation to full disks

**Found by** a tester, a model, at 81bf8f5.

**Symptom.** A coordinator had chunks of an abandoned upload, and both peers' disks were full. `retire` printed nothing for 90 s, and `--cancel` was refused as final. It finished once the upload was aborted.

**Cause.** The evacuation retries without a limit, and `_wait_until_erased` reset its timeout without a message.

**Fix.** After 5 s, `retire` prints what it waits for, and names `cluster status`, `cluster uploads` and `cluster abort-upload`. It still waits, because an erasure could lose the chunks of a running upload.

**Open.** `--cancel` is still refused, and the tester's script still fails, since it counts any wait of 90 s. The evacuation follows the request for the erasure, which is final.
A revocable request was not tried: a cancellation would race with the deletion of the coordinator's data and keys.

**Tests.** `test_retire_explains_a_long_evacuation_once`, and the expected failure `test_retirement_can_be_cancelled_while_its_evacuation_fails`, in `tests/deploy/test_retirement.py`.
