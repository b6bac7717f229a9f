# What turns a product into scores

## Problem

A scaled product becomes scores through centres, exponents, a precision and an order of features. Version 0.4.0 stored only the exponents. Each run and each part computed the
rest again, and applied it to whatever matrix or job had the expected name. Testers, who were models, got scores that were off by 0.96 and by 50, with bounds of 1e-6 and less.

## Design

| Fact | Where it is | Why there |
|---|---|---|
| Centres, and whether other cohorts set unsuitable factors | The label chunks of the features | They are patients' data, and must not decide what is shared. |
| A digest of the unrounded input | The label chunks of each scaled matrix | Offsets and recomputed scores use this run's reads, which must be those of the upload. |
| Layout, integer range, mode, unused columns, options of the model | The preparation key, which is in the names of both matrices and in the job's ID | A run that differs in any of them uploads and submits again. |
| The cohort's own columns | The name of its matrix, and the job's ID | The models decide which columns are read, and how a `#` line is. |
| Feature factors | The names of both matrices, and not the job's ID | They cancel in the product. A job stays valid when a new cohort changes them. |

`Preparer._create_centring` is the only source of offsets, and takes the centres from the job's own labels. This run's centres only fill a cache.
`BatchContext.check_pair` serves new, adopted and estimated products. An input whose read has failed fails every later read of the run, so a check that went on without it decides nothing.

## Options

| Option | Outcome |
|---|---|
| A digest of the centres in the names, as the tester proposed | Not built. Whether two parts share a cohort would depend on its values, which workers see. |
| The factors in the job's ID too | Not built. It is simpler by one function, but a repaired cohort would discard all running jobs, and workers would see whether the factors changed. |
| Store only the centres | Not enough. A query with a `privmm_version` may return another row order. A score that is recomputed after a misprediction is compared with nothing, so it would get another patient's ID. Hence the digests. |
| Compute every offset at delivery | Not built. A model that is not cached would be read once for each cohort. |
| Drop the read of the scales before an adopted job's keys are checked | Built, and failed an existing test: a model that changed after the adoption failed a product that could be delivered. |

## Costs

Four alternated runs of each version, with `as_float`, on 4 cores of a busy machine. Each cell is the median of the client's CPU-seconds, with the range.

| Batch | 0.4.0 | Now |
|---|---|---|
| 200 x 10, three models | 0.30 (0.29 to 0.34) | 0.31 (0.24 to 0.40) |
| Two cohorts of 60,000 x 300, two models of 100 columns | 3.8 (3.5 to 4.8) | 4.0 (3.0 to 4.6) |

Labels grow by 8 bytes for each feature. A rerun submits its running jobs again if a new input changes the layout, the mode or the used columns.
A function with a `privmm_version` may be called once more, for its column names. One failed read now fails an input that a later read would have saved.
All outputs, jobs and matrices of 0.4.0 have other keys, so the next run computes them again.

## Test

`tests/cli/test_batch_differential.py` runs each of 16 changes of inputs or options alone, in packs, in parts, and after an interrupted run. 11 fail on 0.4.0.
