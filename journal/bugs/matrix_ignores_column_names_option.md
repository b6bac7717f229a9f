# `column_names` was ignored for a `Matrix`

**Found by** the client tester, a model.

**Symptom.** `multiply` of an uploaded array with `column_names` in `features_options` matched named weights by position.

**Cause.** Only four options were refused for a `Matrix`, and a batch checked those only with an intercept or missing weights. Reader
options were dropped.

**Fix.** `column_names` and `row_ids` are refused for a `Matrix` that lacks such labels. One that has them keeps its own, as a table does. A
batch always checks, and also refuses `fractional_bits` that would give its integer outputs another unit.

A batch may mix sources, so it still accepts options that leave a `Matrix`'s scores right: `fill_missing`, `value_bits`, and those for
parsing.

**Test.** `tests/client/test_stored_input_options.py`.
