# lead_netcdf4_reopen_crashes

**Found by** a tester, a model, as a lead. `xarray.open_dataset` crashed when netCDF 4 files with text were reopened between calls of `multiply`.

**Likely cause: netCDF4 itself.** Without privmm, one thread crashes if it keeps such a file open, and opens and closes it up to 100 more times.
[netcdf4-python #1444](https://github.com/Unidata/netcdf4-python/issues/1444) reports a similar crash. The tester's script reopens such files, but its crash was not traced.
