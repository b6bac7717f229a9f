"""Privacy of the code, and mutations that the same checks must detect."""

import itertools
from typing import get_args

import numpy as np
import pytest
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes

from privmm.coding import masks, sharing
from privmm.coding.masks import KeyStream, Purpose, fill_from_key, fill_uniform
from privmm.coding.parameters import Code, Side
from privmm.field.primes import PRIMES
from tests.coding import share_audit
from tests.coding.pipeline import EncodedSide, create_layout, draw_points
from tests.coding.share_audit import AuditError, LoggedShare, audit_zero_shares, get_rank

TINY_PRIME = 7
TINY_CODES = [(1, 1, 1, 1), (2, 1, 1, 2), (1, 2, 1, 2), (3, 1, 2, 2), (1, 1, 3, 3), (2, 1, 2, 3)]
COLLUSION_THRESHOLD = 3


def is_view_independent(data_exponents, mask_columns, points):
    """Enumerate every input and every mask. `mask_columns` lists the exponents that each mask multiplies."""

    def enumerate_terms(columns):
        powers = np.array(
            [[sum(point**exponent for exponent in c) % TINY_PRIME for point in points] for c in columns]
        )
        return np.array(list(itertools.product(range(TINY_PRIME), repeat=len(columns)))) @ powers

    data_terms = enumerate_terms([[exponent] for exponent in data_exponents])
    views = (data_terms[:, None] + enumerate_terms(mask_columns)) % TINY_PRIME
    distributions = np.sort(views @ TINY_PRIME ** np.arange(len(points)), axis=1)
    return bool((distributions == distributions[0]).all())


def split_exponents(parameters, side):
    *splits, mask_count = parameters
    exponents = Code(*splits, mask_count, mask_count, 1).get_exponents(side)
    return exponents[:-mask_count], [[exponent] for exponent in exponents[-mask_count:]]


def list_coalitions(size):
    return list(itertools.combinations(range(1, TINY_PRIME), size))


@pytest.mark.parametrize("side", get_args(Side))
@pytest.mark.parametrize("parameters", TINY_CODES)
class TestTinyField:
    def test_t_shares_have_one_distribution_for_every_input(self, parameters, side):
        data, mask_columns = split_exponents(parameters, side)
        assert all(is_view_independent(data, mask_columns, c) for c in list_coalitions(len(mask_columns)))

    def test_t_plus_one_shares_depend_on_the_input(self, parameters, side):
        data, mask_columns = split_exponents(parameters, side)
        coalitions = list_coalitions(len(mask_columns) + 1)
        assert not all(is_view_independent(data, mask_columns, c) for c in coalitions)

    def test_removed_mask_is_detected(self, parameters, side):
        data, mask_columns = split_exponents(parameters, side)
        mutated = [[], *mask_columns[1:]]
        assert not all(is_view_independent(data, mutated, c) for c in list_coalitions(len(mask_columns)))


@pytest.mark.parametrize("side", get_args(Side))
@pytest.mark.parametrize("parameters", TINY_CODES[1:])
def test_reused_mask_is_detected_in_the_tiny_field(parameters, side):
    data, mask_columns = split_exponents(parameters, side)
    mutated = [mask_columns[0] + mask_columns[1], *mask_columns[2:]]
    assert not all(is_view_independent(data, mutated, c) for c in list_coalitions(len(mask_columns)))


@pytest.mark.parametrize("side", get_args(Side))
def test_mask_powers_are_invertible_for_coalitions_of_30(side):
    rng, exponents = np.random.default_rng(0), Code(27, 1, 2, 30, 30, 6).get_exponents(side)[-30:]
    for prime, _ in itertools.product(PRIMES, range(10)):
        powers = [[pow(point, exponent, prime) for exponent in exponents] for point in draw_points(rng, 30)]
        assert get_rank(powers, prime) == 30


def encode_zero_matrix():
    """Return the shares of five workers: both sides, two ranges, two inner parts and several tiles."""
    rng, shares = np.random.default_rng(0), []
    code = Code(2, 2, 2, COLLUSION_THRESHOLD, COLLUSION_THRESHOLD, 3)
    layout, points = create_layout(code, (0, 40, 79), (0, 200, 400), (0, 40, 79)), draw_points(rng, 5)
    for partition in (layout.a, layout.b):
        side, key_seed = partition.side, int(rng.integers(1 << 32))
        for index in range(partition.sharing_count):
            zeros = np.zeros((79, 400), np.int16)
            encoded = EncodedSide(np.random.default_rng(key_seed), partition, index, zeros)
            for tile_index, tile in enumerate(encoded.encode_tiles(points)):
                for (point, residues), prime_index in itertools.product(
                    zip(points, tile, strict=True), range(3)
                ):
                    values = residues[prime_index] if side == "a" else residues[prime_index].T
                    identifiers = encoded.sharing.id, side, code.splits, tile_index, PRIMES[prime_index]
                    shares.append(LoggedShare(f"worker-{point}", *identifiers, point, values))
    return shares


def test_shares_of_a_zero_matrix_pass_the_audit():
    shares = encode_zero_matrix()
    assert len({share.sharing_id for share in shares}) == 8
    audit_zero_shares(shares, COLLUSION_THRESHOLD)


def remove_mask(key, purpose, tile_index, out):
    fill_from_key(key, purpose, tile_index, out)
    out[:, : out.shape[1] // COLLUSION_THRESHOLD] = 0


def reuse_mask_within_tile(key, purpose, tile_index, out):
    fill_from_key(key, purpose, tile_index, out)
    size = out.shape[1] // COLLUSION_THRESHOLD
    out[:, :size] = out[:, -size:]


def reuse_masks_across_tiles(key, purpose, tile_index, out):
    fill_from_key(key, purpose, 0, out)


def reuse_masks_across_sharings(key, purpose, tile_index, out):
    fill_from_key(bytes(32), purpose, tile_index, out)


def reuse_stream_across_primes(key, purpose, tile_index, out):
    for prime_index, row in enumerate(out):
        fill_uniform(KeyStream(key, purpose, 0, tile_index).read, prime_index, row)


def remove_masks_of_last_prime(key, purpose, tile_index, out):
    fill_from_key(key, purpose, tile_index, out)
    out[-1] = 0


@pytest.mark.parametrize(
    ("mutation", "check"),
    [
        (remove_mask, share_audit.check_rank),
        (reuse_mask_within_tile, share_audit.check_rank),
        (reuse_masks_across_tiles, share_audit.check_rank),
        (reuse_masks_across_sharings, share_audit.check_rank),
        (reuse_stream_across_primes, share_audit.check_mask_reuse),
        (remove_masks_of_last_prime, lambda shares, _: share_audit.check_distribution(shares)),
    ],
)
def test_audit_detects_mutated_masks(monkeypatch, mutation, check):
    monkeypatch.setattr(sharing, "fill_from_key", mutation)
    with pytest.raises(AuditError):
        check(encode_zero_matrix(), COLLUSION_THRESHOLD)


def test_audit_detects_a_second_point_and_a_residue_that_is_not_canonical():
    first, *others = encode_zero_matrix()
    with pytest.raises(AuditError, match="saw the points"):
        share_audit.check_points([first._replace(point=first.point + 1), *others])
    with pytest.raises(AuditError, match="not canonical"):
        share_audit.check_distribution([first._replace(values=first.values % first.prime), *others])


def test_masks_have_no_modulo_bias():
    """Reducing 12-bit values modulo a prime would make 4096 - prime residues twice as frequent."""
    out = np.empty((len(PRIMES), 2_000_000), np.int16)
    fill_from_key(bytes(range(32)), Purpose.MASK, 0, out)
    for prime, row in zip(PRIMES, out, strict=True):
        counts, expected_count = np.bincount(row + prime // 2), row.size / prime
        assert counts.size == prime
        assert np.abs(counts - expected_count).max() < 6 * expected_count**0.5


def test_key_streams_are_disjoint():
    arguments = list(itertools.product(Purpose, range(len(PRIMES)), (0, 1, 1 << 16)))
    data = np.concatenate([KeyStream(bytes(32), *fields).read(1 << 18) for fields in arguments])
    assert np.unique(data.view(np.uint64)).size == data.size // 8


def test_a_key_stream_is_that_of_ctr_mode_from_its_first_byte():
    key, sizes = bytes(range(32)), (0, 5, 20, 12, 3, 300_001, 16)
    stream, counter = KeyStream(key, Purpose.PIECE_CHECK, 2, 3), bytes([0, 1, 0, 2, 0, 0, 0, 3]) + bytes(8)
    expected = Cipher(algorithms.AES256(key), modes.CTR(counter)).encryptor().update(bytes(sum(sizes)))
    assert b"".join(stream.read(size).tobytes() for size in sizes) == expected


def test_keys_do_not_depend_on_the_numpy_seed():
    keys = set()
    for _ in range(2):
        np.random.seed(0)
        keys.add(masks.draw_keys(2))
    assert len(keys) == 2
