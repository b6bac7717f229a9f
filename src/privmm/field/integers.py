"""Integers stored in 1 to 8 bytes each: little-endian two's complement, row-major. NumPy only."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from privmm.field.primes import Bytes


def narrow_integers(values: NDArray[Any], item_size: int) -> Bytes:
    """Return `values`, which must fit, as flat bytes. The result may share memory with `values`."""
    dtype = np.dtype(f"<i{1 << (item_size - 1).bit_length()}")
    source = np.ascontiguousarray(values, dtype).reshape(-1)
    if item_size == dtype.itemsize:
        return source.view(np.uint8)
    # The elements of the destination overlap. They are written in ascending order, so each one overwrites
    # the sign extension of the previous one.
    data = np.empty(source.size * item_size + dtype.itemsize, np.uint8)
    np.ndarray(source.shape, dtype, data, strides=(item_size,))[:] = source
    return data[: source.size * item_size]
