# An overwrite during the alignment stalled a submission by name

**Found by** a tester, a model, on 0.4.0.

**Symptom.** Another client replaced the weights while `submit` reordered them. After 31 s it reported "no intact copy".

**Cause.** The reads of values and labels retried the deleted chunks, and never asked whether the matrix still exists.

**Fix.** Each retry reads the manifest. Its `NotFoundError` makes `submit` resolve the names again.

**Open.** The tester also saw the loser of a race for one reordered copy get "already exists", if the weights were deleted meanwhile. That is unchanged, and has no test.

**Test.** `test_submission_by_name_follows_an_overwrite_during_the_alignment` in `tests/client/test_limits_and_races.py`.
