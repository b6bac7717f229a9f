# lazy_netcdf4_dataset_is_slow

**Found by** the second files tester, a model. A lazy Dataset of 1,000 variables took 14.8 s, against 2.3 s in 0.2.0 and 1.4 s in 0.3.0. A
regression of lazy_data_array_skips_storage_checks.

**Cause.** h5py opened and closed the file for each variable.

**Fix.** It opens it once: 3.4 s, against 0.7 s after `load()`. The rest is the cost of checking each variable, so the tester's script,
which allows a factor of 3, still exits with 1.

**Test.** tests/formats/test_container_storage.py::test_netcdf4_file_is_opened_once_for_all_variables, which runs only where netCDF4 is
installed.
