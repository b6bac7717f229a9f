# Two ordinary affine Pipelines could not be scored

**Found by** the scores tester, a model.

**Symptom.** A Pipeline that starts with `"passthrough"` was called unfitted. A `ColumnTransformer` that drops a text or ID column gave
weights that the cohort's reader refused.

**Cause.** The feature names came from the Pipeline, which asks its first step. A dropped column had a row of zeros, and the reader parses
every column that a model lists.

**Fix.** The names come from the first fitted step that has them. A named column that a `ColumnTransformer` drops, and that no other branch
uses, has no row. It may then hold text, IDs or missing values. The price is that such a model needs `missing_weights="zero"`, as in the
documented recipe.

Letting the reader skip every column whose weight is 0 was set aside: the columns that are read decide the public widths, so workers would
learn which weights are 0.

**Test.** `test_affine_steps_fold_into_the_weights` and `test_dropped_columns_may_hold_text` in `tests/client/test_export.py`.
