# lazy_data_array_rereads_chunks

**Found by** the tester of the format fixes, a model. A lazy `DataArray` with tall compressed chunks took 25.5 s, against 7.6 s in the release. A
regression of lazy_xarray_loaded_whole.

**Cause.** Slices ignored the chunks, so each slice decompressed all of them.

**Fix.** Slices cover whole chunks, up to the 256 MiB of the HDF5 reader. A larger row of chunks is still decompressed once for each 256 MiB.

**Test.** tests/formats/test_container_labels.py::test_lazy_data_array_is_sliced_at_chunk_boundaries.
