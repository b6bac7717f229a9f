# multifile_dataset_exhausts_descriptors

**Found by** the third files tester, a model. `open_mfdataset` of many files ran out of descriptors. A regression of
lazy_netcdf4_dataset_is_slow.

**Cause.** Each file stayed open until all were checked.

**Fix.** Only the latest stays open.

**Test.** tests/formats/test_container_storage.py::test_netcdf4_groups_are_checked_one_file_at_a_time, which runs only where netCDF4 is
installed.
