"""The choice of scales, and the rounding of scaled decimals to integers of `precision_bits`.

Feature k is multiplied by 2**s[k] and its weights are divided by it, which changes no term of a score and
gives all features comparable units. Then each row of features, and each column of weights, is divided by
the power of two that makes its largest value fill the integers. Only the last step rounds.
"""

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


class RoundedRows(NamedTuple):
    """Row i is about `integers[i]` * 2**`exponents[i]`. The other fields are in units of that integer."""

    integers: NDArray[Any]
    exponents: Exponents
    max_errors: Floats
    underflow_sums: Floats
    """The sum of the magnitudes that were rounded to 0."""


def choose_feature_scales(magnitudes: Floats, models: Iterable[Floats]) -> Floats:
    """Return 2**s, or 0 for a feature that no model uses.

    `magnitudes` are the features' largest in a sample. They affect only the precision: each model is divided
    by its largest term, so that models in different units count alike.
    """
    weights = np.zeros(len(magnitudes))
    for model in models:
        for start in range(0, model.shape[1], 256):
            columns = np.abs(model[:, start : start + 256])
            norms = (columns * magnitudes[:, None]).max(axis=0, initial=0)
            norms = np.where(norms > 0, norms, columns.max(axis=0, initial=0))
            is_used = columns.any(axis=1)
            with np.errstate(over="ignore"):
                columns /= np.where(norms > 0, norms, 1)
            limits = 2.0**-_MAX_FEATURE_EXPONENT, 2.0**_MAX_FEATURE_EXPONENT
            weights = np.maximum(weights, is_used * columns.max(axis=1).clip(*limits))
    # The error is least if a feature and its weight both get the square root of their term.
    terms = np.where(magnitudes > 0, (weights * magnitudes).clip(_MIN_TERM_FRACTION, 1), 1)
    return np.where(weights > 0, np.ldexp(1.0, np.frexp(weights / np.sqrt(terms))[1]), 0.0)


def round_rows(values: Floats, precision_bits: int) -> RoundedRows:
    """Round each row at its own scale. `values` is overwritten."""
    limit = 2.0 ** (precision_bits - 1)
    maxima = np.maximum(values.max(axis=1, initial=0), -values.min(axis=1, initial=0))
    fractions, exponents = np.frexp(maxima)
    exponents += np.rint(fractions * limit) == limit
    exponents = np.maximum(exponents - (precision_bits - 1), _MIN_EXPONENT).astype(np.int32)
    values *= np.ldexp(1.0, -exponents)[:, None]
    integers = np.rint(values)
    values -= integers
    max_errors = np.abs(values, out=values).max(axis=1, initial=0)
    values *= integers == 0
    dtype = get_item_dtype(get_item_size(precision_bits))
    return RoundedRows(integers.astype(dtype), exponents, max_errors, values.sum(axis=1))
