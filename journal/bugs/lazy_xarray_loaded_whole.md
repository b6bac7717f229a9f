# lazy_xarray_loaded_whole

**Found by** the client tester, a model. A DataArray that xarray had opened lazily took twice its size in memory.

**Cause.** `to_pandas` loads and copies it.

**Fix.** A frame without storage carries the labels, and the rows are sliced from the array. Decoding stays lazy. The tester's control
wrote only one chunk of its HDF5 file, which is [refused](known_k2_incomplete_input.md) without a `fillvalue`; it passes with `fillvalue=0`.

**Test.** tests/formats/test_container_labels.py::test_lazy_data_array_is_read_by_slices.
