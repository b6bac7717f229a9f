# Rounding: a bound on the scores, and scales that nobody has to choose

## The problem

Version 0.1.0 reported the largest rounding error of an *input*. A large feature multiplies that error:
`[[250000, 1]]` times `[[2.5e-5], [0.5]]` at 14 fractional bits gave 0.5 in place of 6.75, with a reported error of
2.5e-5. And no single number of bits serves features whose scales span eight orders of magnitude.

## Where the bound is computed

The default tolerance is 1% of a column's mean sum of |a| x |b|. That sum needs each feature's magnitude beside its
own weight, and no product of norms gives it.

| Option | Outcome |
|---|---|
| Estimate the sum from stored norms, as mean(a) x column sum(b) | Passes the example above: it pairs 250,000 with 0.5, and allows an error of 625. |
| Bound the sum from below by the smallest feature | One unused code makes it 0, and refuses every job. |
| Store vectors of statistics at upload | Matrices of 0.1.0 and of the `.npy` route have none, so a second path is needed anyway. Every small upload pays for one more chunk. |
| Check in the client | An HTTP caller goes unchecked. |
| **The coordinator reads b and a sample of a at submission** | One path for every matrix. Exact jobs read nothing. The client extends its timeout by the bytes to be read. A full-size b and the sample take 1.0 CPU-second. |

The error of each entry is not stored, only its maximum. With that alone, every zero weight counts as wrong by half a
unit, which refuses sparse models and all-zero columns. Errors by column would fix that, but the readers convert blocks
whose columns they reorder afterwards, and a misplaced error would make the bound unsound. Two numbers that do not depend
on position are enough: the sum of the magnitudes that were rounded to zero, and whether any column vanished. The
coordinator sees where the zeros are. A matrix of 0.1.0 lacks both, and gets the coarser bound.

A wrong guess: that any reasonable model passes at 14 bits. Six weights near 0.1 on codes with 2% prevalence have a bound
of 2.0e-4 against a tolerance of 1.4e-4. The mean sum is small because most rows have no code, so the job is refused,
with the bits that it needs.

## The choice of scales

20,000 patients, 1,500 features of scales 1e-3 to 1e5, a third of them rare codes, and 12 logistic models
(`tests/cli/test_clinical_models.py`). Rows and columns are always scaled; the rows of the table differ in the features' scales.

| Scale of a feature | Largest error at 24 bits | Bound | Error at 16 bits | Bound |
|---|---|---|---|---|
| None | 32 | 1,400 | 67 | 360,000 |
| Its largest weight | 1.4e-4 | 2.0e-3 | 0.036 | 0.50 |
| The same, with each model divided by its largest term in a sample | 8.2e-5 | 1.8e-3 | 0.026 | 0.45 |
| **The same, with each term split evenly between feature and weight** | 4.1e-5 | 9.7e-4 | 0.010 | 0.25 |

The weights alone miss 1e-4, and a model in dollars takes the precision of one in log-odds. So a sample of the first cohort
is used too. It can only cost precision, and the bound says how much. The even split is limited to a factor of 16, because
another cohort may have larger values than the sample; a limit of 64 gained nothing.

Dividing a model by the 2-norm or the sum of its terms gave 5.2e-5 and 6.4e-5 in place of 4.1e-5. Adding the intercept on
the client, in place of a column of ones, changed nothing here. With every measurement shifted by five times its mean,
intercepts reach 107, and it lowered the error from 1.4e-4 to 8.0e-5. It is not built: the intercept would have to travel
with the job for a resumed batch, and integers need the column anyway. That data misses 1e-4 at 24 bits, and needs 25.

## What must not depend on values

- Treating whole numbers as exact int64, and decimals as 24 bits, would show workers six primes or five, and so whether a
  cohort holds a decimal. Always scaling would round integer CSVs that 0.1.0 multiplied exactly. So whole numbers stay
  exact under a `result_bits` that gives the same primes as scaling, and are scaled if their products might not fit.
- Public features times private scales would disclose the weights' magnitudes, and public weights would disclose the sample's.
  Each case leaves out the private input.
- The check for an ID column that was read as values compares values with names. On scaled values it would never match, so
  the client aligns and checks the weights before it scales them.
