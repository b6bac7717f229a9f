# lead_one_column_csv

**Found by** a tester, a model, as a lead. One column lost its last missing rows, and the header `Na` became a filled patient.

**Cause.** Blank lines at the end were always skipped, and `Na` matched the missing values.

**Fix.** With `fill_missing`, those lines need `skip_empty_rows`. Without it they are still skipped, since editors add them. `Na` is a name, and a
lone `NA` needs `header`.

**Test.** tests/formats/test_text_shapes.py::test_blank_lines_that_end_one_column_are_not_dropped_from_a_fill and test_first_line_is_classified.
