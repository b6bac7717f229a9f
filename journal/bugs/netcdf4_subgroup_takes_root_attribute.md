# netcdf4_subgroup_takes_root_attribute

**Found by** a tester, a model, at ea5d24b. [A fix](netcdf4_variable_ignores_attribute_labels.md) caused it.

**Symptom.** An open variable in a subgroup took the root's `feature_names`, which belonged to another matrix, and all scores were wrong.

**Cause.** The search passed through all outer groups.

**Fix.** The variable is refused if the search passes other labels of that length, or reaches an outer group with a matrix of that length. Ignoring the attribute [gave wrong scores](netcdf4_group_attribute_labels_dropped.md).

**Test.** `test_outer_attribute_that_may_name_other_columns_is_refused` in `tests/formats/test_netcdf4_attribute_labels.py`.
