# Long tables, streams, and cohorts with other columns

## Problem

Clinical data comes as rows of patient, code and value, or from a query. Users had to pivot it in memory. Each site then had other columns,
or another order, and so its own copy of every model's shares.

## Long tables

The ordinary readers read the column of values, and hand over the two columns of labels with each block. So dialects, exact decimals,
missing values and the checks of directories are not written twice. One pass collects the labels. Each later pass sorts runs of 2^21 cells
into a spool, and fills each block of rows from its range of every run.

| option | outcome |
|---|---|
| Sort once, and keep the sorted cells | Their values depend on the pass's converter, and all cohorts would stay on disk for the night. |
| DuckDB's or Arrow's sort | A new dependency, or no spilling. |
| Rows in order of first appearance | `multiply` returns no IDs, and a rerun of a query would give another matrix. |
| Look up labels for each block | 35 s for the labels and 63 s for the sort. |
| **Look up each run's distinct labels** | 14 s and 28 s. |

Those are CPU times on a busy machine for 6e7 cells of 200,000 x 20,000 in Parquet, in an order with no locality. Filling the blocks took 5 to 11 s more.
With no memory budget, the peak was 0.66 GB. The sample for the centres costs one more read.

## Streams

A batch reads each input for its key, its sample and its upload, and a query may return another order each time. So a stream is copied once to a file.
Three faults would have scored only some rows:

- A read that fails leaves a stream half consumed. The error is therefore kept, and no second read is tried.
- A consumed stream looks empty. Any stream without rows is refused.
- DuckDB allows one open result for each connection, and keys are computed on four threads. Streams are read one at a time.

A stream that the caller has partly read cannot be detected.

## One copy of the weights

Features are permuted while they are uploaded, into the order of the first cohort with the same names. Sorted names would permute every cohort, even a single one.
The check of each pair still sees the cohort's own order, so bare weights beside two orders are refused as before.

With `missing_features`, all cohorts get the union of their columns. Padding to the models' names was rejected: the shape would show workers how many features
the models use. Because the union has columns that only other cohorts have, alignment is lenient and each pair is checked on its own names.
That option could hide a forgotten `intercept`, or a feature that was read as the row ID or is a partition key, so those weights are never dropped.

## Changed tests

- `test_batch_refuses_a_one_pass_stream` now expects the scores.
- `test_outputs_and_failures_are_those_of_separate_jobs` expects one pack for two orders of columns, where it expected two.

## Review

A second model, which wrote none of this, compared the scores with NumPy and pandas. output-path.md describes its random batches. It also tried stored matrices on either side,
a long table of 2.4 million shuffled rows, and 14 interrupted batches that were resumed with another set of cohorts. All scores were within the reported bound.

**One ignored option.** `ignore_columns` had no effect on a long table. With `missing_features`, a code that the user had listed there still counted in the scores. It is now refused.

The rewritten tests are as strict as before, but the one-pass stream had been the only test of two reads with different row counts. `test_function_that_returns_fewer_rows_is_refused` replaces it.
