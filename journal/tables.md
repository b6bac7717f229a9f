# Tables that are directories, two thread races, and remote files

## A directory must be whole and current

Build 21fe8c3 listed a directory's files, refused four known names, and skipped everything hidden. So it scored files that a
table no longer held, and missed some that it did. Real writers showed it: after one overwrite by PyIceberg, `data/` gave 7 rows
for 3, with the deleted patient, and a partition of a Delta table gave 3 rows for 1. The refusal of the Iceberg root said to move
the metadata away, which causes exactly that. The check also saw only files, so a `_temporary` of empty directories passed.

Before the change, 30 stale or incomplete directories were written as tests (tests/formats/test_directories.py). One was refused
for its real cause. They fall into five kinds: a log decides, a write is unfinished, a manifest disagrees, the layout mixes two
writes, or a part is hidden.

| option | result |
|---|---|
| read Iceberg and Delta through their libraries | Not built. Two dependencies, and Iceberg's current snapshot is named by a catalog that a path does not identify. |
| skip the files that a manifest marks as removed | Not built. It trusts a format that is not specified, and a refusal cannot be wrong. |
| require `_SUCCESS` | Refuses all that pandas, Polars, Dask and DuckDB write. |
| refuse every hidden name that is not known | Refuses `.DS_Store`'s many relatives, which hold no rows. Only hidden directories and hidden names with a table's suffix are refused. |
| refuse a `.crc` file without its part | Not built: renaming Spark's one output file leaves one. |
| refuse gaps in the parts' numbers | Not built: Spark omits empty parts. `-of-00003` states a count, so that is checked. |
| look in every ancestor | A listing for each, often forbidden or huge. Only the ancestors of `key=value` and `data` directories are listed. |
| **refuse on evidence, and on a row ID in two files** | Chosen. The ID check catches the writers that leave no marker, such as pandas writing twice to one directory. |

A copy of stale files under new names, with no marker and no repeated ID, is indistinguishable from a table that holds them.
A credential that may not list a partition's parent cannot see the log there either. Refusing that case would refuse every
credential that is limited to one prefix.

The cases of Databricks, Hive, Hudi, Flink and DuckLake are model-written imitations of their layouts. Iceberg, Delta, Dask,
DuckDB, fastparquet, Polars and pandas were also checked with the writers' own output.

## Keys and row IDs

The last key was the row ID if the first file had one row, so `patient_id=X/year=2026` gave every patient the ID 2026, and
`site_id=3` gave it to a thousand. Now a key is a candidate if it has an ID's name, or if nothing else is and the first file has
one row. Two candidates are refused, and so is a detected key over a file of several rows. What is left cannot mislabel a row.

pandas stores consecutive IDs as a range in the metadata, and `partition_cols` copies the whole range into each file, so the IDs are
gone and the rows are regrouped. A range of another length than the file is now refused, unless it is the default index.

An absent Zarr 2 chunk looked like a plain error, and treating it as missing values was the first idea. But zarr 3.1 omits a chunk of
zeros even when the fill value is null, which is how xarray writes integers. So the file is ambiguous, and `fill_missing=5` would turn
real zeros into fives. It is refused, with both remedies.

## The widest type

The default `value_bits` came from the first file. Taking 64 for every directory would add primes for int16 tables, so each footer is
read, unless the first file is already 64 bits wide or the caller gives the width. For 16 files of 2,000 x 5,000 int16, that pass
takes 1.2 of 5.7 to 6.4 CPU-seconds. The cost is per file and column, so it shrinks with taller files.

## Two races

**`ast`.** NumPy parses a `.npy` header with `ast.literal_eval`. Python 3.11 keeps one recursion counter for all threads that build a
syntax tree, and a garbage collection in the middle can switch threads. A lock would cover only our own calls, and not a traceback
that is being formatted or the caller's code. So the header is matched with three patterns, in the client and in the coordinator, and
`scipy.sparse.load_npz` is no longer called. The test makes the race certain with a collector callback that parses: all 8 files failed before.

**`sys.modules`.** Finding pandas there does not mean that its import has ended, and Arrow imports it on the thread that writes the first
table. The same held for SciPy. The source's base classes now name its library. The first test paused an import in a finder, and hung:
finders run under the global import lock. An audit hook does not.

## URLs that became directories

`pathlib` reads `s3://bucket/x` as `s3:/bucket/x`. Besides `cluster backup`, that put a CA's key and new credentials there. Writing backups
to a URL was not built, because a backup relies on mode 0600 and on renames. One function refuses a URL, and a test walks every path
parameter of every command.

## Remote files: the library against our own code

Our own code planned spans of row groups, kept windows of ranges for Arrow, and read and wrote on background threads. Its earlier figures
came from a server on the same machine, where neither latency nor a connection's rate matters. So the benchmark gained a relay of 30 ms and
90 MB/s per connection. Those are assumed values for an object store; no real one was measured.

    python benchmarks/storage.py --minio PROGRAM --size-gb 0.3 --latency-ms 30 --baseline SRC

`SRC` is the source before the change. There are 1,500 columns unless stated, and 4 cores at a load average of 35 to 126. The first two columns
of ratios are single runs. The last is the median of three alternating runs, with the worst in brackets.

| case | own code, s | A | B | C, s | C / own | MiB, own and C |
|---|---|---|---|---|---|---|
| read `.npy` | 1.24 (1.27) | 3.51 | 1.59 | 2.00 (2.31) | 1.61 | 145, 249 |
| read CSV | 2.61 (2.67) | 1.98 | 1.97 | 2.79 (2.82) | 1.07 | 272, 404 |
| read Parquet | 4.04 (4.31) | 0.92 | 0.84 | 4.05 (4.30) | 1.00 | 475, 566 |
| the same, 100 columns | 2.97 (4.86) | 2.88 | 1.61 | 2.71 (2.83) | 0.91 | 731, 650 |
| the same, row groups of 4 MiB | 6.13 (6.78) | 2.23 | 0.82 | 7.61 (7.92) | 1.24 | 385, 451 |
| read 16 partitions | 10.88 (11.18) | 0.76 | 0.81 | 7.80 (9.46) | 0.72 | 400, 443 |
| write Parquet | 6.48 (6.57) | 0.89 | | 5.95 (6.18) | 0.92 | 474, 302 |
| write `.npy` | 5.25 (5.30) | 0.95 | | 4.96 (5.19) | 0.94 | 399, 191 |
| write CSV | 6.39 (7.51) | | | 6.56 (8.26) | 1.03 | 457, 294 |

- **A** is the libraries alone: fsspec's background cache and buffered writer, and Arrow's pre-buffering for each band. One connection limits
  every sequential read, and a small row group's bands are a dozen requests that are all latency. The background writer had gained nothing.
- **B** fetches each range over four connections, and streams row groups under 32 MiB without bands. A narrow row group was still held whole: 1,096 MiB.
- **C**, which was chosen, also cuts any large row group into bands of about 32 MiB.

So the measurement justifies about 20 lines, which split a range, and not the rest. The price is `.npy` at 150 MB/s in place of 240, probably because
fsspec's cache stays only one block ahead. The four files of remote and Parquet I/O went from 744 lines to about 520. What remains is not in either
library: durable local writes, abortable uploads, versions, and errors without signatures.

The readers as a whole did not shrink, because the checks of a directory take 170 lines.
