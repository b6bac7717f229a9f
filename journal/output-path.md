# From the product's blocks to probabilities

## Problem

Version 0.3.3 wrote float64 logits. A clinic then needed a second pass for probabilities, which cost as much CPU as the first. The night writes 3.2e11 scores, so 39 minutes
leave about 1.5 CPU-seconds for each 4e7. The release took 3.9 to 4.5 s as a command, and 1.9 s for each further 4e7.

All figures are CPU-seconds for 4e7 scores in 4,000 columns, unless they say otherwise. They were taken on a machine with a load average of 50 to 200 on 32 cores, where a step
inside the client took about twice as long as in a loop of its own.

## Roofline

| Step | Alone, with warm caches | In the client |
|---|---|---|
| Receive and decrypt 240 MB | not measured | 0.24 |
| Requests, polls and thread switches | 0 | 0.32 |
| Widen 6-byte integers | 0.03 | 0.04 |
| Scale to float64 | 0.06 | 0.13 |
| Transpose | 0.05 | about 0.15 |
| Write 320 MB to the page cache, and fsync | 0.10 to 0.15 | 0.19 |
| Hash the output | 0.02 | 0.03 |
| All of the client | | 1.15 to 1.29 |

The last column is from three runs of 2.4e8 scores. The release took 1.85 and 1.95 beside them. So the 1.5 s are met, and **a third of the release is not**: a consumer that discards
its blocks already takes 0.46 to 0.52, which is 2.3 to 2.6 s for each GB received. That cluster of four workers made blocks of 3.5 MB. The night's frames have 8 MB and arrive
faster, so it needs fewer requests and polls for each byte. As an upper bound, the night's 1.9 TB cost 2 cores for 39 minutes.

## The tolerance without a temporary file

The default tolerance needs each column's spread, from 1,024 rows across the whole product. The release therefore wrote every product to a file, and read it twice.

| Option | Outcome |
|---|---|
| Keep the file, and sample while writing it | Built, as the path for narrow margins. It saves one read. The write and the other read cost about 0.2, and 6.4 GB of disk for each product of the night. |
| Multiply the sample rows locally first | Not built. It is 8e10 multiply-adds for each product, and another pass over the cohort. That equals the file's cost in the night, and exceeds it for smaller cohorts. |
| Ask the cluster again after a failed check | Rejected. Workers would see which products have a narrow margin. |
| Patch the output afterwards | Rejected. An S3 upload and a ranking cannot be patched. |
| **Predict from the first rows, and verify at the end** | Built. The output is committed only once the true sample proves it. After a wrong prediction the client computes the whole product itself. |

A wrong prediction costs about 100 times the file, so the margin must make it rare. It needs first rows whose spread is about three times the cohort's, and a true margin below 1.
My first guess was that five primes leave a margin of 50 at 20,000 features. On the benchmark's cohort the prediction measured 5.3 and 5.7, for the worst column and row. So I
lowered the required margin from 4 to 2. A cohort with outliers still takes the file.

The exact spreads take five sorts or medians of the sample. One sort proves most columns: the narrowest interval that holds half of the sample is at most twice the spread. It takes 0.02 to 0.05 s for each product.

## Parquet

`python -m benchmarks.alternatives.arrow_parquet_writer`, best of five, with the transposition:

| Writer | float64 | float32 |
|---|---|---|
| Arrow, with no dictionary, statistics or compression | 0.34 | 0.22 |
| The same, not nullable | 0.37 | 0.20 |
| **Pages built in place** | 0.18 | 0.13 |
| The raw bytes, not transposed | 0.10 | 0.05 |

The worst runs were 0.84 for Arrow and 1.26 for the pages, on the busy machine. A format's library is normally the better choice. This writer stays because the target is missed even with it,
and it has one layout, which a test reads with Arrow, DuckDB and Polars. Rankings are small, and use Arrow. `pyarrow.array` imports pandas, which took 0.3 s, so the row IDs are encoded with NumPy.
I expected unaligned pages and wide tiles to slow the transposition. All 36 variants took 0.04 to 0.08.

## The highest scores

The fast method compares each block with the lowest score kept so far. Its time shows which blocks hold high scores, and the client's pace is the workers' pace.
So every block is copied, and each full buffer is partitioned, with ties resolved by a running count. For N = 100 it took 0.39 on random scores, 0.42 ascending, 0.39 descending,
0.35 with one block of high scores, and 0.29 on constant ones. The partition is not strictly constant in time, but no position showed in the times of the ten buffers.

Ranks use the scores before the link. In float32 every logit above 17 is 1.0, and the highest risks would be ranked by their row.

## Models with another link

| Option | Outcome |
|---|---|
| `DataFrame.attrs` | CSV loses them. |
| Other column names | They are documented, and they name the outputs' columns. |
| Detect weights that sum to 0 | It misses L1 penalties and regressors, and it is a guess. |
| **The name of the index** | Every table format keeps it. `export_weights` compares `predict_proba` with the logistic function on three rows. |

I did not add softmax. A subset of a multinomial table's columns keeps the mark, and would silently get wrong probabilities.

## Memory and polls

With `--top-k` and 16 small products, the client was slower than the cluster, 12 products were open at once, and it took 1.5 GB. A plain semaphore can deadlock, because the blocks of a waiting product
fill the shards' memory. So another product is admitted whenever all open ones wait for the cluster.

Polls were two for each block. They are now at most one in 50 ms on each of the two loops while large blocks are held. On the slow test cluster that gave 297 polls for 345 blocks,
and no gain above the noise in a short run. A long run went from 3.1 to 3.2 s to 2.7 to 3.1 s for 2.4e8 scores.

## The dry run

The constants for the client's CPU are the figures above, rounded, and 110 and 400 ns for each score as CSV and as gzip. For 3.2e8 scores the estimate was 8.7 s against 9.1 and 9.6 s as Parquet, and 11.9 against 13.3 s as a ranking.
It leaves out about 0.2 s for each run. For 4,000 x 20,000 x 1,000 at 1.5% nonzeros it gave 1.8 s where SciPy took 1.5 s. The speed of a sparse product depends on the dense factor's size, so it is timed at about that size.

## The whole path

docs/performance.md has the benchmark. My first pandas script used all 32 cores, and its BLAS threads spun for 100 to 109 CPU-seconds on the busy machine, where one thread takes 44 to 61.
That would have shown a gain that does not exist. Only 10,000 rows were run, since the machine was shared.

## The page cache

On a virtual machine with much free memory, each new page of the cache faults in the host too. A loop wrote 1.28 GB in ten calls, three times in turn:

| Method | CPU, s | Elapsed, s |
|---|---|---|
| Write, fsync, and read back for the hash, as the client does | 3.3, 2.9, 3.6 | 3.7, 3.3, 4.1 |
| Hash while writing, and drop each row group from the cache | 0.8, 1.1, 1.1 | 1.2, 1.5, 1.5 |
| Hash while writing, with `O_DIRECT` | 0.16, 0.15, 0.16 | 0.5 |

So `O_DIRECT` might take 1.6e8 scores from 6.3 s to about 3.3 s there, which is 0.39 of the release. **It is the largest step left, and is not built.**
The stored digest starts with the file's size, so hashing while writing needs a new digest and its migration. A direct write also stalls its product on a slow disk, unless it has its own thread.
Other tile sizes gained at most 0.04 s of the 0.27 s that scaling and transposing 4e7 scores take, and tiles of both axes 0.07 s: these steps wait for memory.

## Not built

| Idea | Expected gain |
|---|---|
| `O_DIRECT`, with the hash computed while writing | The write took 0.05 in place of 0.15 in a loop. It needs aligned buffers, a writer thread, and a second path for file systems without it. |
| One Numba kernel that widens, scales and transposes | About 0.25. The client would import Numba. |
| Decrypt straight into the frame, without aiohttp | About 0.1. |

## Tests

None was deleted. `test_estimates.py` patches `process_time` in place of `monotonic`, and expects the density that `_time_reading` now returns.

## Review

A second model, which wrote none of this, compared the outputs of a four-worker cluster with NumPy and pandas. It ran 67 random batches three times each, and changed the cohorts,
the parts and the output options between the runs. They had permuted and missing columns, long tables, packs and outliers.

**One wrong bound.** A float32 score in a CSV was off by up to twice the reported bound. Its shortest decimal identifies the float32, but read as float64 it is up to half of the spacing from it.
The first test had only probabilities, whose bound happened to be twice their rounding. The bound now has the whole spacing, in every format. Writing the float64 digits would have doubled the file.

Nothing else was wrong in these further cases:

- Outliers at 9,000 features, and a misprediction of 30,000 x 80 scores with the prediction unpatched.
- Ties in four rankings of decimal scores. Rounding can still separate equal true scores, which docs/cli.md now says. It also says that float32 loses scores below 1e-38.
- Parquet files of 0 to 300 rows with long, empty and non-ASCII IDs, in several row groups, read with Arrow, Polars and DuckDB.

The changed tests are as strict as before. No product was of full size, and no node failed.

## Against version 0.3.3

In the runs of [the performance page](../docs/performance.md#from-parquet-to-probabilities):

| System | Client CPU, s | Coordinators' CPU, s | Client memory, GB | Elapsed, s | Output, MB |
|---|---|---|---|---|---|
| Version 0.3.3, then pandas for the link | 29 to 32, and 4 to 5 | 38 to 49 | 3.5 | 36 to 48 | 322 before the link |

With few features and 2.4e8 scores, the client took 1.2 to 1.3 s for each 4e7 float64 scores, and
version 0.3.3 took 1.9 s. A `consumer` that discards its blocks takes 0.5 s.

**A projection, not a measurement.** The night has 4.3e10 input values and 3.2e11 scores. At these rates its clients need about 4 CPU-hours, or 6 cores for 39 minutes, in place of about 12 CPU-hours
with version 0.3.3 and a pass for the link. They write 1.3 TB in place of 2.6 TB. Multiplying it locally takes 58 CPU-hours of BLAS.
