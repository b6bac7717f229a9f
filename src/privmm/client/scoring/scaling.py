"""The choice of scales, and the rounding of scaled decimals to integers of `precision_bits`.

Feature k is reduced by a centre, whose term moves to the intercept. It is multiplied by 2**s[k] and its
weights are divided by it, which changes no term of a score and gives all features comparable units. Then each
row of features, and each column of weights, is divided by the power of two that makes it fill an
IntegerRange. The last step rounds to integers, and the first only in float64.
"""

import math
from collections.abc import Iterable
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from privmm.chunks.format import get_item_dtype, get_item_size
from privmm.chunks.scales import Exponents

Floats = NDArray[np.float64]

_MAX_FEATURE_EXPONENT = 300
_MIN_EXPONENT = -500
"""With values of at most 1e100, these limits keep every scaled value and every score finite."""
_MIN_TERM_FRACTION = 2.0**-8
_MIN_SPREAD_FRACTION = 2.0**-16
"""Of a feature's centre. It keeps the intercept's float64 error near the precision of the other terms."""
_MIN_CENTRED_ROW_COUNT = 32
"""A smaller sample says too little about a feature's spread."""
_EPSILON = 2.0**-52


class IntegerRange(NamedTuple):
    """The limits of a row of features or a column of weights, from public facts alone."""

    precision_bits: int
    value_bits: int
    max_norm: int | None = None
    """Euclidean. The square bounds a product's entries, by the Cauchy-Schwarz inequality."""


class FeatureScales(NamedTuple):
    """A feature's scaled value is (value - centre) * factor. The intercept is the last feature."""

    centres: Floats
    factors: Floats
    """Powers of two, or 0 for a feature that no model uses."""

    def scale_features(self, values: Floats) -> Floats:
        scaled = values - self.centres
        scaled *= self.factors
        return scaled

    def get_feature_errors(self) -> Floats:
        """Bound the parsing errors of scaled features, beyond what is relative to their own magnitude."""
        return _EPSILON * np.abs(self.centres) * self.factors


class RoundedRows(NamedTuple):
    """Row i is about `integers[i]` * 2**`exponents[i]`. The other fields are in units of that integer."""

    integers: NDArray[Any]
    exponents: Exponents
    max_errors: Floats
    underflow_sums: Floats
    """The sum of the magnitudes that were rounded to 0."""


def centre_weights(weights: Floats, centres: Floats) -> tuple[Floats, Floats]:
    """Return the weights for centred features, and a bound on the float64 error of each new intercept."""
    if not centres.any():
        return weights, np.zeros(weights.shape[1])
    terms = np.append(centres[:-1], 1.0)
    errors = (len(terms) + 2) * _EPSILON * (np.abs(terms) @ np.abs(weights))
    return np.vstack([weights[:-1], terms @ weights]), errors


def choose_feature_scales(sample: Floats, models: Iterable[Floats], has_intercept: bool) -> FeatureScales:
    """`sample` holds rows of features, without the intercept's column. It affects only the precision.

    A centre is the median, so the zeros of a sparse feature stay zeros. Each model is divided by its largest
    term, so that models in different units count alike.
    """
    centres = np.zeros(sample.shape[1])
    if has_intercept and len(sample) >= _MIN_CENTRED_ROW_COUNT:
        centres = np.quantile(sample[:: 1 + len(sample) // 512], 0.5, axis=0, method="lower")
    magnitudes = np.maximum(
        np.abs(sample - centres).max(axis=0, initial=0), _MIN_SPREAD_FRACTION * np.abs(centres)
    )
    if has_intercept:
        centres, magnitudes = np.append(centres, 0.0), np.append(magnitudes, 1.0)
    weights = np.zeros(len(magnitudes))
    for model in models:
        for start in range(0, model.shape[1], 256):
            columns = np.abs(centre_weights(model[:, start : start + 256], centres)[0])
            norms = (columns * magnitudes[:, None]).max(axis=0, initial=0)
            norms = np.where(norms > 0, norms, columns.max(axis=0, initial=0))
            if centres.any():
                # The intercept may cancel to 0, and a factor near 0 would magnify its float64 error.
                columns[-1] = norms
            is_used = columns.any(axis=1)
            with np.errstate(over="ignore"):
                columns /= np.where(norms > 0, norms, 1)
            limits = 2.0**-_MAX_FEATURE_EXPONENT, 2.0**_MAX_FEATURE_EXPONENT
            weights = np.maximum(weights, is_used * columns.max(axis=1).clip(*limits))
    # The error is least if a feature and its weight both get the square root of their term.
    terms = np.where(magnitudes > 0, (weights * magnitudes).clip(_MIN_TERM_FRACTION, 1), 1)
    factors = np.where(weights > 0, np.ldexp(1.0, np.frexp(weights / np.sqrt(terms))[1]), 0.0)
    return FeatureScales(centres, factors)


def round_rows(values: Floats, integer_range: IntegerRange) -> RoundedRows:
    """Round each row at its own scale. `values` is overwritten."""
    _, value_bits, max_norm = integer_range
    limit = 2.0 ** (value_bits - 1)
    maxima = np.maximum(values.max(axis=1, initial=0), -values.min(axis=1, initial=0))
    fractions, exponents = np.frexp(maxima)
    exponents += np.rint(fractions * limit) == limit
    exponents = np.maximum(exponents - (value_bits - 1), _MIN_EXPONENT).astype(np.int32)
    values *= np.ldexp(1.0, -exponents)[:, None]
    if max_norm is not None:
        # Rounding adds up to 1/2 to each value. The factor covers the float64 error of the norms.
        norm_limit = (max_norm - math.sqrt(values.shape[1]) / 2) * (1 - 2.0**-30)
        shifts = np.frexp(np.sqrt(np.einsum("ij,ij->i", values, values)) / norm_limit)[1].clip(0)
        values *= np.ldexp(1.0, -shifts)[:, None]
        exponents += shifts
    integers = np.rint(values)
    values -= integers
    max_errors = np.abs(values, out=values).max(axis=1, initial=0)
    values *= integers == 0
    dtype = get_item_dtype(get_item_size(value_bits))
    return RoundedRows(integers.astype(dtype), exponents, max_errors, values.sum(axis=1))
