# quoted_final_delimiter_shifts

**Found by** the tester of the format fixes, a model. Quoted rows with the IDs 1, 2, ... and a final delimiter were read one column off. A regression
of r_table_empty_last_column_shifts.

**Cause.** Quotes and row numbers were taken as proof of R's layout.

**Fix.** Without a filled last cell, the file is refused until `row_names` decides. Quoted numbers do not decide it, because R quotes them in a column
of text, and other writers leave them bare. The cost: R's table with an empty last column needs the option too.

**Test.** tests/formats/test_text_shapes.py::test_quoted_ids_before_a_final_delimiter_are_not_row_names.
