"""The dealers' inputs, against NumPy's evaluation of the dealing's polynomial."""

import numpy as np
import pytest

from privmm.coding.dealing import deal_tile
from privmm.coding.geometry import Slicing
from privmm.field.packing import pack_residues
from privmm.field.primes import PRIMES
from tests.coding.test_dealing import EXPONENTS, draw_residues


@pytest.mark.parametrize("is_extreme", [False, True])
@pytest.mark.parametrize(
    ("slice_count", "mask_count", "size", "dealer_count"),
    [(1, 0, 1, 1), (1, 1, 130, 4), (2, 3, 700, 23), (213, 30, 64_000, 45), (1000, 101, 30_001, 25)],
)
def test_the_dealers_inputs_are_the_values_of_the_polynomial(
    slice_count, mask_count, size, dealer_count, is_extreme
):
    """The points include the center, pairs around it, and points without a partner."""
    generator, slicing = np.random.default_rng(0), Slicing(2, EXPONENTS, slice_count, mask_count, [size], 15)
    points, [length] = [15, *range(1, 15), *range(17, 80, 2)][:dealer_count], slicing.slice_lengths
    padded = draw_residues(generator, 2, len(EXPONENTS), slice_count * length)
    masks = draw_residues(generator, 2, mask_count, len(EXPONENTS) * length)
    if is_extreme:
        padded[:] = masks[:] = np.array(PRIMES[:2])[:, None, None] // 2
    inputs = deal_tile(slicing, padded[..., :size], points, lambda n, out: np.copyto(out, masks[n].ravel()))
    padded[..., size:] = 0
    slices = padded.reshape(2, -1, slice_count, length).swapaxes(1, 2).reshape(2, slice_count, -1)
    expected = []
    for prime, terms in zip(PRIMES, np.concatenate([masks, slices], axis=1), strict=False):
        powers = np.array([[pow(point - 15, n, prime) for n in range(len(terms))] for point in points])
        expected.append((powers @ terms + prime // 2) % prime - prime // 2)
    assert np.array_equal(inputs, list(map(pack_residues, np.stack(expected, axis=1).astype(np.int16))))


def test_the_input_of_the_dealer_at_the_center_is_a_mask():
    coefficients, slicing = np.ones((1, 1, 2), np.int16), Slicing(1, [0], 1, 1, [2], center=5)
    inputs = deal_tile(slicing, coefficients, [5], lambda _, out: out.fill(7))
    assert bytes(inputs[0]) == bytes(pack_residues(np.full((1, 2), 7, np.int16)))
