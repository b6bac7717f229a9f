import math
import random

import numpy as np
import pytest

from privmm.field.crt import reduce_integers
from privmm.field.primes import MAX_POINT, PRIMES, count_primes
from tests.field.oracle import (
    INTEGER_DTYPES,
    build_layouts,
    centre_residues,
    copy_before_guard_page,
    draw_integers,
)
from tests.field.standalone_kernels import combine_residues


def test_primes_are_the_largest_below_4096():
    primes = [value for value in range(4095, 4000, -1) if all(value % divisor for divisor in range(2, 64))]
    assert list(PRIMES) == primes[:6]
    assert primes[5] - 1 == MAX_POINT


def test_prime_count_is_the_smallest_that_suffices():
    for count in range(1, 6):
        bound = math.prod(PRIMES[:count]) // 2
        assert (count_primes(bound), count_primes(bound + 1)) == (count, count + 1)
    assert (count_primes(0), count_primes(2**200)) == (1, 6)


@pytest.mark.parametrize("dtype", INTEGER_DTYPES)
@pytest.mark.parametrize("shape", [(0, 3), (3, 0), (1, 1), (40, 1), (17, 33), (2, 4200), (275, 530)])
def test_reduction_matches_integer_remainders(dtype, shape):
    values = draw_integers(np.random.default_rng(1), shape, dtype)
    expected = centre_residues([values.astype(np.int64)] * 6)
    for view in build_layouts(values):
        storage = np.full((6, shape[0], shape[1] + 1), 9999, np.int16)
        reduce_integers(view, storage[..., :-1])
        np.testing.assert_array_equal(storage[..., :-1], expected)
        assert (storage[..., -1] == 9999).all()


def test_reduction_of_every_int16():
    values, out = np.arange(-(2**15), 2**15).reshape(1, -1), np.empty((6, 1, 2**16), np.int16)
    reduce_integers(values.astype(np.int16), out)
    np.testing.assert_array_equal(out, centre_residues([values] * 6))


@pytest.mark.parametrize("prime_count", range(1, 7))
def test_combination_is_exact_up_to_the_limits(prime_count):
    half_modulus, rng = math.prod(PRIMES[:prime_count]) // 2, random.Random(prime_count)
    low, high = max(-half_modulus, -(2**63)), min(half_modulus, 2**63 - 1)
    values = [*range(low, low + 2000), *range(-3, 4), *(rng.randint(low, high) for _ in range(5000))]
    values += range(high - 2001, high + 1)
    for count in (0, 1, len(values)):
        residues = centre_residues([np.array(values[:count], object)] * prime_count)
        out = copy_before_guard_page(np.empty(count, np.int64))
        combine_residues(copy_before_guard_page(residues), out)
        assert out.tolist() == values[:count]


def test_invalid_arguments_are_rejected():
    out = np.empty((2, 3, 4), np.int16)
    for dtype in ("u2", "f8", ">i4"):
        with pytest.raises(ValueError, match="int8, int16, int32 or int64"):
            reduce_integers(np.zeros((3, 4), dtype), out)
    with pytest.raises(ValueError, match="out must be int16 of shape"):
        reduce_integers(np.zeros((3, 5), np.int8), out)
    with pytest.raises(ValueError, match="out must be int64 of shape"):
        combine_residues(out[:, 0], np.empty(3, np.int64))
