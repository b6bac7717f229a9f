"""The primes, and the sizes that follow from them. This module does not import Numba.

A residue modulo a prime q is canonical: an int16 from -(q // 2) to q // 2. The leading axis of a residue
array is the prime axis, and its index i means PRIMES[i].
"""

import math

import numpy as np
from numpy.typing import NDArray

Residues = NDArray[np.int16]
Bytes = NDArray[np.uint8]
Buffer = bytes | bytearray | memoryview | Bytes

PRIMES = (4093, 4091, 4079, 4073, 4057, 4051)
MAX_POINT = PRIMES[-1] - 1


def count_primes(magnitude_bound: int) -> int:
    """Return how many primes represent every integer of absolute value at most `magnitude_bound`.

    The count is capped at len(PRIMES), which represents every int64.
    """
    for prime_count in range(1, len(PRIMES)):
        if magnitude_bound <= math.prod(PRIMES[:prime_count]) // 2:
            return prime_count
    return len(PRIMES)


def get_packed_size(residue_count: int) -> int:
    """Return the size in bytes of `residue_count` 12-bit residues of one prime."""
    return (3 * residue_count + 1) // 2
