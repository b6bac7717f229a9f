# space_before_empty_last_column

**Found by** the tester of the format fixes, a model. pandas' `sep=" "` with two columns, the last empty, was read as one column named `age ldl`.

**Cause.** Lines are stripped before the delimiter is chosen, so no space was left in the rows.

**Fix.** One column whose lines each end in as many spaces as its name has is refused until `delimiter` is set.

**Test.** tests/formats/test_text_shapes.py::test_empty_last_column_after_a_space_is_not_part_of_a_name.
