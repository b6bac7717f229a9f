# data_array_numeric_codes_ignored

**Found by** the tester of the format fixes, a model. Features with only the coordinate `concept` = 31, 12, 25 were matched by position, also in the
release.

**Cause.** Only text or an ID's name made an auxiliary coordinate the labels.

**Fix.** Features without other labels take their coordinates of distinct integers. HDF5 and Zarr files from xarray had
the same mistake, and follow the same rule. Floats are not taken, because they are usually statistics.

**Test.** tests/formats/test_container_labels.py::test_coordinate_of_integer_codes_names_the_features.
