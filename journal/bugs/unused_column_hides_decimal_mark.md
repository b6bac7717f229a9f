# unused_column_hides_decimal_mark

**Found by** the scores tester, a model. `150.811` was a decimal if the file's decimal commas were in an unused column.

**Cause.** The number format was detected from the used columns alone, and in each part alone.

**Fix.** A decimal comma in an unused or ignored column, or in another part, makes the dot ambiguous. It does not decide the format, because such a
column may hold a list like `1,5`. A column with both `987` and `1.234`, and no other dots, is ambiguous too.

**Test.** tests/formats/test_text_shapes.py::test_decimal_commas_of_an_unread_column_make_a_dot_ambiguous, and one in test_partitions.py.
