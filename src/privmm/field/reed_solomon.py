"""Finds the wrong values of a polynomial, from the syndromes of the Reed-Solomon code of its points."""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from privmm.field.polynomial import build_interpolation_matrix, build_vandermonde
from privmm.field.primes import PRIMES, Residues


def locate_errors(points: Sequence[int], values: Residues, coefficient_count: int) -> set[int]:
    """Return the indexes of the nonzero `points` at which a column of `values` (p, points, n) is wrong.

    Each column holds the values of one polynomial. If it has more than (len(points) - coefficient_count) / 2
    errors, it adds no index, or by chance wrong ones.
    """
    count, prime_count, indexes = len(points), len(values), set[int]()
    powers = build_vandermonde(points, range(count - coefficient_count), prime_count).astype(np.int64)
    # These weights give a polynomial's coefficient of degree count - 1. That of x^j f(x) is 0.
    weights = build_interpolation_matrix(points, [count - 1], prime_count).astype(np.int64)
    for prime, prime_powers, prime_weights, words in zip(PRIMES, powers, weights, values, strict=False):
        for syndromes in ((prime_powers.T * prime_weights) @ words % prime).T:
            locator = _find_recurrence(syndromes, prime)
            if 1 < len(locator) <= len(syndromes) // 2 + 1:
                roots = np.flatnonzero(prime_powers[:, : len(locator)] @ locator[::-1] % prime == 0)
                if len(roots) == len(locator) - 1:
                    indexes.update(roots.tolist())
    return indexes


def _find_recurrence(sequence: NDArray[np.int64], prime: int) -> NDArray[np.int64]:
    """Return the shortest c with c[0] = 1 and sum c[i] sequence[n - i] = 0, by Berlekamp and Massey."""
    current = np.zeros(len(sequence) + 1, np.int64)
    current[0] = 1
    previous, order, shift = current, 0, 1
    for index in range(len(sequence)):
        if discrepancy := int(current[: order + 1] @ sequence[index - order : index + 1][::-1] % prime):
            corrected = current.copy()
            corrected[shift:] = (current[shift:] - discrepancy * previous[:-shift]) % prime
            if 2 * order <= index:
                previous, order, shift = current * pow(discrepancy, -1, prime) % prime, index + 1 - order, 0
            current = corrected
        shift += 1
    return current[: order + 1]
