# A restore lost an exclusion

**Found by** the operator tester, a model.

**Symptom.** A worker that the backup held as reinstated and excluded again was active after the restore and a restart.

**Cause.** The restore stored reinstatements without applying them. The coordinator's ended exclusion stayed, kept out the
later one, and was ended at the next start.

**Fix.** A restore and a start share one merge, with reinstatements first. The client sends them first too, since a restore
spans requests. That also frees a reinstated worker without a restart.

**Test.** `test_restore_applies_reinstatements_before_exclusions` in `tests/deploy/test_access_merges.py`.
