"""Dealing: a second polynomial, through which workers compute each other's shares. Nothing here is secret.

The flat residues of one tile of a sharing f(x) are cut into m slices f_k(x). With T uniform polynomials
z_t(x) that have f's exponents:

    F(y, x) = sum_{t<T} z_t(x) (y - c)^t + sum_{k<m} f_k(x) (y - c)^(T + k)

The dealer at point y gets the coefficients of F(y, .), and serves the subshare F(y, x) to the recipient at
point x. Any m + T subshares give every f_k(x), which together are the recipient's tile. The z_t have the
lowest exponents, so the inputs of any T dealers are uniform whatever f is, even with one of them at c.
The public center c lies amid the dealers' points, since y and 2c - y are evaluated for the cost of one.
"""

import itertools
import secrets
from collections.abc import Callable, Iterator, Sequence
from functools import cache, lru_cache
from typing import NamedTuple

import numpy as np
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from privmm.coding.geometry import Slicing
from privmm.coding.parameters import divide_up
from privmm.field.gemm import multiply, multiply_and_pack
from privmm.field.ghash import DIGEST_SIZE, HAS_GHASH, digest_product
from privmm.field.packing import pack_residues, unpack_residues
from privmm.field.panels import BLOCK_DEPTH
from privmm.field.polynomial import build_interpolation_matrix, build_vandermonde
from privmm.field.primes import MAX_POINT, Buffer, Bytes, Residues, get_packed_size
from privmm.field.reed_solomon import locate_errors
from privmm.field.slice_evaluation import evaluate_slices
from privmm.field.tasks import unpack_rows

_NONCE_SIZE_BYTES = 12
_MAC_BLOCK_LENGTH = 4096
_MAC_GROUP_SIZE = 30
"""Without `digest_product`, a tile is encoded for this many recipients at a time."""
_PROJECTION_COUNT = 2
"""Each misses a wrong subshare with probability about 1/p. A miss costs only the direct path."""


class RebuiltTiles(NamedTuple):
    tiles: list[Bytes] | None
    """Packed as on the direct path. None if the subshares do not give the right MACs."""
    wrong_rows: set[int]
    """The subshares that were found wrong. Without `tiles`, some of them may be right."""


def compute_mac(key: bytes, position: int, tile: Bytes, prime_count: int) -> bytes:
    """Return the AES-GMAC of the packed tile at `position` in a dealing. `key` must serve one dealing.

    The message is the tile in blocks of _MAC_BLOCK_LENGTH residues, each with all its primes.
    """
    rows, block_bytes = tile.reshape(prime_count, -1), get_packed_size(_MAC_BLOCK_LENGTH)
    blocks = [rows[:, start : start + block_bytes] for start in range(0, rows.shape[1], block_bytes)]
    return _compute_gmac(key, position, np.concatenate(blocks, axis=None))


def compute_tile_macs(
    slicing: Slicing, position: int, coefficients: Residues, points: Sequence[int], keys: Sequence[bytes]
) -> list[bytes]:
    """Return `compute_mac` of the tile of each of `points`."""
    prime_count, exponent_count, size = coefficients.shape
    powers = build_powers(tuple(points), tuple(slicing.exponents), prime_count)
    if HAS_GHASH and exponent_count <= BLOCK_DEPTH and size >= _MAC_BLOCK_LENGTH and is_mac_kernel_correct():
        return _compute_digest_macs(position, powers, coefficients, keys)
    return _compute_library_macs(position, powers, coefficients, keys)


@cache
def is_mac_kernel_correct() -> bool:
    """Whether the project's own GHASH gives the library's MACs on this processor. It needs HAS_GHASH."""
    generator = np.random.default_rng(0)
    powers, coefficients = (
        generator.integers(-2000, 2000, shape, np.int16)
        for shape in ((2, 3, 5), (2, 5, _MAC_BLOCK_LENGTH + 1))
    )
    arguments = 1, powers, coefficients, [generator.bytes(32) for _ in range(3)]
    return _compute_digest_macs(*arguments) == _compute_library_macs(*arguments)


def _compute_library_macs(
    position: int, powers: Residues, coefficients: Residues, keys: Sequence[bytes]
) -> list[bytes]:
    tiles = (
        tile
        for first in range(0, len(keys), _MAC_GROUP_SIZE)
        for tile in multiply_and_pack(powers[:, first : first + _MAC_GROUP_SIZE], coefficients)
    )
    return [compute_mac(key, position, tile, len(powers)) for key, tile in zip(keys, tiles, strict=True)]


def _compute_digest_macs(
    position: int, powers: Residues, coefficients: Residues, keys: Sequence[bytes]
) -> list[bytes]:
    """A digest replaces the whole blocks of each message, which changes only the GMAC's length term."""
    prime_count, _, size = coefficients.shape
    tail = coefficients[..., size - size % _MAC_BLOCK_LENGTH :]
    messages = np.empty((len(keys), DIGEST_SIZE + prime_count * get_packed_size(tail.shape[2])), np.uint8)
    multiply_and_pack(powers, tail, messages[:, DIGEST_SIZE:])
    length_change = 8 * (messages.shape[1] ^ prime_count * get_packed_size(size))
    digests, length_terms = digest_product(powers, coefficients, _MAC_BLOCK_LENGTH, keys, length_change)
    messages[:, :DIGEST_SIZE] = digests
    tags = b"".join(_compute_gmac(key, position, row) for key, row in zip(keys, messages, strict=True))
    return [row.tobytes() for row in np.frombuffer(tags, np.uint8).reshape(length_terms.shape) ^ length_terms]


def _compute_gmac(key: bytes, position: int, message: Bytes) -> bytes:
    return AESGCM(key).encrypt(position.to_bytes(_NONCE_SIZE_BYTES), b"", message.data)


def deal_tile(
    slicing: Slicing,
    coefficients: Residues,
    dealer_points: Sequence[int],
    fill_uniform: Callable[[int, Residues], None],
) -> Bytes:
    """Return the packed input of each dealer, one a row, for `coefficients` of shape (primes, exponents, n).

    `fill_uniform` gets a prime's index and a flat array. Its residues are z, and must never be used again.
    """
    _check_points(dealer_points)
    prime_count, exponent_count, size = coefficients.shape
    length = divide_up(size, slicing.slice_count)
    masks = np.empty((prime_count, slicing.mask_count, exponent_count * length), np.int16)
    for prime_index, prime_masks in enumerate(masks):
        fill_uniform(prime_index, prime_masks.reshape(-1))
    offsets = [point - slicing.center for point in dealer_points]
    return evaluate_slices(masks, coefficients, slicing.slice_count, offsets)


def evaluate_subshares(slicing: Slicing, dealer_tiles: Sequence[Buffer], points: Sequence[int]) -> Bytes:
    """Return the subshare of each of `points`, one a row: a packed slice for each tile of the dealing."""
    powers = build_vandermonde(points, slicing.exponents, slicing.prime_count)
    subshares = np.empty((len(points), slicing.subshare_size_bytes), np.uint8)
    for dealer_tile, (length, columns) in zip(dealer_tiles, _iterate_slices(slicing), strict=True):
        coefficients = np.empty((slicing.prime_count, len(slicing.exponents), length), np.int16)
        if not unpack_residues(dealer_tile, coefficients.reshape(slicing.prime_count, -1)):
            raise ValueError("a dealer's tile has a wrong length or range")
        multiply_and_pack(powers, coefficients, subshares[:, columns])
    return subshares


def rebuild_tiles(
    slicing: Slicing, subshares: Bytes, points: dict[int, int], mac_key: bytes, macs: Sequence[bytes]
) -> RebuiltTiles:
    """Interpolate a recipient's tiles. `points` has the dealer's point of each untrusted row to read.

    Two rows beyond `slicing.threshold` correct each wrong one.
    """
    rows, tiles, matrix = list(points), list[Bytes](), None
    slices = list(_iterate_slices(slicing))
    while len(tiles) < len(slices) and len(rows) >= slicing.threshold:
        position, used_rows = len(tiles), rows[: slicing.threshold]
        length, columns = slices[position]
        if matrix is None:
            offsets = [points[row] - slicing.center for row in used_rows]
            exponents = range(slicing.mask_count, slicing.threshold)
            matrix = build_interpolation_matrix(offsets, exponents, slicing.prime_count)
        values, wrong_indexes = unpack_rows(subshares[used_rows, columns], slicing.prime_count, length)
        if not wrong_indexes:
            residues = multiply(matrix, values).reshape(slicing.prime_count, -1)
            tile = pack_residues(residues[:, : slicing.tile_sizes[position]])
            mac = compute_mac(mac_key, position, tile, slicing.prime_count)
            if secrets.compare_digest(mac, macs[position]):
                tiles.append(tile)
                continue
        values, wrong_indexes = unpack_rows(subshares[rows, columns], slicing.prime_count, length)
        wrong_indexes = wrong_indexes or _locate_wrong_rows(slicing, values, [points[row] for row in rows])
        if not wrong_indexes:
            break
        rows, matrix = [row for index, row in enumerate(rows) if index not in wrong_indexes], None
    return RebuiltTiles(tiles if len(tiles) == len(slices) else None, points.keys() - rows)


def _locate_wrong_rows(slicing: Slicing, values: Residues, points: list[int]) -> set[int]:
    """A random combination of the columns is a codeword too, and no dealer can predict which."""
    shape = (slicing.prime_count, values.shape[2], _PROJECTION_COUNT)
    vectors = np.random.default_rng().integers(-(MAX_POINT // 2), MAX_POINT // 2, shape, np.int16)
    return locate_errors(points, multiply(values, vectors), slicing.threshold)


def _iterate_slices(slicing: Slicing) -> Iterator[tuple[int, slice]]:
    """Yield each tile's residues in one slice, and its bytes in a subshare."""
    lengths = slicing.slice_lengths
    sizes_bytes = (slicing.prime_count * get_packed_size(length) for length in lengths)
    bounds = itertools.pairwise(itertools.accumulate(sizes_bytes, initial=0))
    return zip(lengths, itertools.starmap(slice, bounds), strict=True)


@lru_cache(maxsize=64)
def build_powers(points: tuple[int, ...], exponents: tuple[int, ...], prime_count: int) -> Residues:
    """Return the matrix that evaluates a sharing at workers' points."""
    _check_points(points)
    return build_vandermonde(points, exponents, prime_count)


def _check_points(points: Sequence[int]) -> None:
    """f(0) is plaintext, and a larger point equals another one modulo a prime."""
    if not all(1 <= point <= MAX_POINT for point in points):
        raise ValueError(f"every point must be from 1 to {MAX_POINT}")
