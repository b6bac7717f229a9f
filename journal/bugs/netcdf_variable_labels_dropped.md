# netcdf_variable_labels_dropped

**Found by** the files tester, a model. An open variable of netCDF4 or h5netcdf, or a list of `DataArray` rows, was matched by position. h5netcdf's
packing was ignored too.

**Cause.** They were read as bare arrays.

**Fix.** An h5netcdf variable is read as its HDF5 dataset. A netCDF4 variable gets the coordinates of its dimensions. A refusal would have hit those
that were scored correctly by position. The list is refused if its rows have labels. netCDF4 was run on a local cluster, and is not in the tests.

**Test.** tests/formats/test_coordinates.py::test_open_netcdf_variable_has_its_labels_and_packing, and the next.
