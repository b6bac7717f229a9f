# netcdf4_subgroup_takes_root_attribute

**Found by** a tester, a model, at ea5d24b. [A fix](netcdf4_variable_ignores_attribute_labels.md) caused it.

**Symptom.** An open variable in a subgroup took the root's `feature_names`, which belonged to another matrix, and all scores were wrong.

**Cause.** The search passed through all outer groups.

**Fix.** It stops at other labels of that length, and before an outer group with a matrix of that length. Such a variable has no labels, as in 0.3.2.

**Test.** `test_outer_attribute_of_other_columns_is_ignored` in `tests/formats/test_netcdf4_attribute_labels.py`.
