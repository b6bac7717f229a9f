# filtered_coefficients_shift_by_one

**Found by** the second files tester, a model. After an ID column, `s[s != 0]` met pandas' default column labels, but `s` met the positions.
A regression of default_names_shift_after_id_column.

**Cause.** The index has two readings, and each version silently chose one.

**Fix.** It is refused if both fit and differ. A named index holds labels.

**Test.** tests/client/test_matching.py::test_filtered_coefficients_that_may_be_positions_are_refused.
