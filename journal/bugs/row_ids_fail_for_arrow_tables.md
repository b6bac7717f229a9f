# `row_ids` failed for Parquet, Arrow and Polars

**Found by** the client tester, a model.

**Symptom.** "Index must either be string or integer".

**Cause.** The reader took the option's IDs for a sign that it has an ID column.

**Fix.** It reads IDs only from a column that it has selected.

**Tests.** `test_row_ids_label_any_table_without_ids` in `tests/formats/test_row_ids.py`.
