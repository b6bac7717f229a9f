"""A sharing: one masked polynomial of one stripe, and its evaluation at workers' points.

Inner index n belongs to inner block n % P, so a tile of the shares comes from a contiguous range of
the plaintext. A tile is a pure function of the key, the partition and the plaintext: every shard
computes the same bytes for a point, at any time.
"""

from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from privmm.coding.dealing import build_powers
from privmm.coding.geometry import SharingGeometry
from privmm.coding.masks import KEY_SIZE_BYTES, Purpose, fill_from_key
from privmm.field.crt import reduce_integers
from privmm.field.gemm import multiply_and_pack
from privmm.field.primes import Bytes, Residues

Integers = NDArray[np.signedinteger[Any]]


class Source(NamedTuple):
    """What the tiles from `first_tile` on are computed from."""

    first_tile: int
    values: Integers
    """The plaintext, as (width x inner)."""
    masks: Residues | None = None
    """Stored masks, as (primes * T * block_width x block inner). None selects the key stream."""


@dataclass(frozen=True)
class Sharing(SharingGeometry):
    set_keys: bytes = field(repr=False)

    @property
    def key(self) -> bytes:
        return self.set_keys[KEY_SIZE_BYTES * self.index : KEY_SIZE_BYTES * (self.index + 1)]

    def build_coefficients(self, source: Source, tile_index: int) -> Residues:
        """Return one tile of the polynomial, as (primes, coefficients, block_width, tile's inner)."""
        code, side = self.code, self.partition.side
        width_splits, inner_splits = code.get_width_splits(side), code.inner_splits
        start, stop = self.get_block_range(range(tile_index, tile_index + 1))
        inner, offset = stop - start, start - source.first_tile * self.tile_inner
        values = source.values[:, offset * inner_splits : (offset + inner) * inner_splits]
        padded_shape = (width_splits * self.block_width, inner * inner_splits)
        if values.shape != padded_shape:
            padded = np.zeros_like(values, shape=padded_shape)
            padded[: values.shape[0], : values.shape[1]] = values
            values = padded
        blocks = values.reshape(width_splits, self.block_width, inner, inner_splits).transpose(0, 3, 1, 2)
        data_row_count = width_splits * inner_splits * self.block_width
        rows = np.empty((code.prime_count, self.coefficient_count * self.block_width, inner), np.int16)
        reduce_integers(blocks.reshape(data_row_count, inner), rows[:, :data_row_count])
        masks = rows.reshape(code.prime_count, -1)[:, data_row_count * inner :]
        if source.masks is None:
            fill_from_key(self.key, Purpose.MASK, tile_index, masks)
        else:
            masks[...] = source.masks[:, offset : offset + inner].reshape(masks.shape)
        return rows.reshape(code.prime_count, self.coefficient_count, self.block_width, inner)

    def encode_tile(self, coefficients: Residues, points: Sequence[int]) -> Bytes:
        """Return the packed share tile of each point, one a row."""
        exponents = tuple(self.code.get_exponents(self.partition.side))
        powers = build_powers(tuple(points), exponents, self.code.prime_count)
        return multiply_and_pack(powers, coefficients.reshape(*coefficients.shape[:2], -1))
