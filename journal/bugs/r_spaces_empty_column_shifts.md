# r_spaces_empty_column_shifts

**Found by** the tester of the format fixes, a model. `write.table(na="")` with spaces and an empty inner cell in each row was read one column off,
also in the release.

**Cause.** The parser merges consecutive spaces, so the row names were not seen.

**Fix.** Rows with one space more than the header are refused if the file has R's quotes, or row numbers out of alignment with the header. That covers
two empty last columns as well. Padded text has the same runs of spaces, so `row_names=False` reads it.

**Open:** an unquoted table with other row names has the bytes of padded text. `test_incomplete_text_that_looks_whole_is_refused` shows it.

Both writers were run, and give the same bytes:

- `write.table(data.frame(patient_id=c(907, 311), age=NA, ldl=3:4, row.names=c(8, 2)), quote=FALSE, na="")`
- `numpy.savetxt(path, [[8, 907, 3], [2, 311, 4]], "%d %3d %2d", header="patient_id age ldl", comments="")`

**Test.** tests/formats/test_text_shapes.py::test_spaces_around_an_empty_cell_of_r_are_not_merged, and the next.
