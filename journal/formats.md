# Reading and writing matrix files

The problem: turn what analysts have into row-major bounded integers, in one pass, without ever
misreading silently, and within 1.5x of each format's library. All timings below were taken on a
heavily loaded machine (load average 55 to 165 on 32 cores), mostly as single runs. The same library
read of HDF5 took 0.08 s once and 3.8 s later, so trust only large ratios.

## CSV: one flat array instead of Arrow's CSV reader

The features have 20,000 columns. Arrow's CSV reader builds one array per column and block, and its
output would still need a transposition. Instead, a 1 MiB segment is split by Arrow's string kernels
into one row-major array of cells, which is cast once. Python's `csv` module splits only the segments
with irregular lines or real quoting, and both feed the same conversion, so there is one set of errors.

| 0.3 GB, 20,000 columns, 4 cores | Arrow's CSV reader or writer | flat array |
|---|---|---|
| read decimals | 6.15 s, 1,176 MiB | 1.98 s, 152 MiB |
| read gzipped integers | 4.15 s, 1,321 MiB | 2.17 s, 147 MiB |
| write | 5.29 s, 798 MiB | 0.62 s, 120 MiB |

At 2,000 columns the two are about equal (0.64 to 1.30). A Numba parser was considered and not built:
it would be a CSV dialect of our own to maintain.

Changes, each as the ratio to the library at 2,000 columns before and after:

| change | before | after |
|---|---|---|
| Arrow's gzip stream instead of the `gzip` module | 1.50 | 1.38 (within the noise) |
| format output in 4 threads | 1.15 | 0.38 |
| also compress each batch as its own gzip member | 0.96 | 0.31 |

Exactness: parsing to float64 is monotonic, so it rounds to fixed point as the decimal does unless the
scaled float is exactly a tie or at least 2^52. Only those cells are redone with `Fraction`.

## Parquet

First measurement: 4.98x `read_table`. A profile of 0.5 GB of int16:

| step | 2,000 columns | 20,000 columns |
|---|---|---|
| `iter_batches` alone | 0.40 s, 614 MiB | 2.57 s, 1,810 MiB |
| plus `to_tensor`, column-major | 0.46 s | 2.90 s |
| plus `to_tensor`, row-major | 1.42 s | 3.54 s |
| ours, with NumPy's transposition | 1.84 s | 5.75 s |
| `read_table` | 1.23 s | 1.32 s |
| `pandas.read_parquet` to a row-major array | 2.70 s | 5.24 s |

The transposition dominates narrow files. Square tiles were a wrong guess: 256 x 128 costs 1.04 ns an
element, 256 x 256 0.91, full rows 3.04, and 1024 x 64 0.47. Tiles 64 wide in threads, with larger
batches for wide tables, gave 2.06x at 2,000 columns and 3.62x at 20,000. Their separate gains were lost
in the noise. The threads may not pay for column-major `.npy`: 1.16x before, 1.49x after.

Memory at 20,000 columns reached 4.4 GiB. Most appears to be Arrow's page buffers for every column, which
any row-wise stream needs.

The first idea was to read bands of columns into a slab of rows, in several passes over a row group. It was
not built: Arrow cannot seek within a row group, so 16 slabs of a full-size cohort decode it 8.5 times.
**Chosen:** decode each band of 128 columns once, top to bottom, and reassemble rows in memory, or through an
unnamed temporary file above 256 MiB. The cost is linear, and the price is plaintext in `TMPDIR`.

| 1 GB at 20,000 columns, load average 200 to 400 | CPU s | MiB | ratio, each set of runs |
|---|---|---|---|
| one row-wise stream | | 4,425 | 3.62 |
| bands, decoded by Arrow's threads in batches of 8,192 rows | 7.7 | 276 | 0.70, 2.62 |
| the same with batches of 32,768 rows | 5.3 | | |
| one band a thread, each with a reader of its own | 3.0, 4.0 | | |
| and tiles 8 times as tall for a plain copy | 2.7 | 484 | 0.53, 0.49 |

Arrow's threads were a wrong guess: decoding alone took 3.8 CPU-seconds with them and 1.6 without, because a
task is one small batch of one column. At 2,000 columns the final version gave 1.92 and 1.29, and the first
band version 8.72, in a set where the library took 0.34 s. The library's time ranges from 0.34 to 4.4 s with
the cost of page faults, and it does not transpose. So on an idle machine 2,000 columns may still miss 1.5x.

The writer turns dictionaries off, because int64 scores rarely repeat. That choice was not timed. At 20,000
columns it took 2.18x. Single runs on 0.5 GB, where the library needs 1.83 s:

| cost | seconds | remedy |
|---|---|---|
| row groups of 800 rows | 2.52 | twice the rows for a wide table |
| the same, without statistics | 2.27 | no statistics |
| the same row groups, to a Python file | 3.85 | a 1 MiB Arrow buffer in between |
| creating 20,000 Arrow arrays, first use included | 1.7 | views of the reused buffer, created once |

Together they gave 1.13x. Turning Snappy off saved another 0.4 s, and was not adopted: small scores compress.

## No memory map

`.npy` is read with `readinto`. A map would count toward resident memory, and a truncated file would be a
SIGBUS rather than an error. For a caller's read-only `np.memmap`, pages are released after each block.

## Ambiguous files

A wrong guess about a header drops or invents a patient, so the reader guesses only with evidence and
otherwise names the option. The first version made three guesses that could be silently wrong.

- `0` or `0,1` as a first row was data, and so was `0,1,2` above a row that starts with 3. pandas writes exactly
  these headers, and the result has one patient too many. All are now refused, which costs the user of
  `np.savetxt(np.arange(...))` one option.
- Delimiter-only rows at the end were skipped, as spreadsheets write them. pandas writes a final all-NaN row
  the same way, and a byte order mark does not tell them apart. Without row IDs they are now refused, and
  `skip_empty_rows` accepts them. With row IDs such a row names nobody, and is still skipped.
- A numeric ID column without an ID-like name was a feature. Refusing every first column of distinct integers
  would refuse most small matrices. In features the mistake nearly always fails the shape check. In weights it
  is worse, because rows are then matched by position. So the reader refuses columns that look like IDs, and
  the submission refuses weights whose first column holds the features' names. Short unordered IDs that name no
  feature remain undetectable.

186 respellings of four small samples found one silent misread, a `Total` row taken as a patient. They
also found needless refusals: a trailing delimiter without a header, an ID column that is not first, and
digit grouping that the file itself disambiguates. All are fixed. An extra text column is still refused,
with a pointer to `ignore_columns`: it could be a feature with a typing error.

Integers are scaled by `fractional_bits` too. Treating an integer dtype as already fixed-point would make
`1,2` in a CSV file mean something other than `1.0,2.0`.

## Wrong scores from labels and layouts

The first release gave wrong scores with exit status 0 on ordinary files. tests/client/test_misread_inputs.py holds 56
examples, and 55 fail on that release.

**Numeric labels.** Weights keyed by ICD codes were values, because the check compared integers as text, and only
in the first column. Refusing every ID-less table of weights when the feature names are numbers would need no
values, but refuses headerless weights for features named by year. The check now compares numbers, within the
rounding step, in 32 columns, and also looks for the weights' IDs in the features' first row.

**pandas' default names.** Giving a default frame the names `0, 1, ...` fixes its alignment, but adds a header to
a CSV product that had none. Reordering whenever the weights' IDs are a permutation is wrong for an array. So
default names align and are never written.

**The delimiter** was the one with the largest proportion of numeric cells, which rewards splitting `0,5`. Counting
lines with equal field counts picks the space for `John Smith,1` under a title. Counting the lines in which a
number is split off, with the header as the tie-break, has neither fault.

**Headers.** Requiring the first ID to have the shape of the second was tried and dropped: it refuses headerless
UUIDs. The property test over 47 spellings found no wrong score in the new reader, and four needless refusals, all
of numeric column names in R's or pandas' files. Unquoted numbers with no ID name above numeric IDs stay
refused, because they are also a row with a missing value.

**Minimum versions.** Resolving the lowest versions gave pandas 2.2.2 and zarr 3.0.8. pyarrow 18.0 failed only
to iterate over zero row groups, so the reader avoids that call and the minimum stays.

184 respellings of four samples found no silent misread.

## URLs and partitions

Arrow's own S3 client would need no new dependency, but its Python output stream has no abort, so a failed write
would publish a partial object. fsspec commits or discards an upload, and Zarr already uses it. The local reader's
16 KiB reads per column cannot go to S3, so whole row groups are fetched in 16 MiB ranges, one span ahead.

Partition keys are not features by default. Either default fails loudly for features, but for weights an
included `year=2020` would silently become a model.

A comment line or a renamed column would tell a CSV's reader of its scale, and would break `pandas.read_csv` on
existing outputs. The scale is in a file beside it.

The first benchmark, at 0.5 GB, never finished its single-object case in 9 minutes: moto copies the whole object
for each range request. Decoding 31 MB parts on four threads, each with four band threads, took 847 MiB and 1.86x
`read_table` (load average 50), so only parts up to 8 MiB are now decoded side by side.

**One large object** took 1.64x. A wide row group was downloaded whole, into memory or a temporary file, and only then
decoded. The benchmark also hid sizes that matter, so it now runs against MinIO too. Single object, three shared cores:

| version | 200 MB on moto | 200 MB on MinIO | 2 GB on MinIO |
|---|---|---|---|
| download, then decode | 1.64, 1.10 | 1.03, and 2.0 to 2.4 in single runs | 4.0 to 11.5 s, 600 MiB, a 2 GB temporary copy |
| each band fetched by its thread, in 16 MiB ranges | 2.56 | 1.41 | 4.0 to 4.2 s, 250 MiB |
| a band is one request of up to 32 MiB | 0.96, 0.89 | 0.94, 1.27 | 5.1 s against the library's 9.0, 355 MiB |

The middle row was a wrong guess about moto: a band of 17 MB took two requests, and each request copies the object. Bands
used to hold columns of one dtype, which may lie anywhere in the row group. They are now consecutive columns. Arrow's own S3
client read the 2 GB in 1.9 to 6.2 s, into 3.1 GiB, so against that client the ratio can pass 1.5. Writing 0.1 GB of Parquet
gave 1.52 once, at a load average of 100, and 1.37 and 1.23 at 25.

Reading 8, 32 and 64 partitions of 125 MB peaked at 745, 928 and 1,039 MiB. With a fixed `MALLOC_MMAP_THRESHOLD_` it was 721,
758 and 781, so most of that growth is memory that glibc keeps.

## Figures

These were published with commit 21fe8c3, before the [present layout rules](labels.md).

`python benchmarks/formats.py` times 1 GB (uncompressed) of 2,000 columns on 4 cores, three alternating runs
a side, and checks every value. The library reads the whole file into its own structure: for Parquet and CSV,
an Arrow table that is neither validated nor row-major. MiB is the growth of peak resident memory.

These figures come from a 32-core AMD EPYC virtual machine with a load average of 60 to 400, so they are noisy.
Ratios far below 1 for binary inputs reflect the library's page faults under that load.

| case | library s, median (worst) | library MiB | privmm s, median (worst) | privmm MiB | ratio |
|---|---|---|---|---|---|
| read int16.npy | 2.60 (3.90) | 953 | 0.10 (0.65) | 31 | 0.04 |
| read column_major.npy | 0.75 (0.75) | 1907 | 1.12 (1.15) | 96 | 1.49 |
| read float64.npy | 1.45 (2.38) | 2861 | 0.48 (0.49) | 48 | 0.33 |
| read csr.npz | 3.44 (6.04) | 1241 | 1.14 (1.20) | 52 | 0.33 |
| read int16.h5 | 3.82 (3.96) | 954 | 0.11 (0.24) | 33 | 0.03 |
| read int16.zarr | 2.03 (5.86) | 989 | 1.04 (1.11) | 246 | 0.51 |
| read int16.parquet | 1.11 (3.02) | 3012 | 1.43 (3.53) | 530 | 1.29 |
| read int16.frame | 0.59 (0.66) | 953 | 0.56 (0.84) | 146 | 0.96 |
| read integer.csv | 12.32 (18.61) | 3220 | 7.91 (8.31) | 181 | 0.64 |
| read decimal.csv | 5.02 (5.21) | 2873 | 5.72 (6.40) | 160 | 1.14 |
| read integer.csv.gz | 7.00 (15.56) | 3228 | 9.64 (10.33) | 189 | 1.38 |
| write product.npy | 0.76 (1.47) | 0 | 0.85 (1.76) | 0 | 1.11 |
| write product.parquet | 3.45 (4.00) | 22 | 4.19 (4.66) | 163 | 1.22 |
| write product.csv | 5.71 (6.67) | 86 | 2.20 (2.56) | 140 | 0.38 |
| write product.csv.gz | 26.39 (35.22) | 113 | 8.23 (13.94) | 122 | 0.31 |

With `--column-count 20000 --cases int16.parquet product.parquet integer.csv`:

| case | library s, median (worst) | library MiB | privmm s, median (worst) | privmm MiB | ratio |
|---|---|---|---|---|---|
| read int16.parquet | 3.75 (4.41) | 4109 | 1.84 (1.97) | 484 | 0.49 |
| write product.parquet | 4.85 (4.90) | 69 | 5.50 (5.85) | 413 | 1.13 |
| read integer.csv | 16.38 (18.57) | 3893 | 8.24 (8.74) | 152 | 0.50 |

The Parquet reads are medians of five runs, and vary most: the library's time is mainly page faults. In another
set of three runs the ratios were 1.92 at 2,000 columns and 0.53 at 20,000. Reading 200,000 x 20,000 int16 from
one row group took 50 CPU-seconds, with a peak of 619 MiB.

`python benchmarks/storage.py --minio PROGRAM --core-count 3` times 1,500 columns in the same way, through a local
MinIO server and in 16 partitions. The library is Arrow or NumPy over s3fs. The server shares the three cores, and the
machine's load average was about 25.

| case | `--size-gb` | library s, median (worst) | library MiB | privmm s, median (worst) | privmm MiB | ratio |
|---|---|---|---|---|---|---|
| read local/partitioned | 0.1 | 0.52 (0.58) | 359 | 0.47 (0.56) | 326 | 0.92 |
| read s3/partitioned | 0.1 | 0.65 (0.70) | 502 | 0.69 (0.77) | 508 | 1.07 |
| | 1 | 5.49 (5.83) | 2299 | 7.20 (7.25) | 891 | 1.31 |
| | 3, one run | 21.44 | 4931 | 10.52 | 1086 | 0.49 |
| read s3/int16.parquet | 0.1 | 0.48 (0.49) | 492 | 0.61 (0.77) | 684 | 1.27 |
| | 1 | 9.02 (10.30) | 3360 | 5.07 (5.11) | 355 | 0.56 |
| | 3, one run | 19.16 | 9054 | 10.02 | 320 | 0.52 |
| read s3/int16.npy | 0.1 | 0.16 (0.46) | 191 | 0.14 (0.16) | 134 | 0.90 |
| read s3/integer.csv | 0.1 | 0.78 (0.98) | 397 | 0.83 (0.90) | 266 | 1.06 |
| write s3/product.parquet | 0.1 | 1.18 (1.25) | 161 | 1.62 (1.67) | 370 | 1.37 |
| | 1 | 8.97 (9.21) | 173 | 7.42 (8.27) | 481 | 0.83 |
| write s3/product.npy | 0.1 | 0.81 (0.89) | 207 | 0.81 (0.88) | 335 | 1.00 |
| write s3/product.csv | 0.1 | 1.20 (1.48) | 245 | 1.09 (1.17) | 417 | 0.91 |

A Parquet object of int16 is twice its `--size-gb`. Without `--minio` the server is moto, and the ratios for 0.1 GB of
Parquet are 0.89 to read and 1.23 to write.
