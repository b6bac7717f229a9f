# An exported regressor with numeric feature names was refused

**Found by** the tester of scores, a model.

**Symptom.** "'intercept' is not a plain number", for a CSV that 0.3.3 scored.

**Cause.** The export's index was renamed to `feature (not logistic)`, and four places knew only `feature`.

**Fix.** They share `is_feature_id_name`, which accepts that mark.

**Tests.** `test_exported_mark_keeps_numeric_feature_names` in `tests/client/test_absent_names.py`.
