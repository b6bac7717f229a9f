"""The algebra of dealing, against the direct path's tiles."""

import numpy as np
import pytest

from privmm.coding.dealing import compute_mac, compute_tile_macs, deal_tile, evaluate_subshares, rebuild_tiles
from privmm.coding.geometry import Slicing
from privmm.field.gemm import multiply_and_pack
from privmm.field.packing import pack_residues
from privmm.field.polynomial import build_vandermonde
from privmm.field.primes import PRIMES, get_packed_size
from privmm.field.tasks import unpack_rows

MAC_KEY = bytes(range(32))
EXPONENTS = [0, 7, 9, 10, 11]
RECIPIENT_POINT = 4050


def draw_residues(generator, *shape):
    return np.stack(
        [generator.integers(-(p // 2), p // 2 + 1, shape[1:], np.int16) for p in PRIMES[: shape[0]]]
    )


class Dealing:
    def __init__(self, slicing, dealer_count, seed=0):
        generator = self.generator = np.random.default_rng(seed)
        self.slicing, self.points = slicing, (generator.permutation(4050)[:dealer_count] + 1).tolist()
        powers = build_vandermonde([RECIPIENT_POINT], slicing.exponents, slicing.prime_count)

        def fill_uniform(prime_index, out):
            out[:] = draw_residues(generator, prime_index + 1, out.size)[-1]

        tiles = [draw_residues(generator, slicing.prime_count, len(EXPONENTS), n) for n in slicing.tile_sizes]
        self.expected_tiles = [multiply_and_pack(powers, tile)[0] for tile in tiles]
        self.macs = [
            compute_tile_macs(slicing, *item, [RECIPIENT_POINT], [MAC_KEY])[0] for item in enumerate(tiles)
        ]
        inputs = [deal_tile(slicing, tile, self.points, fill_uniform) for tile in tiles]
        assert sum(item.shape[1] for item in inputs) == slicing.dealer_size_bytes
        self.subshares = np.stack(
            [evaluate_subshares(slicing, rows, [3, RECIPIENT_POINT])[1] for rows in zip(*inputs, strict=True)]
        )

    def change_residue(self, row, error=1):
        """Change one residue of a random tile and prime to another valid one."""
        lengths, prime_count = self.slicing.slice_lengths, self.slicing.prime_count
        position = self.generator.integers(len(lengths))
        start = prime_count * sum(map(get_packed_size, lengths[:position]))
        packed = self.subshares[row, start : start + prime_count * get_packed_size(lengths[position])]
        values = unpack_rows(packed[None], prime_count, lengths[position])[0][:, 0]
        index = self.generator.integers(prime_count), self.generator.integers(lengths[position])
        values[index] += -error if values[index] > 0 else error
        packed[:] = pack_residues(values)

    def rebuild(self, rows):
        points = {int(row): self.points[row] for row in rows}
        tiles, wrong_rows = rebuild_tiles(self.slicing, self.subshares, points, MAC_KEY, self.macs)
        assert tiles is None or list(map(bytes, tiles)) == list(map(bytes, self.expected_tiles))
        return tiles is not None, wrong_rows


@pytest.mark.parametrize("tile_sizes", [[1], [5, 5, 3], [49, 50], [4096, 1001]])
@pytest.mark.parametrize(("slice_count", "mask_count"), [(1, 0), (1, 1), (7, 0), (7, 3), (180, 30)])
def test_any_threshold_of_subshares_gives_the_direct_tiles(tile_sizes, slice_count, mask_count):
    slicing = Slicing(3, EXPONENTS, slice_count, mask_count, tile_sizes, center=2000)
    dealing = Dealing(slicing, slicing.threshold + 3)
    rows = dealing.generator.permutation(slicing.threshold + 3)
    assert dealing.rebuild(rows[: slicing.threshold]) == (True, set())
    assert dealing.rebuild(rows[: slicing.threshold - 1]) == (False, set())


@pytest.mark.parametrize("fault", ["one residue", "garbage", "out of range", "a common codeword"])
def test_thirty_wrong_dealers_of_270_are_located(fault):
    dealing = Dealing(Slicing(4, EXPONENTS, 180, 30, [9000, 400]), 270)
    wrong_rows = set(dealing.generator.permutation(210)[:30].tolist())
    other = Dealing(dealing.slicing, 270)
    for row in wrong_rows:
        if fault == "one residue":
            dealing.change_residue(row)
        elif fault == "a common codeword":  # The zero polynomial.
            zeros = [pack_residues(np.zeros((4, n), np.int16)) for n in dealing.slicing.slice_lengths]
            dealing.subshares[row] = np.concatenate(zeros)
        else:
            dealing.subshares[row] = other.subshares[269 - row] if fault == "garbage" else 255
    assert not dealing.rebuild(range(210))[0]
    assert dealing.rebuild(range(270)) == (True, wrong_rows)


@pytest.mark.parametrize("seed", range(20))
def test_too_many_wrong_dealers_never_give_a_wrong_tile(seed):
    dealing = Dealing(Slicing(1, EXPONENTS, 3, 1, [3]), 8, seed)
    for row in range(3 + seed % 3):
        dealing.change_residue(row, error=row + 1)
    assert not dealing.rebuild(range(8))[0]


@pytest.mark.parametrize("seed", range(20))
def test_equal_errors_give_the_exact_tile_or_none(seed):
    """Equal errors in a threshold of subshares change only z. `rebuild` compares any tile that it gets."""
    dealing = Dealing(Slicing(1, EXPONENTS, 3, 1, [3]), 8, seed)
    wrong_count = 3 + seed % 3
    for row in range(wrong_count):
        dealing.change_residue(row)
    assert not dealing.rebuild(range(8))[0] or wrong_count >= dealing.slicing.threshold


def test_no_dealer_has_point_zero():
    with pytest.raises(ValueError, match="every point must be from 1"):
        deal_tile(Slicing(1, [0], 1, 1, [1]), np.zeros((1, 1, 1), np.int16), [0, 1], lambda *_: None)


@pytest.mark.parametrize("size", [1, 4095, 4096, 4225])
def test_a_shard_and_a_recipient_compute_the_same_mac_of_every_byte(size):
    generator, points = np.random.default_rng(size), list(range(1, 120))
    coefficients, keys = (
        draw_residues(generator, 3, len(EXPONENTS), size),
        [generator.bytes(32) for _ in points],
    )
    macs = compute_tile_macs(Slicing(3, EXPONENTS, 1, 1, [size]), 7, coefficients, points, keys)
    tiles = multiply_and_pack(build_vandermonde(points, EXPONENTS, 3), coefficients)
    assert macs == [compute_mac(key, 7, tile, 3) for key, tile in zip(keys, tiles, strict=True)]
    for index in range(tiles.shape[1]):
        tile = tiles[0].copy()
        tile[index] ^= 1
        assert compute_mac(keys[0], 7, tile, 3) != macs[0]
