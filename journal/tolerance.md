# The tolerance of a score, and scales that a bad cohort cannot set

This replaces the default tolerance and the choice of scales in [Rounding](rounding.md). Its check of zero products and its refusal of disputed cohorts were later replaced by [recomputation](bugs/known_k12_spread_of_delivered_scores.md), and the test of `export_weights` by [a list of affine steps](bugs/export_accepts_rbf_kernel.md).

## The problem

Centres and scales came from the first cohort of a batch. With pH 99999999 in `a_site`, the clean `b_site` was off by 50, and half of
its signs flipped. The tolerance was 1% of the mean sum of |a| x |b|, which the same value inflated, so the batch exited with 0.
Of the 80 cases written before the fix (`tests/client/test_bad_values.py` and `test_scoring_properties.py`), 60 failed.

## Centres

Each cohort now has its own medians. Their score, `centres @ weights`, is added back in float64, so the weights' matrix and its shares
are the same for all cohorts. The intercept is simply the weight of a feature whose centre is 1. Its column of zeros is still uploaded,
because whole numbers need the column and a shape must not show which kind the inputs are. Features are now centred without an intercept too.

- Sending the centres as one more row gives their score with 29 bits only, and an intercept cancels most of those.
- The offsets need the unrounded weights, which only the client has. So another process cannot read such a job, and it says so.
- If the centres' terms cancel, their sum is computed in fractions. Otherwise `[[1.5, 1.5]] @ [[1], [-1]]` has a bound above 0 and a tolerance of 0.

## The shared scales

A feature needs one scale for all cohorts, or else the weights are uploaded and shared once per cohort. Standardising suits any model
on one cohort, and scales from one model's weights suit any cohort. A grid needs both. The scales depend on the data only through one
number per model, its largest term, and so through each feature's spread. The question is which cohort's spread to believe.

The trial used the generator of the property test, with 1 or 2 clean cohorts, 1 to 3 bad ones, and dense, lasso and unstandardised models.
"Garbage" also multiplies every feature of the bad cohorts by its own factor from 1e-9 to 1e9. The table counts the batches in which the bound of some
clean row exceeded 0.1% of the spread, out of 800, or 80 at 1,500 features. Alone, no clean cohort did.

| Spread of a feature | 2 features | 4 | 12 | 40 | 1,500 | Garbage: 2 | 4 | 12 | 40 | 1,500 |
|---|---|---|---|---|---|---|---|---|---|---|
| None: the weights alone | 52 | 152 | 399 | 481 | 47 | 52 | 152 | 399 | 481 | 47 |
| The first cohort's | 34 | 79 | 134 | 142 | 18 | 42 | 106 | 187 | 232 | 28 |
| The largest | 74 | 172 | 315 | 351 | 45 | 76 | 165 | 310 | 364 | 44 |
| The smallest | 38 | 40 | 64 | 69 | 11 | 58 | 110 | 207 | 306 | 65 |
| The median | 28 | 48 | 79 | 80 | 15 | 38 | 84 | 164 | 301 | 61 |
| **The weights vote** | 2 | 0 | 0 | 0 | 0 | 0 | 1 | 0 | 0 | 0 |

No statistic of the cohorts alone works, because the bad ones may be the majority, and may be too small as well as too large. But the terms
of a trained model tend to have one size. So each model votes for the spread that gives a disputed term the size of its undisputed ones, within the
range that the cohorts show. Where they agree, the data alone decides.

Failures on the way, with the same generator:

- Weighting a model by the variance of its terms under the *current estimate* failed 17 of 800 garbage batches at 12 features. The estimate drifted to
  spreads that no cohort had, and that made an unstandardised model look even. Its variance in the *real* cohort that it fits best failed 1.
- Rounding each estimate to the nearest cohort's spread was worse, 30 of 800. Taking the single most likely cohort failed 40 of 500 ordinary batches, probably
  because a placeholder in a column that the clean cohort holds constant has no rival value.
- With every feature disputed, as when a cohort is multiplied by 1e30, all models were equally uncertain and the one with the most features won. That
  uncertainty is now capped.

Some batches cannot be decided. If one model uses only x and another only y, nothing says whether (1, 1) or (1e9, 1) is the clean cohort. One of them
is then refused. No score is wrong, because the check does not depend on the scales being good. Two ways to deliver both were set aside. Weights for each
cohort give up the reuse of shares, and doing that only when needed would show workers the dispute. Multiplying the disputed columns on the client has no bound on its cost.

**Heavy tails.** The guess was that a median deviation would do as the spread. On the 20,000 x 1,500 cohort of `tests/cli/test_clinical_models.py`, it made
troponin-like features dominate their rows:

| Spread | Largest error | Bound | Largest bound / tolerance |
|---|---|---|---|
| Median nonzero deviation | 4.5e-5 | 3.1e-3 | 0.62 |
| Largest deviation, which is not robust | 3.0e-6 | 1.9e-4 | 0.045 |
| Largest within 1,024 medians | 2.9e-6 | 1.9e-4 | 0.044 |
| **Largest within 64 medians** | 2.5e-6 | 1.4e-4 | 0.027 |

**Rows now fill their primes.** They were limited to what `precision_bits` needs, although the primes held up to 11 bits more for the product. At 16 bits that,
with the above, took this cohort's error from 0.0011 to 1.9e-4. Beyond 32,768 features, 24 bits need all six primes anyway, so the norm is limited there too.

## Where the check runs

The tolerance needs the scores: their spread, and each one's magnitude.

| Option for scaled inputs | Outcome |
|---|---|
| The coordinator multiplies 1,024 rows at submission | 8e10 multiply-adds for a full-size job before it is acknowledged. It lacks the offsets, and the magnitudes of other rows. |
| The client does, from a sample kept during the upload | A resumed batch, and the other parts, have no sample. Stored with the labels it is 160 MB per cohort. |
| **The client checks the delivered scores** | No extra product. The bound is one number per row times one per column. The verdict comes after the last block, so a file is withheld and a consumer's blocks are spooled. |

The last one also makes a refused pair look like any other to the workers. Converting and checking takes 4.4 to 6.5 ns per score, where converting took 1.7 to 1.8 (and once 6.1),
in three alternating runs of thread CPU time on a busy machine. Two bitmaps, 1/32 of the product's size, remember what is needed to name the rows.

Deviations from delivered scores have a trap. If an outlier makes a row so coarse that a model's features round to 0, all scores are equal and seem exact.
So no value is rounded to 0: it becomes 1 or -1, the noise shows as a tiny spread, and the product is refused. A lasso model on rare codes really has no spread,
and its scores may really be 0. The first rule took an integer product of 0 as exact if all the model's features were sparse. But `end - start` of two rare, large timestamps
also gives 0. The second rule compared such a row's bound with 0.1% of the sum of the weights' magnitudes. That is no part of the tolerance, and weights of
1 and -1.0000000001 on two codes that occur together delivered 0 for -1e-10. So did codes of 1 and 1.0000000001 under weights of 1 and -1.

An integer product of 0 is exact if the row has no nonzero term, and a single term cannot give 0. So the question is whether the row has two.

| Option | Outcome |
|---|---|
| Decide from the weights | The second example shows that the features can cancel alone. Refusing every model of two codes refuses ordinary lasso models. |
| Multiply the pattern of nonzero weights as extra columns | The shape would show workers which models are sparse. |
| Keep the pattern of nonzero features from the upload | A resumed batch, and the other parts, have none. |
| **Read the features again** | Only for a column without a spread whose offset is below 1,000 bounds. It costs one read for each such product, which was not timed, and it can delay a later group. |

Terms that cancel exactly, such as 0.5 and -0.5, are refused too in such a column. The spread still comes from the delivered scores. So if some sampled rows
score 1 and more of them cancel to 0 from -1e-10, the spread is 1, although that of the exact scores is 1e-10.

**Fixed-point inputs** are still checked at submission, because `submit` and HTTP callers are promised that. The worst-case bound would refuse the example of
docs/api.md at 12 bits: an estimated 8e-3 against a tolerance of 3.9e-3. A matrix of up to 2^22 entries now stores what rounding removed, as an int8 per entry, so the
coordinator computes the sampled rows' errors and bounds only the last 1/256. The example passes. Weights near 0.02 on 1,500 features at 14 bits, which the old
default accepted, are refused: their errors really are above 0.1% of the spread. In a batch, the coordinator marks such a job in place of refusing it.

## export_weights

The recipe `coef_[0]` was right for one of the four shapes of `coef_`. Reading attributes needs a rule for each estimator and step. Measuring needs none: the
score of 0 is the intercept, and the score of 2^100 in one feature gives its weight, exactly for a plain linear model. Random rows at 31 magnitudes then check the result.

A threshold on one feature passed that check at first. It was hidden by the other features' terms, so each feature is also checked alone. An encoder that
ignores unknown categories, or an imputer of -9999, is affine on every random row, so those are refused by their parameters.

## The whole path

`python -m benchmarks.scoring` ran once on a busy 32-core machine: 300 workers, T = 30, 30 liars, 3 clean cohorts and a bad one of 20,000 x 500 in four partitions,
and 10 scikit-learn models. All 30 clean products were delivered, and 6 of the bad cohort's 10. The largest error was 0.00094 of its tolerance. Exactly the 30 liars were excluded.
With 20,000 features, 4,000 rows and 6 workers, the largest error was 0.0018 of its tolerance.
