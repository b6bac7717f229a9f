# A weight table without rows gave every patient the score 0

**Found by** the client tester, a model.

**Symptom.** With `missing_weights`, an export that matched nothing was scored.

**Cause.** The exemption for a model with only an intercept tested the rows after the intercept's removal.

**Fix.** The alignment refuses weights that have no row at all.

**Tests.** `test_model_without_rows_is_refused` in `tests/client/test_absent_names.py`.
