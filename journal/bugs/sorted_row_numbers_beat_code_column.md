# sorted_row_numbers_beat_code_column

**Found by** the second files tester, a model. weight_row_numbers_beat_code_column remained for weights that were sorted or filtered.

**Cause.** Only consecutive numbers counted as row numbers.

**Fix.** Beside a column with a name of codes, any unnamed numbers up to the count of features do. The server's check is unchanged: it refuses
these pairs for their different labels, unless the features have the same unsorted order.

**Test.** tests/client/test_matching.py::test_sorted_row_numbers_do_not_replace_a_column_of_codes.
