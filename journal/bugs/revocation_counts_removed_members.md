# The check of a revocation counted removed members as voters

**Found by** the tester of the operator's tools, a model.

**Symptom.** With two of five hosts draining, the second revocation ended the quorum without `--force`.

**Cause.** A draining host runs, but its member is removed first.

**Fix.** The quorum must remain both with and without the retiring hosts.

**Test.** `test_conflicts_of_a_revocation` in `tests/deploy/test_coordinator_revocation.py`.
