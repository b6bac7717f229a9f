"""What rounding to fixed point removed from a small matrix. It makes error bounds tight."""

import contextlib
from collections.abc import Callable, Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from privmm.chunks.scales import RESIDUAL_UNIT
from privmm.errors import InvalidInputError

MAX_RESIDUAL_COUNT = 1 << 22


def compute_residuals(
    blocks: Sequence[NDArray[Any]], fractional_bits: int, read_floats: Callable[[], NDArray[Any]]
) -> bytes | None:
    """Return the field of Scales, or None if the input cannot be read again or gives other values."""
    with contextlib.suppress(InvalidInputError):
        integers, values = np.concatenate(blocks), np.ldexp(read_floats(), fractional_bits)
        if values.shape == integers.shape and np.allclose(values, integers, rtol=2.0**-51, atol=0.5):
            return bytes(
                np.rint((values - integers) / RESIDUAL_UNIT).clip(-128, 127).astype(np.int8).tobytes()
            )
    return None
