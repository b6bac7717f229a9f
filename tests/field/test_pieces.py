import math

import numpy as np
import pytest

from privmm.field.bilinear_forms import BilinearForms
from privmm.field.integers import narrow_integers
from privmm.field.packing import pack_residues
from privmm.field.primes import PRIMES
from privmm.field.recovery import recover_blocks
from tests.field.oracle import centre_residues, copy_before_guard_page, draw_residues, multiply_reference


def pack_matrix(matrix):
    return copy_before_guard_page(pack_residues(matrix.reshape(len(matrix), -1)))


@pytest.mark.parametrize("is_worst_case", [False, True])
@pytest.mark.parametrize("shape", [(1, 1), (9001, 1), (130, 33), (3, 4096), (2, 8300)])
def test_forms_match_the_reference(shape, is_worst_case):
    rng = np.random.default_rng(0)
    u, v, matrix = (draw_residues(rng, (6, *size)) for size in ((4, shape[0]), (4, shape[1]), shape))
    if is_worst_case:
        u[:] = v[:] = matrix[:] = np.array(PRIMES)[:, None, None] // 2
    expected = (multiply_reference(u, matrix).astype(np.int64) * v).sum(axis=2)
    forms, packed = BilinearForms(u, v), pack_matrix(matrix)
    assert not forms.compute_errors(packed, expected).any()
    for index in np.ndindex(expected.shape):
        changed = expected.copy()
        changed[index] += 1
        assert forms.compute_errors(packed, changed).any()


@pytest.mark.parametrize(
    ("prime_count", "piece_count", "splits", "block_shape", "shape", "item_size"),
    [
        (1, 1, (1, 1), (1, 1), (1, 1), 1),
        (2, 7, (3, 1), (700, 1), (2098, 1), 3),
        (3, 12, (5, 4), (2, 3), (7, 8), 5),
        (4, 171, (7, 2), (3, 357), (21, 713), 6),
        (5, 1025, (2, 2), (5, 103), (9, 206), 8),
        (5, 512, (1, 1), (2, 512), (2, 512), 7),
    ],
)
def test_recovered_blocks_match_the_reference(
    prime_count, piece_count, splits, block_shape, shape, item_size
):
    rng = np.random.default_rng(1)
    matrix = draw_residues(rng, (prime_count, math.prod(splits), piece_count))
    pieces = draw_residues(rng, (prime_count, piece_count, math.prod(block_shape)))
    residues = multiply_reference(matrix, pieces).reshape(prime_count, *splits, *block_shape)
    residues = residues.transpose(0, 1, 3, 2, 4).reshape(prime_count, splits[0] * block_shape[0], -1)
    packed = [pack_matrix(piece) for piece in pieces.transpose(1, 0, 2)]
    outs = [copy_before_guard_page(np.zeros((*shape, size), np.uint8)) for size in (8, item_size)]
    for out in outs:
        recover_blocks(matrix, packed, splits, block_shape, np.array_split(out, 2))
    values = outs[0].view(np.int64)[:, :, 0]
    assert np.abs(values).max() <= math.prod(PRIMES[:prime_count]) // 2
    np.testing.assert_array_equal(
        centre_residues([values] * prime_count), residues[:, : shape[0], : shape[1]]
    )
    np.testing.assert_array_equal(outs[1].ravel(), narrow_integers(values, item_size))


def test_recovery_refuses_an_unchecked_piece():
    matrix, out = np.ones((1, 1, 1), np.int16), np.zeros((1, 2, 8), np.uint8)
    for piece, message in [(b"\0\0", "3 bytes"), (b"\xff\xff\xff", "out of range")]:
        with pytest.raises(ValueError, match=message):
            recover_blocks(matrix, [piece], (1, 1), (1, 2), [out])
