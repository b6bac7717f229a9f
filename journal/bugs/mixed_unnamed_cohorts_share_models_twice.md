# mixed_unnamed_cohorts_share_models_twice

**Found by** a tester, a model, at 78df4f1.

**Symptom.** A batch with an array, and text with row IDs and no header, uploaded and shared every model twice.

**Cause.** [A fix](id_column_skips_headerless_checks.md) gave such text a `Layout` of its own.

**Fix.** That of [first_row_values_change_sharings](first_row_values_change_sharings.md).

**Test.** `test_headerless_text_shares_its_models_with_arrays` in `tests/client/test_matching.py`.
