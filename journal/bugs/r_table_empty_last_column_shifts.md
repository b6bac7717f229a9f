# r_table_empty_last_column_shifts

**Found by** the scores tester, a model. `write.table(na="")` with an empty last column was read one column off. A partly empty one was refused.

**Cause.** R's layout was recognized only if every row ended in a filled cell. Otherwise the extra cell counted as a final delimiter.

**Fix.** R's quotes with row numbers, or with any filled last cell, are read as R wrote them. Other rows that may start with row names are refused,
and the new option `row_names` decides. Some files whose rows alone end in a delimiter, such as those with the IDs 1, 2, ..., have R's bytes and now
need it. An unquoted table whose row names are not increasing numbers, with an ID's name first is still taken for one with final delimiters.

**Test.** tests/formats/test_text_shapes.py::test_r_table_with_missing_last_cells, and the next.
