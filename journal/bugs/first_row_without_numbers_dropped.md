# first_row_without_numbers_dropped

**Found by** the second files tester, a model. `p0,south,NA` became a header if the ignored column had a later gap.

**Cause.** Gaps were allowed in a column of text only if the first row had a number.

**Fix.** A first cell with a digit, beside a missing value, allows them too.

**Test.** tests/formats/test_text_shapes.py::test_first_row_whose_only_value_is_missing_is_data.
