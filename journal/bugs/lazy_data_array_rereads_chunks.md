# lazy_data_array_rereads_chunks

**Found by** the tester of the format fixes, a model. A lazy `DataArray` with tall compressed chunks took 25.5 s, against 7.6 s in the release. A
regression of lazy_xarray_loaded_whole.

**Cause.** Slices ignored the chunks, so each slice decompressed all of them.

**Fix.** Slices of up to 256 MiB of rows came first, and still took twice the CPU time of the loaded array. Tall chunks are now read in bands of
columns, like a wide Parquet file, so each is decompressed once. The cost: more than 256 MiB of converted rows pass through `TMPDIR`. A chunk above
32 MiB is still read by slices of rows.

**Test.** tests/formats/test_container_labels.py::test_lazy_data_array_reads_each_chunk_once.
