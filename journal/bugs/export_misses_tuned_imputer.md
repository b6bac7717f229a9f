# export_weights missed an imputer that a search chose

**Found by** the scores tester, a model.

**Symptom.** A grid search replaced a `"passthrough"` step by an imputer of -999. The export succeeded, and patients with that code were
scored with -999.

**Cause.** Imputers were recognized in `get_params()`, which describes the unfitted template.

**Fix.** The [walk over the fitted steps](export_accepts_rbf_kernel.md) follows `best_estimator_`. It also covers `RandomizedSearchCV`,
`FrozenEstimator` and `FunctionTransformer`.

**Test.** `test_nonlinear_step_that_no_probe_reaches_is_refused` in `tests/client/test_export.py`.
