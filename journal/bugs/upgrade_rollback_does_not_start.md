# After the documented rollback of an upgrade, 0.3.3 did not start

**Found by** the tester of the operator's tools, a model, in 0.4.0. **Open.**

**Symptom.** 0.3.3 refused `credential/access-state.json`, for an unknown field of a revocation.

**Cause.** 0.4.0 rewrites that file, and the manual's copies for a rollback did not include it.

**So far.** The manual's step names `credential/`. That does not help a copy that lacks it. A field that this release first added to a revocation was removed again, so that 0.4.0 can still decode one. No rollback to 0.4.0 has been run.

**Test.** The expected failure `test_release_0_3_3_reads_the_saved_revocations` in `tests/deploy/test_access_changes.py`.
