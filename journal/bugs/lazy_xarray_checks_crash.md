# lazy_xarray_checks_crash

**Found by** the second files tester, a model. Text attributes, and netCDF4's `mode="a"`, gave raw errors. A regression of
lazy_data_array_skips_storage_checks.

**Cause.** Attributes were assumed to be numbers, and h5py could not lock a file that netCDF4 had locked.

**Fix.** See text_missing_value_of_integers_ignored. A locked file is flushed, and opened without a lock.

**Test.** tests/formats/test_container_storage.py::test_writable_netcdf4_data_array_is_checked, which runs only where netCDF4 is installed.
