# lazy_data_array_view_is_slow

**Found by** the files tester, a model. A lazy `DataArray` with tall chunks took 16 s after `rename`, against 2.5 s. A regression of
lazy_xarray_loaded_whole.

**Cause.** Its encoding keeps the former name, so each slice decompressed every chunk.

**Fix.** A renamed dimension takes the remaining chunk length: 2.0 s.

**Open:** a lazily transposed array takes 8.6 s against 3.1 s after `load()`, so the tester's script still exits with 1. The release was as slow, and
the scores are right. No fix was tried.

**Test.** tests/formats/test_container_labels.py::test_lazy_data_array_reads_each_chunk_once.
