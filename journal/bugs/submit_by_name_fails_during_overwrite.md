# submit_by_name_fails_during_overwrite

**Found by** a tester, a model, at 8e9fecd.

**Symptom.** While a name was overwritten repeatedly, 22 of 354 submissions by that name raised `NotFoundError`.

**Cause.** `submit_grid` resolved each name once, and sent the ID.

**Fix.** After that error it resolves the names again, and repeats the submission if an ID has changed.

**Test.** `tests/cluster/test_submission_refusals.py`.
