# netcdf4_variable_ignores_name_vector

**Found by** the clients tester, a model. An open netCDF4 variable ignored `feature_name(feature)`, so named weights met it by position.

**Cause.** Only the bare names in `coordinates` were read.

**Fix.** Paths count too, and so does any text along the dimension.

**Test.** tests/formats/test_netcdf4_variables.py::test_text_along_a_dimension_labels_it.
