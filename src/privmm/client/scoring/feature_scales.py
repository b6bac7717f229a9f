"""The centres of a cohort's features, and the scale factors that all cohorts of a batch share.

A feature is uploaded as (value - centre) * factor, and its weights as weight / factor. Each cohort has its
own centres, whose terms the client adds back. The factors are shared, so the weights are uploaded once.
Both affect only the precision. journal/tolerance.md compares the ways to choose the factors.
"""

from collections.abc import Iterable, Sequence
from fractions import Fraction
from typing import NamedTuple

import numpy as np

from privmm.tolerance import RELATIVE_LIMIT, SPREAD_ROW_COUNT, Floats, compute_nonzero_medians, select_evenly

EPSILON = 2.0**-52
_MAX_FACTOR = 2.0**300
"""With values of at most 1e100, every scaled value is finite."""
_MIN_TERM_FRACTION = 2.0**-8
_OUTLIER_RATIO = 64
"""To the median nonzero deviation. Heavy tails, such as troponin's, mostly stay below it."""
_DISPUTE_RATIO = 64
_MIN_TERM_VARIANCE = 4.0
"""In squared bits: that of normally distributed weights on standardised features."""
_PRIOR_TERM_SQUARES = 16.0
"""Added to a sum of squares, so that two terms that agree by chance show no small variance."""
_CONSTANT_DISAGREEMENT_BITS = 30.0
"""Between a cohort in which a feature is constant, and one in which it is not."""
_MAX_SIZE_VARIANCE = 16.0
"""Added for a model that has no undisputed feature. If none has one, the variances must still decide."""
_MAX_SURPRISE_BITS = 8.0
_ESTIMATE_ROUND_COUNT = 5


class Offsets(NamedTuple):
    """For each column of weights: the score of a cohort's centres."""

    values: Floats
    error_bounds: Floats
    parsing_bounds: Floats
    """To be added unless float64 holds all the cohort's values, which its first rows do not show."""


class CohortProfile(NamedTuple):
    centres: Floats
    """Medians, so the zeros of a sparse feature stay zeros."""
    spreads: Floats
    """The largest deviation that is no outlier, or 0 for a constant feature."""


def compute_offsets(centres: Floats, weights: Floats, is_exact: bool) -> Floats:
    """Return the fields of Offsets for each row of `centres`.

    `is_exact` says whether float64 holds the weights exactly.
    """
    # Unlike `@`, einsum wakes no BLAS threads, which would spin between the bands of a model.
    values = np.einsum("ij,jk->ik", centres, weights)
    term_sums = np.einsum("ij,jk->ik", np.abs(centres), np.abs(weights))
    errors = (len(weights) + 2) * EPSILON * term_sums
    for row, column in np.argwhere(errors > RELATIVE_LIMIT**2 * np.abs(values)):  # The terms cancel.
        terms = zip(centres[row].tolist(), weights[:, column].tolist(), strict=True)
        values[row, column] = sum(Fraction(centre) * Fraction(weight) for centre, weight in terms if weight)
        errors[row, column] = EPSILON * abs(values[row, column])
    parsing_bounds = 2 * EPSILON * term_sums
    return np.stack([values, errors + parsing_bounds * (not is_exact), parsing_bounds * is_exact], axis=1)


def create_profile(rows: Floats) -> CohortProfile:
    rows = np.sort(rows[select_evenly(len(rows), SPREAD_ROW_COUNT)], axis=0)
    # If half of the rows hold a placeholder, the median that is nearer to 0 is the real value.
    lower, upper = rows[(len(rows) - 1) // 2], rows[len(rows) // 2]
    centres = np.where(np.abs(lower) <= np.abs(upper), lower, upper)
    deviations = np.abs(rows - centres)
    is_ordinary = deviations <= _OUTLIER_RATIO * compute_nonzero_medians(deviations)
    return CohortProfile(centres, deviations.max(axis=0, where=is_ordinary, initial=0))


def _compute_term_variances(
    log_spreads: Floats, is_varying: Floats, log_weights: Floats, is_used: Floats
) -> Floats:
    """Return the variance of each model's log terms, in the cohort that it fits best."""
    counts = is_varying @ is_used
    sums = is_varying @ log_weights + log_spreads @ is_used
    squares = is_varying @ log_weights**2 + 2 * log_spreads @ log_weights + log_spreads**2 @ is_used
    squares += _PRIOR_TERM_SQUARES - sums**2 / np.maximum(counts, 1)
    return np.asarray((squares / np.maximum(counts - 1, EPSILON)).min(axis=0) + _MIN_TERM_VARIANCE)


def estimate_spreads(profiles: Sequence[CohortProfile], weights: Floats) -> Floats:
    """Return the spread that each feature has in a clean cohort, or 0 if it is constant there.

    Where the cohorts disagree, any of them may be bad, even the majority. The weights decide: the terms
    |weight| * spread of one model tend to have one size, which the undisputed features show. So each column
    of `weights` votes for the spread that gives its term that size, and counts by how even its terms are.
    """
    spreads = np.array([profile.spreads for profile in profiles if profile.spreads.any()])
    if not len(spreads):
        return np.zeros(len(weights))
    is_varying, is_used = spreads > 0, (weights != 0) & spreads.T.any(axis=1, keepdims=True)
    log_spreads, log_weights = (
        np.log2(np.where(is_varying, spreads, 1)),
        np.log2(np.where(is_used, abs(weights), 1)),
    )
    variances = _compute_term_variances(
        log_spreads, is_varying.astype(float), log_weights, is_used.astype(float)
    )
    known = np.where(is_varying | ~is_varying.any(axis=0), log_spreads, np.nan)
    lowest, estimates, highest = (
        np.nanmin(known, axis=0),
        np.nanmedian(known, axis=0),
        np.nanmax(known, axis=0),
    )
    has_constant = ~is_varying.all(axis=0)
    certainties = is_used / (
        1 + (highest - lowest + _CONSTANT_DISAGREEMENT_BITS * has_constant)[:, None] ** 2
    )
    totals = certainties.sum(axis=0) + EPSILON
    votes = is_used / (variances + np.minimum(1 / totals, _MAX_SIZE_VARIANCE)) ** 2
    votes /= np.where(votes.any(axis=1), votes.sum(axis=1), 1)[:, None]
    for _ in range(_ESTIMATE_ROUND_COUNT):
        terms = log_weights + estimates[:, None]
        estimates -= (votes * (terms - (certainties * terms).sum(axis=0) / totals)).sum(axis=1)
        estimates = estimates.clip(np.where(has_constant, -np.inf, lowest), highest)
    # If no cohort's spread is plausible, the cohorts in which the feature is constant are the clean ones.
    return np.where(
        is_varying.any(axis=0) & (estimates >= lowest - _MAX_SURPRISE_BITS), np.exp2(estimates), 0
    )


def is_disputed(profile: CohortProfile, spreads: Floats) -> bool:
    """Return whether the shared `spreads` are far from the cohort's own, and so may cost it precision."""
    default_spreads = np.maximum(np.abs(profile.centres), 1)
    own, shared = (np.where(item > 0, item, default_spreads) for item in (profile.spreads, spreads))
    return bool((np.maximum(own, shared) > _DISPUTE_RATIO * np.minimum(own, shared)).any())


def choose_factors(spreads: Floats, models: Iterable[Floats]) -> Floats:
    """Return a power of two for each feature, or 0 if no model uses it.

    Each model is divided by its largest term, so that models in different units count alike.
    """
    weights = np.zeros(len(spreads))
    for model in models:
        columns = np.abs(model)
        norms = (columns * spreads[:, None]).max(axis=0, initial=0)
        norms = np.where(norms > 0, norms, columns.max(axis=0, initial=0))
        is_used = columns.any(axis=1)
        with np.errstate(over="ignore"):
            columns /= np.where(norms > 0, norms, 1)
        weights = np.maximum(weights, is_used * columns.max(axis=1).clip(1 / _MAX_FACTOR, _MAX_FACTOR))
    # The error is least if a feature and its weight both get the square root of their term.
    terms = np.where(spreads > 0, (weights * spreads).clip(_MIN_TERM_FRACTION, 1), 1)
    return np.where(weights > 0, np.ldexp(1.0, np.frexp(weights / np.sqrt(terms))[1]), 0.0)


def choose_standardising_factors(spreads: Floats) -> Floats:
    """Return the factors that suit any model, at the price of precision for the features that it omits."""
    return np.asarray(np.ldexp(1.0, -np.frexp(spreads)[1]).clip(1 / _MAX_FACTOR, _MAX_FACTOR))
