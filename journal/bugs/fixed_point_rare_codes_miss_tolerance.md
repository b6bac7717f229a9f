# A fixed-point score outside the sample missed the tolerance

**Found by** the scores tester, a model.

**Symptom.** With 14 fractional bits, a patient with two rare codes of weights 0.8127 and -0.8121 was 1.7% off.

**Cause.** For a model with no spread, the coordinator passed the rows outside its sample if each weight was precise. But precise terms can
cancel.

**Fix.** That rule now needs a single term. Otherwise the coordinator computes the score and the bound of every row, for those columns only.
The models of one submission share that read of the cohort.

Refusing all such models would have been simpler, but it refuses ordinary lasso models whose scores are right. The read costs time at
submission, so the client waits longer before it tries another coordinator. Beyond 2^38 multiply-adds or 2^24 weights, the pair is refused.

**Test.** `test_fixed_point_rows_outside_the_sample_are_checked_if_there_is_no_spread` in `tests/client/test_recomputation.py`.
