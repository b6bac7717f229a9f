# R's and brms's intercepts counted as absent features

**Found by** the tester of scores, a model, by reading.

**Symptom.** With `missing_features`, the rows `X.Intercept.` and `b_Intercept` were dropped.

**Cause.** The pattern of intercepts allowed no prefix.

**Fix.** It allows those of `make.names` and brms. Any name that contains the word was rejected: `mean_linear_intercept` is a
feature, and no option would accept its absence.

**Same mistake.** A row that differs from the given `intercept` only in its spelling was dropped too.

**Tests.** `test_intercept_of_r_or_brms_is_not_absent` in `tests/client/test_absent_names.py`;
`test_other_spelling_of_the_given_intercept_is_not_absent` in `tests/client/test_absent_names.py`.
