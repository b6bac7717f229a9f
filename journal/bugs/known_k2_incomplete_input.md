# known_k2_incomplete_input

**Found by** the project's own review, by a model. Inputs with (a) a lost Zarr chunk, (b) a gap among parts, (c) a stale part, or (d, e) a table log
that was not found, were scored.

**Cause.** No check looked for this evidence.

**Fix.**

| case | now refused | still open, and the ordinary writer with the same bytes |
|---|---|---|
| a | A fill value that is neither 0 nor declared missing. A column that never holds the fill value in its stored rows. HDF5 storage that was never written, and a truncated external file. | A lost chunk whose columns have zeros elsewhere. `zarr.create_array` omits a chunk of zeros by default. |
| b | A gap in Dask's `part.N` or Arrow's `part-N`, outside partitions | A lost first or last part, and gaps under Spark or `partition_on`, which skip empty parts |
| c | Without row IDs, another file beside such a series | A stale part with a name of the series. Dask's `append=True` continues the numbers. |
| d | Logs are probed by name, which needs no listing | A credential that may not see the log at all |
| e | A log at any height | |

A Zarr array is now listed when it is opened, and each ancestor of a directory costs three probes.

**Test.** tests/formats/test_directories.py and test_container_labels.py::test_lost_zarr_chunk_is_refused. Tests of the open cases of (a) to (d) are
expected to fail.
