# r_spaces_empty_column_shifts

**Found by** the tester of the format fixes, a model. `write.table(na="")` with spaces and an empty inner cell in each row was read one column off,
also in the release.

**Cause.** The parser merges consecutive spaces, so the row names were not seen.

**Fix.** Rows with one space more than the header are refused if the file has R's quotes, or row numbers out of alignment with the header. That covers
two empty last columns as well. Padded text has the same runs of spaces, so `row_names=False` reads it.

**Open:** an unquoted table with other row names has the bytes of padded text. `test_incomplete_text_that_looks_whole_is_refused` shows it.

**Test.** tests/formats/test_text_shapes.py::test_spaces_around_an_empty_cell_of_r_are_not_merged, and the next.
