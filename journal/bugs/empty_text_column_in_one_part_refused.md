# empty_text_column_in_one_part_refused

**Found by** the second files tester, a model. CSV parts were refused if an unlisted column of text was empty in one.

**Cause.** Each part decided alone whether the column holds text.

**Fix.** If one part leaves out every unlisted column, the others leave out their empty unlisted ones. A column that is empty in all parts
is still a feature.

**Test.** tests/formats/test_partitions.py::test_unlisted_text_column_may_be_empty_in_some_parts.
