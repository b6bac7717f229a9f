# export_refuses_in_place_scaler

**Found by** the batch tester and the files tester, both models. `StandardScaler(copy=False)`, and a scaler before a model whose intercept is near 0,
were refused as not affine.

**Cause.** The scaler overwrote the rows of the check. And the allowed error of a tiny row was below the rounding of the scaler's mean.

**Fix.** The estimator gets a copy, and each row is allowed at least the error of a row of ones.

**Test.** tests/client/test_export.py::test_scaler_before_a_model_without_an_intercept.
