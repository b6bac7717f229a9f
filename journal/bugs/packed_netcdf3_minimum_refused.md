# packed_netcdf3_minimum_refused

**Found by** the third files tester, a model. A packed netCDF 3 variable without `_FillValue` was refused. A regression of
lazy_xarray_checks_skipped.

**Cause.** Its minimum, -32767, is netCDF's default fill value.

**Fix.** That default does not apply to packed variables that h5py does not open. Their unwritten cells are then values, as in 0.2.0.

**Test.** tests/formats/test_container_storage.py::test_minimum_of_packed_netcdf3_is_a_value, which runs only where netCDF4 is installed.
