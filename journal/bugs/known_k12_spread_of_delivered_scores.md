# The tolerance used the spread of the rounded scores

**Found by** the review of the tolerance, which recorded it as open. The scores tester, a model, reproduced it.

**Symptom.** With weights 1 and -1.0000000001, twenty scores of -1e-10 were delivered as 0. Five scores of 1 gave a spread of 1, where the
true one is 1e-10.

**Cause.** The spread is a median of nonzero deviations. One that rounds to 0 left the median, although it may be tiny and would then lower
it. The coordinator's check had the same hole.

**Fix.** `bound_spreads` takes each score as an interval, and counts a deviation that may be 0 as tiny. That gives a lower bound, which
client and coordinator share.

If most scores are equal, that bound is 0, and a score near 0 cannot be proven from the product. Refusing it would refuse ordinary models of
codes. So the client reads the features again, and takes the spread from the unrounded rows of the sample. It recomputes each score that is
still unproven, in float64 or in fractions. This replaces the check of zero products. The first version recomputed the scores before the
spread. That read a large cohort once for each model of a pack, where all can share one sample.

The coordinator has no unrounded inputs, so it refuses. It multiplies the features that are constant in its sample as a row of their own, or
else an intercept would leave no spread.

The spread is now needed before the first score, so the integers of a scaled product wait in a temporary file. Recomputing scores costs one
more read of the cohort for each model that needs it, unless the cohort fits a cache of 256 MiB.

**Test.** `tests/client/test_recomputation.py`, and the cancelling batches of `tests/client/test_scoring_properties.py`.
