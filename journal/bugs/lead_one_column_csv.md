# lead_one_column_csv

**Found by** a tester, a model, as a lead. One column lost its last missing rows, and the header `Na` became a filled patient.

**Cause.** Blank lines at the end were always skipped, and `Na` matched the missing values.

**Fix.** With `fill_missing`, those lines need `skip_empty_rows`. Without it they are still skipped, since editors add them. `Na` is a name, and a
lone `NA` needs `header`.

**Open:** without `fill_missing`. R's `write.table(data.frame(age=c(54, NA)), na="", quote=FALSE, row.names=FALSE)` wrote `age\n54\n\n`, and
`print(DataFrame({"age": [54]}).to_csv(index=False))` gives the same bytes. No score is wrong: the last patients, who have no value, get none.

**Test.** tests/formats/test_text_shapes.py::test_blank_lines_that_end_one_column_are_not_dropped_from_a_fill and test_first_line_is_classified.
