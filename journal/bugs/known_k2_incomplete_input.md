# known_k2_incomplete_input

**Found by** the project's own review, by a model. Inputs with (a) a lost Zarr chunk, (b) a gap among parts, (c) a stale part, or (d, e) a table log
that was not found, were scored.

**Cause.** No check looked for this evidence.

**Fix.**

| case | now refused | still open, and the ordinary writer with the same bytes |
|---|---|---|
| a | A fill value that is neither 0 nor declared missing. A column that never holds the fill value in its stored rows. HDF5 storage that was never written, and a truncated external file. | A lost chunk whose columns have zeros elsewhere. `zarr.create_array` omits a chunk of zeros by default. |
| b | A gap in Dask's `part.N` or Arrow's `part-N`, outside partitions | See below |
| c | Without row IDs, another file beside such a series | A stale part with a name of the series. Dask's `append=True` continues the numbers. |
| d | Logs are probed by name, which needs no listing | A credential that may not see the log at all |
| e | A log at any height | |

A Zarr array is now listed when it is opened, and each ancestor of a directory costs three probes.

**A second look at (b) and (c)** used 12 tables that Spark 3.5.3 wrote and three of Dask and Arrow, and removed each file in turn. Every whole table
is still read.

| evidence | result |
|---|---|
| `.NAME.crc` without its part | Used. Every lost Spark part with rows was refused. A renamed part, and checksum files of an earlier write, are exempt. |
| Spark's task 0 always writes a file | Used for Parquet outside partitions. That of a CSV may be empty, so a copy may omit it. |
| `c001` without `c000` | Used. |
| A series from `part.1` with Dask's index column | Used. Without that column, it has the names of a script that counts from 1. |
| Gaps in Spark's task numbers | No evidence: `range(0, 6, 1, 3)` filtered to its outer rows wrote the tasks 0 and 2 only. |
| Two write UUIDs | No evidence: `mode("append")` writes them. |
| A lost last part of Dask | No evidence: three parts without the last had the bytes of a whole table of two. |
| A stale last part of Dask | No evidence: three parts overwritten by two had the bytes of a whole table of three. File times do not survive a copy. |

Still open: a lost last part, a first part without that evidence, and a Spark part without checksum files, as on S3.

**Test.** tests/formats/test_directories.py and test_container_labels.py::test_lost_zarr_chunk_is_refused. Tests of the open cases of (a) to (d) are
expected to fail.
