# container_row_ids_wrong_or_lost

**Found by** the files tester, a model. Scores had (a) site numbers, (b) `[b'p', b'3']` or (c) nothing as their IDs.

**Cause.** (a) The first dimension scale was taken. (b) A character array has two dimensions. (c) Only text in an auxiliary coordinate labelled rows.

**Fix.** (a) A scale with a person's name is taken, or else the first of distinct text or codes. A refusal would have hit files whose first scale is
right. (b) See character_array_names_ignored. (c) Files and a `DataArray` share one rule, which knows each coordinate's dimension.

**Test.** tests/formats/test_coordinates.py::test_scale_that_identifies_the_rows_is_chosen, and the two before it.
