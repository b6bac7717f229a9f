# default_names_shift_after_id_column

**Found by** the files tester, a model. In `read_csv(header=None)` with the IDs in column 0, the weights of the labels 1 and 2 met the columns 2 and
3.

**Cause.** The labels kept only a flag for default names, and made them again from 0.

**Fix.** They hold the names in `default_column_names` if those are not the positions, and the server's check uses them. Treating them as ordinary
names was simpler, but would refuse `Series(coefficients)`, which is still matched by position.

**Test.** tests/client/test_matching.py::test_default_names_are_kept_after_a_column_is_left_out.
