# packed_netcdf4_minimum_refused

**Found by** the clients tester, a model. A netCDF 4 variable that is packed down to -32767, without `_FillValue`, is refused. 6515fbe scored it through xarray.

**Cause.** -32767 is the fill value that the file declares to HDF5, and netCDF4 itself masks it.

**Open.** No fix is possible: a file whose last cell is -32767 and one whose last cell was never written have the same bytes. The error now also advises `load()`.

**Test.** tests/formats/test_netcdf4_variables.py::test_packed_minimum_that_equals_the_default_fill_value_is_read, an expected failure.
