# argsorts_named_index_reorder_weights

**Found by** a tester, a model, at 8e9fecd. **Open.**

**Symptom.** Two `.npz` files in one feature order hold different argsorts, both named `index` or `feature_index`. The weights are reordered. 0.2.0 and 0.3.1 were right.

**Cause.** `_may_fit_by_chance` trusts two permutations of one name. Labels have the same bytes.

**Fix.** No fix was completed.

**Test.** An expected failure in `tests/client/test_coordinate_matching.py`.
