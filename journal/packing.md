# Packing small models into one job

## The problem

The docs teach one file for each model. 1,000 one-column models took 82 s that way, and 3.3 s in one file. Each file paid for
an upload, a sharing, a job, a stream and a ledger entry, and its job moved one column.

## Where models are joined

| Option | Outcome |
|---|---|
| Join the files, and prepare the result as one model | Not built. Models list different features, and one bad cell would fail all. The choice of scales samples each file, so scores would depend on the packing. |
| **Prepare each model as if alone, and join the integers** | Each column already has its own exponent and error bound. The scores are bit for bit those of separate jobs. |

An invalid model could keep its place as columns of zeros, which would hide it from workers. But a rerun adopts jobs by their
names, and would deliver those zeros if the model had only been unreadable for a moment. So a pack is named by its valid members.

## Where scores are split

The first interface converted the whole pack, and asked a refusal for each model's columns, with a bitmap in the job's record. The
error bound and the column numbers in messages were still the pack's, and a consumer would have got the pack's shape and labels.
Now the integers go to a temporary file, and each model gets a `Job` that reads its columns. That job is checked and saved by the code
of any other, and the bitmap is gone. The file is needed because a stream cannot feed 2,000 open outputs.

One bound does belong to the whole job: that of the conversion of exact integers to float64. A packed model takes it from its own
largest score, which is never above the bound that it has alone.

## What is not packed

| Case | Reason |
|---|---|
| `fractional_bits`, or decimals beside an input with `value_bits` | The coordinator bounds the error from a whole matrix's largest rounding error, and samples fewer rows for a wider one. A neighbour could then refuse a model. Running refused models again alone would show workers the refusal. |
| `result_bits` | One model's overflow fails the job. |
| A `Matrix` | Its rounding error is the coordinator's to judge, and testing that error for 0 would depend on values. |
| A function | Its shape costs a call, which may load gigabytes. |
| Fewer than 8 models | A few jobs cost little, stream straight into their outputs, and keep their names in the list of jobs. The number was not tuned. |

Integers of 64 bits may overflow, which the coordinator refuses from a matrix's norms. Leaving them out would leave out every text
file of integers. So a refused pack falls back to a job for each model, which is as slow as before, for that cohort only. Bisecting
would be faster, with more uploads and code for a case that needs correcting anyway.

Each cohort packs the models that it is missing, and cohorts with the same layout and the same missing models share the packs. One
fixed set of packs would recompute 1,000 columns for one changed model.

## The cost of each model

After the first version, the batch took 25 s on a busy machine where the target was 13 s. All of the excess was in the client.

| Finding | Change | Gain by itself, on that machine |
|---|---|---|
| Each model converted every streamed block, on four threads that contended for the GIL. Its bitmaps took a byte for each bit. | Blocks of 32 MiB for the pack and again for each model, and flat bitmaps. | Samples in the conversion: 1,311 to 114. |
| A CSV model of 500 rows took 7.6 ms, mostly to try five delimiters on 200 lines and to start a thread. | A delimiter that a line lacks is not tried, and a single item needs no thread. | 7.6 to 5.3 ms. |
| The estimate of the free space opened each model twice more. | It uses the packs' sizes. | Not measured. |
| A text output took four durable writes: values, index, output and ledger entry. | One spool and one ledger entry for each job. | Three of four writes. |

A killed run loses the ledger entries of a pack's finished outputs, so its rerun computes that one job again.

A consumer may wait for another product, so a pool of four threads could hang it, and a thread for each model would be thousands.
The next model starts when the previous call returns, or after 20 ms.

## The result

The target is twice the time of one file, plus the time to write 1,000 outputs one after another. Seconds for a file each, against the
target, in three runs of `python -m benchmarks.packing` on a 32-core machine that ran nothing else:

| Models, outputs | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| npy, npy | 6.5 for 6.1 | 9.6 for 11.3 | 6.1 for 7.0 |
| CSV, Parquet | 11.4 for 10.3 | 19.2 for 15.3 | 11.1 for 11.7 |
| CSV, CSV | 15.8 for 18.5 | 14.3 for 18.6 | 13.5 for 20.3 |

Six of nine meet it, and the misses are 7%, 11% and 25%. The profile is now flat. Its largest item is the text reader, which examines 200
lines of each file in Python, on one thread. With `missing_weights` and a column that no model uses, or with cohorts that have no
column names, each model is read twice; that was not measured. The last change formats a pack's text on four threads in place of one,
and its gain by itself was not measured either.

## A thousand models

`python -m benchmarks.packing` scores 20,000 x 500 decimals against 1,000 one-column models, on 12 local workers. These are the ranges of
three runs on a 32-core AMD EPYC machine:

| Models, outputs | A file each | All in one file | Writing 1,000 outputs alone | Rerun with one model changed |
|---|---|---|---|---|
| npy, npy | 6.1 to 9.6 s | 2.3 to 3.9 s | 1.4 to 3.5 s | 2.5 to 2.9 s |
| CSV, Parquet | 11.1 to 19.2 s | 3.5 to 4.9 s | 3.2 to 5.4 s | 5.3 to 7.8 s |
| CSV, CSV | 13.5 to 15.8 s | 4.3 to 5.1 s | 10.0 to 10.1 s | 5.3 to 6.9 s |
