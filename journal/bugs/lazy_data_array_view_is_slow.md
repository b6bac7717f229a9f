# lazy_data_array_view_is_slow

**Found by** the files tester, a model. A lazy `DataArray` with tall chunks took 16 s after `rename`, against 2.5 s. A regression of
lazy_xarray_loaded_whole.

**Cause.** Its encoding keeps the former name, so each slice decompressed every chunk.

**Fix.** A renamed dimension takes the remaining chunk length: 2.0 s.

A lazy `.T` read each chunk once, but xarray built an index for each cell: a slice of 8 million cells peaked at 393 MB, which passes the documented
memory for narrow types. The reader now slices the stored array and transposes the slice: 2.1 s, as after `load()`. See
test_lazily_transposed_array_takes_no_index_for_each_cell.

**Test.** tests/formats/test_container_labels.py::test_lazy_data_array_reads_each_chunk_once.
