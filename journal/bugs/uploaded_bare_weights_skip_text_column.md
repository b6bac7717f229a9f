# Beside uploaded bare weights, a text column shifted the positions

**Found by** the tester of scores, a model.

**Symptom.** `sex` was left out as text, so the record number got the weight of age.

**Cause.** `UsedColumns` skipped every `Matrix`, and so never saw that a model is matched by position.

**Fix.** A `Matrix` without row IDs uses every column. One with row IDs is still not read, which would need the cluster to compute
an input's key: its match refuses a listed column that was left out.

**Same mistake.** `ignore_columns`, and a `row_count` that differs, were ignored for a `Matrix`. They are now refused.

**Tests.** `test_stored_bare_weights_use_every_column` in `tests/client/test_absent_names.py`;
`test_stored_matrix_refuses_an_option_that_would_change_its_outcome` in `tests/client/test_absent_names.py`.
