# netcdf4_group_skips_storage_check

**Found by** the third files tester, a model. Unwritten chunks in a netCDF4 subgroup were scored.

**Cause.** Only the root group reports the file's format.

**Fix.** The root is asked.

**Test.** tests/formats/test_container_storage.py::test_netcdf4_groups_are_checked_one_file_at_a_time, which runs only where netCDF4 is
installed.
