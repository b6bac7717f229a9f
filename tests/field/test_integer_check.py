import math

import numpy as np
import pytest

from privmm.field.integer_check import (
    CHECK_MODULUS,
    build_check_vector,
    get_random_size,
    multiply_vectors,
    project_rows,
    project_stored_rows,
)
from privmm.field.integers import narrow_integers
from privmm.field.primes import PRIMES
from tests.field.oracle import INTEGER_DTYPES, build_layouts, copy_before_guard_page, draw_integers


def draw_vector(rng, length):
    return build_check_vector(rng.bytes(get_random_size(length)))


def join_limbs(vector):
    return np.array([sum(limb << 22 * i for i, limb in enumerate(row)) for row in vector.tolist()], object)


@pytest.mark.parametrize("dtype", INTEGER_DTYPES)
@pytest.mark.parametrize("shape", [(0, 3), (3, 0), (1, 1), (300, 1), (2, 4200), (531, 83)])
def test_projection_matches_python_integers(dtype, shape):
    rng = np.random.default_rng(1)
    matrix, vector = draw_integers(rng, shape, dtype), draw_vector(rng, shape[0])
    expected = join_limbs(vector) @ matrix.astype(object) % CHECK_MODULUS
    for view in build_layouts(matrix):
        assert (join_limbs(project_rows(vector, view)) % CHECK_MODULUS).tolist() == expected.tolist()


@pytest.mark.parametrize("dtype", INTEGER_DTYPES)
def test_worst_case_sums_do_not_overflow(dtype):
    vector = build_check_vector(b"\xff" * get_random_size(3000))
    row = [np.iinfo(dtype).min, np.iinfo(dtype).max, -1] * 6
    expected = [3000 * (2**106 - 1) * value % CHECK_MODULUS for value in row]
    for view in build_layouts(np.array([row] * 3000, dtype)):
        assert join_limbs(project_rows(vector, view)).tolist() == expected


@pytest.mark.parametrize("item_size", range(1, 9))
def test_projection_of_stored_rows_equals_that_of_their_values(item_size):
    rng = np.random.default_rng(4)
    matrix, vector = draw_integers(rng, (150, 531), np.int64) >> 64 - 8 * item_size, draw_vector(rng, 150)
    stored = narrow_integers(matrix, item_size).reshape(*matrix.shape, item_size)
    parts = [copy_before_guard_page(part) for part in np.split(stored, [1, 70])]
    actual, expected = project_stored_rows(vector, parts), project_rows(vector, matrix)
    assert not ((join_limbs(actual) - join_limbs(expected)) % CHECK_MODULUS).any()


def test_inner_product_of_drawn_and_projected_vectors():
    rng = np.random.default_rng(2)
    vectors = draw_vector(rng, 700), project_rows(draw_vector(rng, 5), draw_integers(rng, (5, 700), np.int64))
    for x in vectors:
        for y in vectors:
            assert (
                multiply_vectors(x[::2], y[350:]) == join_limbs(x[::2]) @ join_limbs(y[350:]) % CHECK_MODULUS
            )


@pytest.mark.parametrize("error", [0, 1, 2**32, -(2**63), math.prod(PRIMES[:4])])
def test_only_the_exact_product_passes(error):
    rng = np.random.default_rng(3)
    a, b = draw_integers(rng, (30, 200), np.int16), draw_integers(rng, (200, 20), np.int32)
    product = a.astype(np.int64) @ b
    product[7:8, 11] += error
    u, v = draw_vector(rng, 30), draw_vector(rng, 20)
    expected = multiply_vectors(project_rows(u, a), project_rows(v, b.T))
    assert (multiply_vectors(project_rows(u, product), v) == expected) == (error == 0)


def test_length_mismatch_is_rejected():
    vector = build_check_vector(bytes(get_random_size(3)))
    with pytest.raises(ValueError, match="vector must be int32 of shape"):
        project_rows(vector, np.zeros((4, 2), np.int8))
    with pytest.raises(ValueError, match="y must be int32 of shape"):
        multiply_vectors(vector, vector[:2])
