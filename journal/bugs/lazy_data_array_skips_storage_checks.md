# lazy_data_array_skips_storage_checks

**Found by** the files tester, a model. Files that are refused by their path were scored through `xarray.open_dataarray`: lost Zarr chunks, unwritten
HDF5 chunks, absent virtual sources, and -999 outside `valid_range`.

**Cause.** xarray read the file, and no check saw the array behind it.

**Fix.** `lazy_variables.py` copies the variable's chain of lazy wrappers, or its Dask graph, with a checking backend at its end. Checking the file
that `encoding['source']` names was not possible: Zarr variables have none, and a selection of only the written rows would be refused. The backend
sees each index, so such a selection is read. It uses private attributes of xarray and h5netcdf.

The range is checked on the stored numbers, and only while the variable has its encoding, because attributes survive arithmetic. A Zarr 2 array
without a fill value gets the check of the fill value 0, because xarray saves sparse integers so. An array that is already in memory is taken as it
is. Dask and the engine `netcdf4` were run on a local cluster, and are not in the tests.

**Test.** tests/formats/test_container_storage.py::test_lazy_data_array_is_refused_only_if_it_selects_a_lost_chunk, and the next two.
