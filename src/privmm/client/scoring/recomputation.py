"""Scores that the client computes from the unrounded inputs, each with a proven bound on its error."""

import math
from fractions import Fraction
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from privmm.client.scoring.feature_scales import EPSILON
from privmm.errors import InvalidInputError
from privmm.tolerance import RELATIVE_LIMIT, Floats, Indexes, bound_spreads

_MIN_MAGNITUDE = 2.0**-500
"""A smaller nonzero factor counts as this in a bound, which therefore covers a term that underflows."""


class Inputs(NamedTuple):
    """Some rows of features, and the aligned weights, both with the intercept."""

    features: Floats
    weights: Floats
    is_exact: bool
    """Whether float64 holds all their values. Otherwise each is the float64 nearest to its true value."""


def _get_magnitudes(values: Floats) -> Floats:
    return np.asarray(np.maximum(np.abs(values), _MIN_MAGNITUDE) * (values != 0))


def recompute_scores(
    inputs: Inputs, scores: Floats, bounds: Floats, is_selected: NDArray[np.bool_], limits: Floats
) -> None:
    """Overwrite `scores` and their `bounds` at `is_selected`.

    A score whose float64 sum may miss both its column's limit and RELATIVE_LIMIT is summed in fractions.
    """
    rows, columns = np.flatnonzero(is_selected.any(axis=1)), np.flatnonzero(is_selected.any(axis=0))
    used = np.flatnonzero(inputs.weights[:, columns].any(axis=1))
    features, weights = inputs.features[np.ix_(rows, used)], inputs.weights[np.ix_(used, columns)]
    is_needed = is_selected[np.ix_(rows, columns)]
    values, term_sums = features @ weights, _get_magnitudes(features) @ _get_magnitudes(weights)
    errors = (len(weights) + 2) * EPSILON * term_sums
    is_imprecise = errors > np.maximum(limits[columns], RELATIVE_LIMIT / 2 * np.abs(values))
    for row, column in np.argwhere(is_needed & is_imprecise):
        terms = np.flatnonzero((features[row] != 0) & (weights[:, column] != 0))
        pairs = zip(features[row, terms].tolist(), weights[terms, column].tolist(), strict=True)
        total = sum(Fraction(feature) * Fraction(weight) for feature, weight in pairs)
        values[row, column], errors[row, column] = total, math.ulp(total) if total else 0.0
    values, errors = values[is_needed], (errors + 2 * EPSILON * term_sums * (not inputs.is_exact))[is_needed]
    if (np.abs(values - scores[is_selected]) > errors + bounds[is_selected]).any():
        raise InvalidInputError("the inputs changed while they were read")
    scores[is_selected], bounds[is_selected] = values, errors


def recompute_spreads(inputs: Inputs, columns: Indexes) -> Floats:
    """Return lower bounds on the spreads of `columns`. Equal float64 features count as equal."""
    used = np.flatnonzero(inputs.weights[:, columns].any(axis=1))
    features, weights = inputs.features[:, used], inputs.weights[np.ix_(used, columns)]
    centres = np.sort(features, axis=0)[len(features) // 2]
    deviations = features - centres
    errors = (len(weights) + 4) * _get_magnitudes(deviations)
    if not inputs.is_exact:
        errors += (np.abs(features) + np.abs(centres)) * (deviations != 0)
    return bound_spreads(deviations @ weights, EPSILON * (errors @ _get_magnitudes(weights)))
