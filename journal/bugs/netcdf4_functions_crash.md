# netcdf4_functions_crash

**Found by** the formats fixer, a model. A batch of 12 sources `lambda: xarray.open_dataarray(path)` crashed the client in 3 of 5 runs.

**Cause.** A batch calls functions on several threads, and netCDF4 is not thread-safe.

**Open.** With the readers' lock around each call, 3 of 5 runs still crashed, and 5 of 5 with `netCDF4.Dataset`. The likely cause is that a finalizer closes each
file on an arbitrary thread. Open objects as sources work, and the docs say to pass those.

**Test.** tests/cli/test_batch_functions.py, an expected failure. It shows the overlap, because the crash is random.
