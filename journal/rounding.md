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
with the job for a resumed batch, and integers need the column anyway.

## Features far from zero, and heavy tails

That miss of 1e-4 was the mild case. Blood pH is 7.4 +- 0.05, so its term is 150 times what it contributes, and the
intercept cancels it. Troponin is log-normal with a sigma above 1, so one value sets the scale of its whole row. Largest
errors at 24 bits, on 20,000 x 1,500 and 12 models, from a NumPy model of the rounding:

| Option | Log-normal, sigma 0.5 | Shifted by 5 means | A third within 0.3% to 30% of their mean | Sigma 1.5 |
|---|---|---|---|---|
| As above | 4.3e-5 | 1.5e-4 | 6.6e-4 | 4.6e-4 |
| The intercept added on the client | 4.3e-5 | 6.9e-5 | 4.4e-4 | 4.6e-4 |
| Features centred on their midrange | 4.1e-5 | 4.8e-5 | 5.9e-5 | 5.1e-4 |
| Centred on their median | 4.3e-5 | 4.3e-5 | 7.3e-5 | 8.1e-4 |
| The same, with the intercept on the client | 4.2e-5 | 4.4e-5 | 7.2e-5 | 8.1e-4 |
| Not centred; a row's root mean square fills 24 bits, its largest value up to 26 | 1.3e-5 | 3.6e-5 | 1.9e-4 | 1.3e-4 |
| The same, up to 30 | 4.3e-6 | 2.0e-5 | 8.5e-5 | 3.1e-5 |
| **Median and root mean square** | 2.5e-6 | 2.7e-6 | 2.9e-6 | 2.0e-5 |

The guess was that centring would do. It does nothing for tails. The primes were sized for 1,500 terms that are all at the
maximum, which no real row is. By Cauchy-Schwarz, limiting each row's and column's Euclidean norm gives the same bound on
the product, so the job declares it as `result_bits` and keeps its five primes. The price is a stored value of 4 bytes in place
of 3, and of 3 in place of 2 at 16 bits. The median keeps sparse codes sparse, and the midrange gave 1.1e-4 on another seed.

The cohort of `tests/cli/test_clinical_models.py` now mixes all of these. On a cluster its error fell from 6.3e-4 to 4.2e-6 and
its bound from 0.012 to 1.4e-4. At 16 bits, the error fell from 0.18 to 0.0011.

Centring happens in float64, so its error joins the proven bound. An intercept that cancels to nearly 0 would get a tiny
scale, which magnifies that error, so it counts as the model's largest term. Without `intercept` nothing is centred: a
column that only scaled jobs have would show workers that the inputs were not whole numbers.

## What must not depend on values

- Treating whole numbers as exact int64, and decimals as 24 bits, would show workers six primes or five, and so whether a
  cohort holds a decimal. Always scaling would round integer CSVs that 0.1.0 multiplied exactly. So whole numbers stay
  exact under a `result_bits` that gives the same primes as scaling, and are scaled if their products might not fit.
- Public features times private scales would disclose the weights' magnitudes, and public weights would disclose the sample's.
  Each case leaves out the private input.
- The check for an ID column that was read as values compares values with names. On scaled values it would never match, so
  the client aligns and checks the weights before it scales them.
