# netcdf4_group_attribute_labels_dropped

**Found by** a tester, a model, at 341b95e. [A fix](netcdf4_subgroup_takes_root_attribute.md) caused it.

**Symptom.** An open variable was matched by position if it had a `long_name` for each column, or the root held a covariance matrix.

**Cause.** An ambiguous `feature_names` was ignored.

**Fix.** It is refused.

**Test.** `test_outer_attribute_that_may_name_other_columns_is_refused` in `tests/formats/test_netcdf4_attribute_labels.py`.
