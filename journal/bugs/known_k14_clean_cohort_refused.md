# A clean cohort was refused because of another

**Found by** the review of the tolerance, which recorded it as open. The scores tester, a model, reproduced it.

**Symptom.** With one model of `x` and one of `y`, a cohort whose `x` was 1e12 times too large had a product of the clean cohort refused.

**Cause.** All cohorts share one scale for each feature, and no model showed which cohort was right. No common scale serves both: they
differ by 40 bits, and a product has 64.

**Fix.** The client [recomputes](known_k12_spread_of_delivered_scores.md) each score that the product cannot prove, and checks it against
the workers' score. The scales now decide only the cost, and a cohort with an outlier gets its right scores too.

With a numeric tolerance or fewer than 24 bits, a lack of precision is still refused, or else a user who saves a prime would move the whole
product to the client unawares. The exception is a cohort whose spreads differ from the shared ones over 64-fold.

Weights for each cohort were set aside, because they end the reuse of shares, and doing that only when needed shows workers the dispute.

**Test.** `test_cohorts_are_delivered_if_no_model_shows_which_is_clean` and
`test_clean_cohort_is_delivered_beside_a_wrong_unit_whatever_the_options` in `tests/client/test_recomputation.py`.
