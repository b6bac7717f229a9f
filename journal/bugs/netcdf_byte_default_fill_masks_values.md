# netcdf_byte_default_fill_masks_values

**Found by** the files tester, a model. The valid bytes -127 and 255 of a netCDF file were refused, or replaced by `fill_missing`.

**Cause.** The netCDF library sets them as the HDF5 fill value, and any nonzero one counted as missing.

**Fix.** That default is a value in a netCDF file, as its conventions say, and unwritten chunks of such a variable are refused. The cost: an unwritten
byte within stored data has the bytes of a written one, and is now scored.

**Test.** tests/formats/test_container_storage.py::test_default_fill_value_of_netcdf_bytes_is_a_value.
