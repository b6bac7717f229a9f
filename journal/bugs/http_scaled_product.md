# `result.npy` served a scaled job's integers

**Found by** the API tester, a model.

**Symptom.** The job of a killed `multiply --as-float` could be downloaded over HTTP. Its integers, each with its own scale, looked like
scores.

**Cause.** Only the Python client tested `is_scaled`.

**Fix.** The route answers 400 for a scaled job, and so also for a batch's. The client reads such jobs through their manifests, which come
with the scales.

**Test.** `test_scaled_product_is_not_served_as_npy` in `tests/api/test_product_guards.py`.
