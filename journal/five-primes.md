# Five primes for decimals at full width

## Problem

The default of 24 bits takes as many primes as two 24-bit matrices need. That is five up to 8,019 features, and six beyond.
But int64 caps the product at 63 bits, so the sixth prime adds only 5 bits to the 58 of five: 2.5 for each factor.
It costs a fifth more of every share, task and piece.

## Options

| option | outcome |
|---|---|
| A default of 23 bits | Five primes up to 32,077 features. It also drops a prime at narrower widths, such as 7 features, and coarsens inputs beside a `Matrix`. |
| Choose from the data's margin | Workers would learn about the values. |
| **Cap the count at five** | Only if the client scales both inputs, no `precision_bits` or `tolerance` is set, and there are at most 32,768 features. |

In exactly those cases the client recomputes a score that lacks precision, so the cap cannot cause a refusal for precision.
A numeric `tolerance` refuses instead, and therefore keeps six primes.

## Measured

The generator of `benchmarks.scoring` gave 1,500 patients with 20,000 features, and its five kinds of model. Figures are fractions of the default tolerance, for the worst model.

| primes | largest error | largest bound | bytes to workers | refused | recomputed scores: alone, beside a bad cohort |
|---|---|---|---|---|---|
| six | 0.00031 | 0.039 | 815 MB | 0 | 0, 998 |
| five | 0.0017 | 0.14 | 679 MB | 0 | 0, 998 |

The estimate had been a margin of 50. It is 7 for the proven bound, and 600 for the error.
A bound follows its row's norm. Among 200,000 such patients, the largest norm was 2.9 times that among 1,500, which is within the margin.

## Outliers

A row beyond the margin made each product read its whole cohort again: 40 reads of 4e9 cells for one placeholder. Six primes had the same cliff, four times further out.
The unproven rows are those with the largest units, which all models share. So one read now keeps the 256 coarsest rows for all models.
Any other unproven row still costs a read for each product.
