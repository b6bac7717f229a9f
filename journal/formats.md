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
