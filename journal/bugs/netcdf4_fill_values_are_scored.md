# netcdf4_fill_values_are_scored

**Found by** the clients tester, a model. Fill values were scored after `set_auto_mask(False)`, and from a masked Dask array.

**Cause.** The reader relied on the variable's mode, and NumPy's conversion of a Dask array drops its mask.

**Fix.** Each read sets the mode from `raw_values` and restores it. A packed variable has the dtype float64. A Dask slice is computed first.

**Test.** tests/formats/test_netcdf4_variables.py::test_packing_and_fill_value_apply_whatever_the_mode_of_the_variable, and the next.
