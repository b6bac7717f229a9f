"""Freivalds' test of each piece, and the end-to-end check of each decoded stripe.

A piece Y at point x is accepted if u'Yv = (u'f(x)) (v'g(x))' modulo every prime, for secret u and v.
Both factors on the right are polynomials in x, so their coefficients are projected once a sharing,
and one polynomial a stripe gives the expected value at every point. One repetition passes a forgery
with probability at most 2/p.

A decoded stripe C is accepted if u'Cv = (u'A)(Bv) for other secret vectors, in the arithmetic of
`privmm.field.integer_check`. That check alone carries the error bound; the test of pieces names liars.

Both right-hand sides are sums over the inner dimension, so each range of it can be computed on another shard.
"""

from collections.abc import Sequence
from functools import lru_cache
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from privmm.coding.geometry import SharingGeometry
from privmm.coding.masks import KeyStream, Purpose, fill_from_key
from privmm.coding.parameters import Code
from privmm.coding.sharing import Sharing, Source
from privmm.field import integer_check
from privmm.field.bilinear_forms import BilinearForms
from privmm.field.gemm import multiply
from privmm.field.polynomial import build_vandermonde
from privmm.field.primes import PRIMES, Buffer, Bytes, Residues

REPETITION_COUNT = 2
# Four times the projection memory and work of REPETITION_COUNT, so it is used only to name the liar
# after a failed end-to-end check. See journal/verification.md.
FULL_REPETITION_COUNT = 8


class CheckSecret(NamedTuple):
    key: bytes
    repetition_count: int

    @classmethod
    def from_sharing(cls, sharing: Sharing) -> "CheckSecret":
        return cls(sharing.key, REPETITION_COUNT)

    def build_piece_vectors(self, sharing: Sharing) -> Residues:
        """Return uniform residues of shape (primes, repetitions, block_width)."""
        vectors = np.empty((sharing.code.prime_count, self.repetition_count, sharing.block_width), np.int16)
        fill_from_key(self.key, Purpose.PIECE_CHECK, 0, vectors.reshape(len(vectors), -1))
        return vectors

    def build_integer_vector(self, sharing: Sharing) -> NDArray[Any]:
        stream = KeyStream(self.key, Purpose.END_TO_END_CHECK)
        return integer_check.build_check_vector(stream.read(integer_check.get_random_size(sharing.width)))


class Projection(NamedTuple):
    """A range of a sharing's tiles, multiplied by its check vectors along the width."""

    coefficients: Residues
    """Of shape (primes, coefficients, repetitions, block inner)."""
    plaintext: NDArray[Any]

    @staticmethod
    def concatenate(parts: Sequence["Projection"]) -> "Projection":
        if len(parts) == 1:
            return parts[0]
        return Projection(
            np.concatenate([part.coefficients for part in parts], axis=-1),
            np.concatenate([part.plaintext for part in parts]),
        )

    def slice_inner(self, start: int, stop: int, inner_splits: int) -> "Projection":
        """Return a range of the share's inner dimension, counted from this projection's start."""
        return Projection(
            self.coefficients[..., start:stop], self.plaintext[start * inner_splits : stop * inner_splits]
        )


def get_projection_size(sharing: SharingGeometry, tiles: range) -> int:
    """Return the size in bytes of a projection of `tiles`."""
    start, stop = sharing.get_block_range(tiles)
    residue_count = sharing.code.prime_count * sharing.coefficient_count * REPETITION_COUNT
    plaintext_bytes = integer_check.CHECK_WIDTH * np.dtype(integer_check.CHECK_DTYPE).itemsize
    return (stop - start) * (2 * residue_count + plaintext_bytes * sharing.code.inner_splits)


class Projector:
    """Builds the projection of a range of tiles, mostly from tiles that were built for encoding."""

    def __init__(self, sharing: Sharing, tiles: range, secret: CheckSecret) -> None:
        self.sharing, self.tiles, self._secret = sharing, tiles, secret
        self._vectors = secret.build_piece_vectors(sharing)
        self._start, stop = sharing.get_block_range(tiles)
        shape = (len(self._vectors), sharing.coefficient_count, secret.repetition_count, stop - self._start)
        self._coefficients = np.empty(shape, np.int16)
        self._missing_tiles = set(tiles)
        self.projection: Projection | None = None

    @property
    def has_all_tiles(self) -> bool:
        return not self._missing_tiles

    def add_tile(self, tile_index: int, coefficients: Residues) -> None:
        """Project one tile. Threads that race on a tile write equal values."""
        if tile_index in self._missing_tiles:
            start = tile_index * self.sharing.tile_inner - self._start
            stop = start + coefficients.shape[-1]
            self._coefficients[..., start:stop] = multiply(self._vectors, coefficients)
            self._missing_tiles.discard(tile_index)

    def finish(self, source: Source) -> Projection:
        if self.projection is None:
            for tile_index in self.tiles:
                if tile_index in self._missing_tiles:
                    self.add_tile(tile_index, self.sharing.build_coefficients(source, tile_index))
            vector = self._secret.build_integer_vector(self.sharing)
            self.projection = Projection(
                self._coefficients, integer_check.project_rows(vector, source.values)
            )
        return self.projection


class ExpectedValues(NamedTuple):
    """The right-hand sides of a cell's checks, or the terms that one inner range contributes to them."""

    polynomial: NDArray[np.int64]
    """The coefficients of (u'f(x)) (v'g(x))', unreduced, as (primes, repetitions, recovery threshold)."""
    total: int
    """(u'A)(Bv)."""


def compute_expected_values(code: Code, a: Projection, b: Projection) -> ExpectedValues:
    """Multiply the projections of one inner range."""
    exponents = np.add.outer(code.get_exponents("a"), code.get_exponents("b")).ravel()
    repetition_count = a.coefficients.shape[2]
    polynomial = np.empty((code.prime_count, repetition_count, code.recovery_threshold), np.int64)
    for repetition in range(repetition_count):
        left, right = a.coefficients[:, :, repetition], b.coefficients[:, :, repetition]
        for prime_index, terms in enumerate(multiply(left, right.transpose(0, 2, 1))):
            polynomial[prime_index, repetition] = np.bincount(exponents, terms.ravel())
    return ExpectedValues(polynomial, integer_check.multiply_vectors(a.plaintext, b.plaintext))


class CheckedSide(NamedTuple):
    sharing: Sharing
    secret: CheckSecret


class StripeVerifier:
    def __init__(self, a: CheckedSide, b: CheckedSide, terms: Sequence[ExpectedValues]) -> None:
        """`terms` come from inner ranges that cover the sharings exactly once."""
        self.a_sharing, self.b_sharing = a.sharing, b.sharing
        self._forms = BilinearForms(*(side.secret.build_piece_vectors(side.sharing) for side in (a, b)))
        self._a_integer_vector = a.secret.build_integer_vector(a.sharing)
        self._b_integer_vector = b.secret.build_integer_vector(b.sharing)
        self._expected_total = sum(term.total for term in terms) % integer_check.CHECK_MODULUS
        polynomial = np.sum([term.polynomial for term in terms], axis=0)
        self._expected_polynomial = polynomial % np.array(PRIMES[: len(polynomial)])[:, None, None]

    def check_packed_piece(self, point: int, packed: Buffer) -> bool:
        """Test an untrusted piece in its 12-bit wire form: its length, its range and Freivalds' test."""
        return not np.count_nonzero(self._forms.compute_errors(packed, self._get_expected_values(point)))

    def check_part(self, point: int, prime_index: int, part: Bytes) -> bool:
        """Like `check_packed_piece`, for one prime's residues."""
        piece = np.tile(part, self.a_sharing.code.prime_count)
        return not self._forms.compute_errors(piece.data, self._get_expected_values(point))[prime_index].any()

    def compute_block_errors(self, blocks: Bytes) -> NDArray[np.int64]:
        """Test the product's K x L blocks, each packed as a piece is. They are coefficients of f(x) g(x)'.

        Return `BilinearForms.compute_errors` as (primes, repetitions, blocks). Correct blocks give zeros.
        """
        expected = self._expected_polynomial
        pairs = zip(blocks, self.a_sharing.code.get_product_exponents(), strict=True)
        return np.stack([self._forms.compute_errors(block, expected[..., n]) for block, n in pairs], axis=-1)

    def _get_expected_values(self, point: int) -> NDArray[np.int64]:
        code = self.a_sharing.code
        powers = _build_powers(point, code.recovery_threshold, code.prime_count)
        expected: NDArray[np.int64] = np.vecdot(self._expected_polynomial, powers)
        return expected

    def check_product(self, parts: Sequence[Bytes]) -> bool:
        """Test what `decode_stripe` wrote against the plaintext. A value that its item cannot hold fails."""
        projection = integer_check.project_stored_rows(self._a_integer_vector, parts)
        return integer_check.multiply_vectors(projection, self._b_integer_vector) == self._expected_total


@lru_cache(maxsize=4096)
def _build_powers(point: int, count: int, prime_count: int) -> Residues:
    return build_vandermonde([point], range(count), prime_count)
