# pandas_spaces_empty_column_shifts

**Found by** the files tester, a model. `to_csv(sep=' ')` with an unnamed index and an empty column was read one column off.

**Cause.** The parser drops the header's leading space and merges the rows' two, and the check of r_spaces_empty_column_shifts skipped indented lines.

**Fix.** A header with one leading space is refused above rows with as many spaces and an empty cell, unless their cells end where the names do, as
padded ones do.

**Test.** tests/formats/test_text_shapes.py::test_spaces_around_an_empty_cell_of_pandas_are_not_merged.
