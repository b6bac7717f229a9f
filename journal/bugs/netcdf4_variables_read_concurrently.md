# netcdf4_variables_read_concurrently

**Found by** the clients tester, a model. `multiply` and `run_batch` gave random wrong scores, or crashed, on open netCDF4 variables.

**Cause.** netCDF4 releases the GIL, its C library is not thread-safe, and the client reads inputs on several threads.

**Fix.** Each of the client's calls into netCDF4 holds one lock, and xarray's. Such inputs are read one block at a time.

**Test.** tests/formats/test_netcdf4_variables.py::test_concurrent_reads_give_the_stored_values.
