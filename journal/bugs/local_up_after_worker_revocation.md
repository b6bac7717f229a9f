# `cluster up` failed after a local worker was revoked

**Found by** the operator tester, a model.

**Symptom.** Every start ended with "worker-0 exited with code 1".

**Cause.** The revoked worker was started, and its exit counted as a failure.

**Fix.** A node is neither started nor awaited if the registry or a coordinator's file has its revocation. That covers
`reconcile`, and revocations through the client.

**Test.** `test_cluster_opens_without_its_revoked_workers` in `tests/deploy/test_local_reopening.py`.
