# stalled_restore_drops_renewals

**Found by** a tester, a model, at ad38b17. [A fix](restore_finishes_with_single_copies.md) caused it.

**Symptom.** After a restore that reported missing copies, a renewed worker exited at its old expiry.

**Cause.** That error made the command skip the renewals and the saved policy, although the cluster had resumed.

**Fix.** The command takes both steps before it reports the error.

**Test.** `test_restore_reports_a_stalled_repair_and_resumes_the_cluster` in `tests/deploy/test_restore_copies.py`.
