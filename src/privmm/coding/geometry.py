"""The public dimensions of a sharing, its blocks and its tiles. This module imports no kernel."""

from dataclasses import dataclass
from functools import cached_property

import msgspec

from privmm.coding.parameters import Code, Partition, divide_up
from privmm.field.primes import get_packed_size

TILE_ALIGNMENT = 32


@dataclass(frozen=True)
class SharingGeometry:
    set_id: str
    partition: Partition
    index: int
    """The width range's index times the part count, plus the part's index."""

    @cached_property
    def id(self) -> str:
        return f"{self.set_id}-{self.index}"

    @property
    def code(self) -> Code:
        return self.partition.code

    @cached_property
    def width_range(self) -> tuple[int, int]:
        return self.partition.get_range(self.index // self.partition.part_count)

    @cached_property
    def inner_range(self) -> tuple[int, int]:
        part = self.index % self.partition.part_count
        return self.partition.inner_bounds[part], self.partition.inner_bounds[part + 1]

    @property
    def width(self) -> int:
        return self.width_range[1] - self.width_range[0]

    @property
    def coefficient_count(self) -> int:
        side = self.partition.side
        return self.code.get_width_splits(side) * self.code.inner_splits + self.code.get_mask_count(side)

    @cached_property
    def block_width(self) -> int:
        return divide_up(self.width, self.code.get_width_splits(self.partition.side))

    @cached_property
    def block_inner(self) -> int:
        return divide_up(self.inner_range[1] - self.inner_range[0], self.code.inner_splits)

    @cached_property
    def tile_inner(self) -> int:
        tile_count = divide_up(self.block_width * self.block_inner, self.partition.tile_size)
        return TILE_ALIGNMENT * divide_up(self.block_inner, tile_count * TILE_ALIGNMENT)

    @property
    def tile_count(self) -> int:
        return divide_up(self.block_inner, self.tile_inner)

    @property
    def coefficients_size_bytes(self) -> int:
        """The size of the largest tile's coefficients."""
        return 2 * self.code.prime_count * self.coefficient_count * self.block_width * self.tile_inner

    @property
    def packed_tile_size_bytes(self) -> int:
        """The size of one point's largest packed tile."""
        return self.code.prime_count * get_packed_size(self.block_width * self.tile_inner)

    def count_coefficient_residues(self, tiles: range) -> int:
        """Return a measure of the work of building `tiles`, before any point is evaluated."""
        start, stop = self.get_block_range(tiles)
        return self.code.prime_count * self.coefficient_count * self.block_width * (stop - start)

    def get_block_range(self, tiles: range) -> tuple[int, int]:
        """Return the inner range of a share that `tiles` cover."""
        return tiles.start * self.tile_inner, min(tiles.stop * self.tile_inner, self.block_inner)

    def get_plaintext_range(self, tiles: range) -> tuple[int, int]:
        """Return the inner range of the matrix that `tiles` are computed from."""
        start, stop = (self.inner_range[0] + self.code.inner_splits * n for n in self.get_block_range(tiles))
        return start, min(stop, self.inner_range[1])


class Slicing(msgspec.Struct, frozen=True, array_like=True):
    """The dimensions of a dealing, which cuts each of some consecutive tiles into slices."""

    prime_count: int
    exponents: list[int]
    """Of the sharing's coefficients."""
    slice_count: int
    mask_count: int
    tile_sizes: list[int]
    """In residues of one prime."""
    center: int = 0
    """The dealing's polynomial is in powers of a dealer's point less this."""

    @property
    def threshold(self) -> int:
        """The number of subshares that determine a recipient's tiles."""
        return self.slice_count + self.mask_count

    @property
    def slice_lengths(self) -> list[int]:
        return [divide_up(size, self.slice_count) for size in self.tile_sizes]

    @property
    def subshare_size_bytes(self) -> int:
        return self.prime_count * sum(map(get_packed_size, self.slice_lengths))

    @property
    def dealer_size_bytes(self) -> int:
        """The size of one dealer's input."""
        return self.prime_count * sum(get_packed_size(len(self.exponents) * n) for n in self.slice_lengths)


def get_set_id(sharing_id: str) -> str:
    return sharing_id.rpartition("-")[0]
