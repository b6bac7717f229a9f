# An exclusion that was written back had no audit event

**Found by** reading the code, by a model.

**Symptom.** After an image restore a worker was excluded, and the audit trail did not say so.

**Cause.** The original event was lost with the store, and `store_exclusions` wrote none.

**Fix.** Exclusions from a worker or from `access-state.json` get an event with the coordinator as actor, and so do that file's reinstatements.
A backup holds the original events, so its restore adds none.

**Test.** `test_restarted_workers_return_an_exclusion` in `tests/deploy/test_image_restore.py`.
