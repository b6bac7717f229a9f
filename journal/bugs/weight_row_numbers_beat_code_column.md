# weight_row_numbers_beat_code_column

**Found by** the files tester, a model. The features `1,2,3` met R's row numbers of the weights, and the column `concept` became a model.

**Cause.** A match by name skipped the check for a column that looks like IDs.

**Fix.** Row numbers do not skip it, in the client or the server.

**Test.** tests/client/test_matching.py::test_row_numbers_do_not_replace_a_column_of_codes.
