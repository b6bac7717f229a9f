# A frame's unlisted column of dates, or of text after a null, was refused

**Found by** the client tester, a model.

**Symptom.** "missing value", although the same frame in Parquet was scored.

**Cause.** An object column held labels only if its first cell was text.

**Fix.** It holds labels unless its first cell that is not null is a number.

**Same mistake.** A first column of dates or UUIDs now holds the row IDs, as in Parquet.

**Tests.** `test_unlisted_object_column_is_left_out_as_in_parquet` in `tests/formats/test_unused_columns.py`.
