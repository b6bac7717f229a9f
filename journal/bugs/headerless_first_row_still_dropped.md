# headerless_first_row_still_dropped

**Found by** the files tester, a model. The first patient became a header if every cell but a null was quoted, or if ignored text columns had gaps.

**Cause.** A row that ended without a quote counted as R's, and a gap made a column of text count as numbers.

**Fix.** A quoted line with numbers is R's header only above a number without quotes. If the first line has a number, missing cells do not count
against a column of text.

**Test.** tests/formats/test_text_shapes.py::test_later_missing_cell_does_not_make_the_first_row_a_header.
