# character_array_names_ignored

**Found by** the files tester, a model. Feature names in a netCDF character array were dropped, so the weights were matched by position.

**Cause.** Only members of one dimension were labels.

**Fix.** A character array is a vector of strings. So is text of the shape (n, 1) or (1, n) in HDF5 and `.npz`.

**Test.** tests/formats/test_coordinates.py::test_character_arrays_of_netcdf_are_labels and test_text_of_one_row_or_column_is_a_vector.
