"""The rounding of decimals to integers, with a power of two for each row of features or column of weights."""

import math
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from privmm.chunks.format import get_item_dtype, get_item_size
from privmm.chunks.scales import EXPONENT_DTYPE
from privmm.client.scoring.feature_scales import EPSILON
from privmm.tolerance import Floats

_MIN_EXPONENT = -500
"""The product of two units does not underflow."""
_ZERO_ROW_EXPONENT = -2000
"""Its unit is 0 in float64, and so is the error bound of its scores."""


class IntegerRange(NamedTuple):
    """The limits of a row of features or a column of weights, from public facts alone."""

    value_bits: int
    max_norm: int
    """Euclidean. The square bounds a product's entries, by the Cauchy-Schwarz inequality."""

    @property
    def dtype(self) -> np.dtype[Any]:
        return get_item_dtype(get_item_size(self.value_bits))


def round_rows(values: Floats, limits: IntegerRange, integers: NDArray[Any]) -> NDArray[np.int16]:
    """Fill `integers`, and return exponents: row i is about integers[i] * 2**exponents[i].

    `values` is overwritten with its value in units of the integers. The errors are below 1 and not 1/2,
    because no value is rounded to 0: a feature that has lost its precision must not pass for a constant one.
    """
    limit = 2.0 ** (limits.value_bits - 1)
    maxima = np.maximum(values.max(axis=1, initial=0), -values.min(axis=1, initial=0))
    fractions, exponents = np.frexp(maxima)
    exponents += np.rint(fractions * limit) == limit
    exponents = np.maximum(exponents - (limits.value_bits - 1), _MIN_EXPONENT)
    values *= np.ldexp(1.0, -exponents)[:, None]
    # Rounding adds up to 1 to each value. The factor covers the float64 error of the norms.
    norm_limit = (limits.max_norm - math.sqrt(values.shape[1])) * (1 - 2.0**-30)
    shifts = np.frexp(np.sqrt(np.einsum("ij,ij->i", values, values)) / norm_limit)[1].clip(0)
    values *= np.ldexp(1.0, -shifts)[:, None]
    np.rint(values, out=integers, casting="unsafe")
    if (is_underflow := (integers == 0) & (values != 0)).any():
        integers[is_underflow] = np.sign(values[is_underflow])
    return np.where(maxima > 0, exponents + shifts, _ZERO_ROW_EXPONENT).astype(EXPONENT_DTYPE)


def compute_error_bounds(integers: NDArray[Any], errors: Floats, limits: IntegerRange) -> Floats:
    """Bound the error of each row of rounded weights times any row of rounded features, in integer units.

    With integers a, b and errors e, f, it is a.f + e.(b + f), where |e| < 1 and the norm of a is at most
    `max_norm`. The last term covers float64: the parsing, the centring, and the conversion of the product.
    """
    sums = np.abs(integers, dtype=np.float64).sum(axis=1) + np.abs(errors).sum(axis=1)
    float_errors = 8 * EPSILON * float(limits.max_norm) ** 2 * (sums > 0)
    return np.asarray(
        (1 + 2.0**-20) * (limits.max_norm * np.linalg.norm(errors, axis=1) + sums) + float_errors
    )
