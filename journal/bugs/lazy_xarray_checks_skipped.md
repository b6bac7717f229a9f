# lazy_xarray_checks_skipped

**Found by** the formats fixer, a model. A lost chunk was scored with Dask's `inline_array=True`. The netcdf4 engine had no check without
h5py, or for netCDF 3.

**Cause.** The backend was an argument of a Blockwise layer and not a value of the graph. The other checks needed an h5py dataset.

**Fix.** Such arguments are wrapped too. Without a dataset, the attributes and the fill value are checked, and a warning says that the
storage is not. The scipy engine is still unchecked.

**Test.** tests/formats/test_container_storage.py::test_dask_data_array_with_a_lost_chunk_is_refused and the next, which run only where Dask
and netCDF4 are installed.
