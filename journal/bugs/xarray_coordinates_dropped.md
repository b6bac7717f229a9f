# xarray_coordinates_dropped

**Found by** the scores tester, a model. A DataArray whose coordinates were not named like its dimensions was matched by position, and lost its IDs.

**Cause.** `to_pandas` drops those coordinates, and the attributes.

**Fix.** `data_arrays.py` takes the one coordinate with distinct text or an ID's name, and refuses two. It decodes an array that was opened with
`mask_and_scale=False`.

**Test.** tests/formats/test_container_labels.py::test_coordinates_of_any_name_are_labels.
