# r_table_empty_last_column_shifts

**Found by** the scores tester, a model. `write.table(na="")` with an empty last column was read one column off. A partly empty one was refused.

**Cause.** R's layout was recognized only if every row ended in a filled cell. Otherwise the extra cell counted as a final delimiter.

**Fix.** R's quotes with any filled last cell are read as R wrote them (see quoted_final_delimiter_shifts). Other rows that may start with row names are refused,
and the new option `row_names` decides. Some files whose rows alone end in a delimiter, such as those with the IDs 1, 2, ..., have R's bytes and now
need it.

**Open:** an unquoted table with an ID's name first and row names other than 1, 2, ..., whose empty last column a model uses with no `fill_missing`.
It should fail for missing values, but has the bytes of a whole table with final delimiters. `test_incomplete_text_that_looks_whole_is_refused` shows it.

Both writers were run, and give `patient_id\tsbp\n8\t907\t\n2\t311\t\n`:

- `write.table(data.frame(patient_id=c(907, 311), sbp=NA, row.names=c(8, 2)), sep="\t", quote=FALSE, na="")`
- `numpy.savetxt(path, [[8, 907], [2, 311]], "%d\t%d\t", header="patient_id\tsbp", comments="")`

**Test.** tests/formats/test_text_shapes.py::test_r_table_with_missing_last_cells, and the next.
