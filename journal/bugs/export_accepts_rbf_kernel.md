# export_weights accepted RBF kernels

**Found by** the scores tester, a model.

**Symptom.** `make_pipeline(StandardScaler(), SVC())` on features far from 0 was exported as a constant, so every patient got one score. An
ensemble of Ridge and SVR lost its kernel part.

**Cause.** The check probed the function near 0 and at huge values. A kernel is constant at all of them, and so is a tree beyond its
thresholds. No set of probes proves that a function is affine.

**Fix.** `affine_steps.py` walks the fitted steps of Pipelines, unions, searches and ensembles. Each must be a scikit-learn class that is
listed as affine, with the settings that make it so. A subclass counts only if it overrides nothing but `fit`. The probes remain as a check.
This covers every estimator that the report names.

The cost is that a step that happens to be affine is refused if it is user code or from another library, such as `FunctionTransformer(lambda
x: 2 * x)`. It cannot be told from one that replaces a code.

**Test.** `test_nonlinear_step_that_no_probe_reaches_is_refused` in `tests/client/test_export.py`.
