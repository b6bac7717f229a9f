# A long table's `Total` rows became a patient

**Found by** the client tester, a model.

**Symptom.** `Total` took the first rank of `top_k`.

**Cause.** Only the reader of wide text had the check.

**Fix.** A long table refuses those IDs in any row and any format, unless `raw_values` is set.

**Tests.** `test_total_rows_are_refused` in `tests/formats/test_long_tables.py`.
