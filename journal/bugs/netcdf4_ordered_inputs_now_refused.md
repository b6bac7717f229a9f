# netcdf4_ordered_inputs_now_refused

**Found by** a tester, a model, at c209362. [A fix](netcdf4_group_attribute_labels_dropped.md) caused it. **Open.**

**Symptom.** With a global `feature_names`, an open variable is refused if it has a `long_name` for each column, or lies below a group with weights, even with `match_by_position`. So is a square upload whose coordinate has another order.

**Cause.** The reader refuses an ambiguous attribute before the other side is known.

**Fix.** None. Ignoring the attribute gave wrong scores, and so did using it.

**Test.** `test_global_attribute_labels_a_variable_with_long_names` in `tests/formats/test_netcdf4_attribute_labels.py`. It is a strict xfail.
