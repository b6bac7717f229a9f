# intercept_only_model_refused

**Found by** the tester of batches, a model.

**How it showed.** With `--missing-weights zero`, a model with only an intercept failed if two cohorts differed in their column order.

**Cause.** It shares no name with the features, so the check of orders took it for a positional match.

**Fix.** The check has the same exception as the alignment.

**Test.** `tests/cli/test_batch_versions.py`: `test_model_with_only_an_intercept_meets_any_column_order`.
