"""Scores that the client computes from the unrounded inputs, each with a proven bound on its error."""

import math
from collections.abc import Iterable
from fractions import Fraction
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from privmm.client.formats.values import Exactness
from privmm.client.scoring.feature_scales import EPSILON
from privmm.client.scoring.models import AlignedWeights
from privmm.errors import FailureKind, InvalidInputError
from privmm.tolerance import RELATIVE_LIMIT, Floats, Indexes, bound_spreads

_MIN_MAGNITUDE = 2.0**-500
"""A smaller nonzero factor counts as this in a bound, which therefore covers a term that underflows."""


class Inputs(NamedTuple):
    """Some rows of features, and the aligned weights, both with the intercept."""

    features: Floats
    weights: AlignedWeights
    features_exactness: Exactness

    @property
    def weights_exactness(self) -> Exactness:
        return self.weights.source.converter.get_exactness()

    @property
    def is_exact(self) -> bool:
        return self.features_exactness.is_exact and self.weights_exactness.is_exact


def _get_magnitudes(values: Floats) -> Floats:
    return np.asarray(np.maximum(np.abs(values), _MIN_MAGNITUDE) * (values != 0))


def _sum_terms(inputs: Inputs, pairs: Iterable[tuple[float, float]]) -> tuple[float, float]:
    """Return the sum of the pairs' products, and its error bound. Only an unknown true value adds to that."""
    total, error = Fraction(0), 0.0
    for feature, weight in pairs:
        true_feature = inputs.features_exactness.find_true_value(feature)
        true_weight = inputs.weights_exactness.find_true_value(weight)
        if true_feature is None or true_weight is None:
            total += Fraction(feature) * Fraction(weight)
            error += 2 * EPSILON * max(abs(feature), _MIN_MAGNITUDE) * max(abs(weight), _MIN_MAGNITUDE)
        else:
            total += true_feature * true_weight
    return float(total), error + (math.ulp(total) if total else 0.0)


def recompute_scores(
    inputs: Inputs, scores: Floats, bounds: Floats, is_selected: NDArray[np.bool_], limits: Floats
) -> None:
    """Overwrite `scores` and their `bounds` at `is_selected`.

    A score whose float64 sum may miss both its column's limit and RELATIVE_LIMIT is summed in fractions.
    """
    for columns, band in inputs.weights.iterate_bands(np.asarray(is_selected.any(axis=0))):
        _recompute_band(
            inputs, band, scores[:, columns], bounds[:, columns], is_selected[:, columns], limits[columns]
        )


def _recompute_band(
    inputs: Inputs,
    band: Floats,
    scores: Floats,
    bounds: Floats,
    is_selected: NDArray[np.bool_],
    limits: Floats,
) -> None:
    rows, columns = np.flatnonzero(is_selected.any(axis=1)), np.flatnonzero(is_selected.any(axis=0))
    used = np.flatnonzero(band[:, columns].any(axis=1))
    features, weights = inputs.features[np.ix_(rows, used)], band[np.ix_(used, columns)]
    is_needed = is_selected[np.ix_(rows, columns)]
    values, term_sums = features @ weights, _get_magnitudes(features) @ _get_magnitudes(weights)
    errors = (len(weights) + 2 + 2 * (not inputs.is_exact)) * EPSILON * term_sums
    is_imprecise = errors > np.maximum(limits[columns], RELATIVE_LIMIT / 2 * np.abs(values))
    for row, column in np.argwhere(is_needed & is_imprecise):
        terms = np.flatnonzero((features[row] != 0) & (weights[:, column] != 0))
        pairs = zip(features[row, terms].tolist(), weights[terms, column].tolist(), strict=True)
        values[row, column], errors[row, column] = _sum_terms(inputs, pairs)
    values, errors = values[is_needed], errors[is_needed]
    if (np.abs(values - scores[is_selected]) > errors + bounds[is_selected]).any():
        raise InvalidInputError("the inputs changed while they were read", kind=FailureKind.CHANGED_INPUT)
    scores[is_selected], bounds[is_selected] = values, errors


def recompute_spreads(inputs: Inputs, columns: Indexes) -> Floats:
    """Return lower bounds on the spreads of `columns`. Equal float64 features count as equal."""
    is_needed = np.isin(np.arange(inputs.weights.shape[1]), columns)
    bands = inputs.weights.iterate_bands(is_needed)
    return np.concatenate([_bound_band_spreads(inputs, band[:, is_needed[part]]) for part, band in bands])


def _bound_band_spreads(inputs: Inputs, band: Floats) -> Floats:
    used = np.flatnonzero(band.any(axis=1))
    features, weights = inputs.features[:, used], band[used]
    centres = np.sort(features, axis=0)[len(features) // 2]
    deviations = features - centres
    errors = (len(weights) + 4) * _get_magnitudes(deviations)
    if not inputs.is_exact:
        errors += (np.abs(features) + np.abs(centres)) * (deviations != 0)
    return bound_spreads(deviations @ weights, EPSILON * (errors @ _get_magnitudes(weights)))
