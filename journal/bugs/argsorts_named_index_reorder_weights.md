# argsorts_named_index_reorder_weights

**Found by** a tester, a model, at 8e9fecd.

**Symptom.** Two `.npz` files in one feature order hold different argsorts, both named `index` or `feature_index`. The weights are reordered. 0.2.0 and 0.3.1 were right.

**Cause.** `_may_fit_by_chance` trusts two permutations of one name. Labels have the same bytes.

**Fix.** Two different permutations whose names end in `index`, and which no file attaches to the axis, are refused as two orders. Outputs of 0.3.2 are computed again.
That missed [other names](argsorts_named_sort_key_reorder_weights.md), whose fix replaced it.

**Open.** 0.2.0 scored such argsorts correctly by position, and now they are refused, also beside a frame with default column names.

**Test.** `test_two_argsorts_of_one_name_are_refused`, and an expected failure, in `tests/client/test_coordinate_matching.py`.
