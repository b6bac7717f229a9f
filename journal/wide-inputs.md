# The client's CPU time and memory for wide inputs

## Problem

With `as_float`, 45b55d6 took about 8 s of client CPU for 1e8 cells of Parquet, and 6.1 GB for three models of 20,000 x 4,000.
The goals were a third of that time, and 3 GiB for 40 models.

All figures are from three cores of a machine whose load was 50 to 180, which inflates CPU time by up to half.
The cohort is 5,000 x 20,000 from the generator of `benchmarks.scoring`, in Arrow's default encoding.

## Roofline

CPU seconds for 1e8 cells, each step alone on one thread:

| step | one file | five parts |
|---|---|---|
| Arrow parses the footer and schema | 0.2 | 0.7 |
| Arrow decodes, at about 20 us for each column chunk plus its bytes | 0.8 | 2.4 |
| Two hashes of the file, for its key and against changes | 0.3 | 0.4 |
| Transposition, range check and assembly of rows | 0.4 | 0.3 |
| Centring, scaling and rounding | 0.4 | 0.4 |
| Framing and TLS for 400 MB, from a profile of the whole run | 1.4 | 1.4 |
| Sum | 3.5 | 5.6 |

So a third of 45b55d6, which is 3.9 s and 6.0 s here, is the roofline of this design. Parts of few rows are bound by Arrow's cost for each column chunk.

## Result

A batch of one cohort and one small model, old and new alternately:

| input | 45b55d6 | new | ratio of medians |
|---|---|---|---|
| one file | 12.6, 11.8, 11.1 | 10.0, 7.1, 7.0 | 0.60 |
| five parts | 19.1, 16.6, 18.1 | 11.1, 9.2, 9.7 | 0.54 |
| one file of float32, 1.5% nonzero | 10.8, 8.6, 11.1 | 6.6, 5.5, 6.4 | 0.59 |

The goal is missed. About 2 s of the gap are paid once for each cohort: the sample for the centres (0.7 to 1.1 s, because
Arrow decodes each column's whole dictionary), two more opens, and imports. The rest is page faults and threads.

The guess was that a larger cohort would therefore have a better ratio. It does not if its one row group exceeds the budget, and is spooled as float64.
With 20,000 rows of the sparse file, at a load of 200, 45b55d6 took 30, 42 and 34 s, and this version 22, 21, 21 and 30 s. Page faults made up to 18 s of a run.
The last two runs assemble smaller blocks, which gained nothing that this noise could show. No full-size cohort was timed.
Spooling the file's own dtype is the next step.

## What each change gains

| change | gain for 1e8 cells |
|---|---|
| The sample decodes only its 210 rows, and opens no further part. It used to convert and spool the whole first row group. | A pass of about 2 s becomes 1.1 s. |
| Rounding runs in place, in tiles of 512 KiB, on one thread. | From 1.5 s to 0.36 s. |
| Bands stay in memory within a budget, and only the excess goes to a file. | 0.8 s of writes and reads become 0.2 s of copies. |
| A batch of 6,000 rows replaces one of 32,768, whose columns shared cache sets. | For tall row groups, from 0.45 s to about 0.08 s. |
| Dtypes come from a table, and pandas' description of each column is not parsed. | An open takes 0.19 s. Its Arrow calls alone took 0.28 s. |

## Wrong guesses and rejected options

- Threads for rounding seemed free. With tiles that fit the cache, four threads took 1.5 s of CPU and 0.8 s of wall time, and one took 0.36 s of both: each short NumPy call hands over the GIL.
- Arrow's `to_tensor(row_major=True)` takes 0.5 to 0.7 s where NumPy's transposition takes 0.08 s.
- Keeping each band as its own array cost 0.75 s of 4 KiB page faults. Slabs get huge pages, but a first touch of 800 MB took from 0.1 s to 3.3 s on this virtual machine. That explains the slowest run above.
- Handing the sample's open reader to the upload would save 1.3 s for one cohort, and nothing for a night, whose samples all precede the first upload.
- A Numba kernel could save at most 0.4 s for 1e8 cells, and the client would have to import Numba.

## Memory

The weights were read whole, and alignment, offsets and rounding each made copies. They are now stored in bands of columns, and every step takes one band.

A `Spool` holds such arrays: in memory while the batch's `MemoryBudget` lasts, and otherwise in a file. The budget never blocks,
because a product that waits for memory holds blocks that others need. Row groups, long tables and cached samples use the same spools.

| case | peak resident memory |
|---|---|
| A batch of 4 full-size models and 8 patients, on a cluster | 2.1 GiB |
| Preparing 40 such models and a cohort of 1e8 cells, without a cluster | 2.2 GiB, and 640 s of CPU |
| 3 such models, prepared with an earlier budget of 0.3 GiB | 1.3 GiB |

Arrow's allocator kept 400 MB after reading bands of 128 tall columns, so a band now has at most 2^20 cells, or 16 columns.
Multiplying the centres by each band with `@` kept OpenBLAS's threads spinning, which cost 9 s for each model. `einsum` has no threads.

### Inputs and outputs together

One batch wrote six products of 20,000 x 4,000 while it read a row group of 10,000 x 20,000 and a full-size model. With half of `--client-memory` for inputs it peaked at 3.12 GiB,
over the limit of 3: nothing was set aside for each writer's samples and blocks. With a third it peaked at 1.83 GiB. These are single runs, and the smaller budget explains only 0.5 GiB
of the difference. The read-ahead stayed small in both, since the link was local.

## A second attempt at a third

Client CPU-seconds on an idle machine of 32 cores, with 16 workers, in three alternating runs. The files are those of `benchmarks.probabilities`, scored with `--as-float` into Parquet.

| case | 45b55d6 | 87f49ad | ratio of medians |
|---|---|---|---|
| Input: 5,000 x 20,000 float32 | 15.4, 9.1, 9.2 | 5.9, 6.1, 5.2 | 0.64 |
| Input: 20,000 x 20,000 float32, in one row group | 30.3, 25.2, 27.5 | 15.8, 17.7, 20.7 | 0.64 |
| Output: 3.2e8 scores | 18.1, 16.2, 17.6 | 7.8, 8.4, 11.4 | 0.48 |

**The third is still missed at both ends.** The output takes 1.05 s for each 4e7 scores, within the 1.5 s that a night allows. No step has over a fifth of the profile.

| change | gain by itself |
|---|---|
| Float32 columns are spooled as float32 | 0.4 GB less memory for 1e8 cells. Storing them fell from 1.6 s to 0.2 s in one profile, but whole runs on busy cores showed no gain. |
| Uploads use pyOpenSSL | None above the noise: with its 1 MB chunks, that cohort's time is in the requests. Tiny jobs took the same time. It let the stream drop its own session. |
| [Unpacking in the cache](batch-start-and-resumption.md#unpacking-a-product) | 0.07 s for each 4e7 scores. |
| Scaling scores in tiles of 512 KiB | 0.03 s for each 4e7 scores. Not kept. |

## A third attempt

`client_cpu_s` on two Xeon cores that the client shared with its four workers, in three alternating runs. The rest of the machine was busy.

| case | 45b55d6 | ccdf1e58 | 0b7a52d1 | ratio of medians |
|---|---|---|---|---|
| Input: 5,000 x 20,000 float32 | 9.2, 10.7, 15.4 | 4.6, 4.7, 6.2 | 4.5, 4.4, 5.4 | 0.42 |
| The same in five parts | 18.7, 15.1, 15.8 | | 7.4, 6.7, 6.9 | 0.44 |
| Output: 4e7 scores | 3.4, 3.8, 3.6 | 3.0, 2.9, 2.0 | 2.2, 3.4, 3.1 | 0.86 |
| Output: 1.6e8 scores | 9.3, 8.5, 8.5 | | 7.6, 6.3, 6.2 | 0.74 |

**The third is missed again.** The output's code did not change, so its ratio differs from 0.48 by the size and the machine: [half of its time is in the page cache](output-path.md#the-page-cache).
The input's profile is flat: the interpreter has 30%, mostly imports and three opens of 20,000 columns; the kernel 24%, half of it zeroing pages; libc 15%; NumPy 13%; and Arrow 12%.

| change | user CPU time to read and round 1e8 cells, in four alternating runs |
|---|---|
| Before | 2.15, 2.18, 2.20, 2.43 |
| Rounding straight into the upload's block, with no concatenation | 2.18, 2.21, 1.99, 2.24. Within the noise, and not kept. |
| Also: float bands are checked in Arrow's order and dtype, and transposed by their one copy to the spool. A band of one dtype gets no zeroed block. | 1.82, 1.90, 1.77, 1.75. Kept, with an identical output file. |

The spool's test now expects float32 for the bands in which `fill_missing` changes no cell. It still compares every value.

## export_weights

Measuring took two probe rows for each feature, so 8e8 cells for 20,000 features. A linear model after scalers now has its `coef_` read, and each scaler measured with two rows.
The result gets the same check on 248 random rows. A LogisticRegression took 1.6 s, and 0.9 s after a StandardScaler. Other pipelines are still measured.
Sparse probe rows were rejected, because a centring scaler refuses them.
