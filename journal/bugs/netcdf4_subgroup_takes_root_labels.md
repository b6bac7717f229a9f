# netcdf4_subgroup_takes_root_labels

**Found by** the clients tester, a model. An open netCDF4 variable in a group with its own dimensions got the root's labels.

**Cause.** Dimensions were compared by name in every ancestor.

**Fix.** The search ends at the group that defines the dimension.

**Test.** tests/formats/test_netcdf4_variables.py::test_group_with_its_own_dimensions_inherits_no_labels.
