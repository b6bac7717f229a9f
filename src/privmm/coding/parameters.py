"""The (K, P, L) code, and the layout of a product under it.

Both factors are handled as (width x inner) matrices: side "a" is A, and side "b" is B transposed.
A stripe of side "a" is cut into K x P blocks and one of side "b" into L x P blocks. With D = KP + T:

    f(x) = sum A[i,j] x^(j + P i)           + sum_{t<T} R_t x^(KP + t)
    g(x) = sum B[l,j] x^(P - 1 - j + D l)   + sum_{t<T} S_t x^(D (L - 1) + KP + t)

Block (i, l) of the product is the coefficient of x^(P - 1 + P i + D l) in f(x) g(x)'. The mask
exponents are consecutive, so at any T distinct nonzero points they form an invertible matrix, and
T shares are uniform whatever the data. A public side has no masks.
"""

from typing import Literal

import msgspec

Side = Literal["a", "b"]


def divide_up(dividend: int, divisor: int) -> int:
    return -(-dividend // divisor)


class Code(msgspec.Struct, frozen=True):
    row_splits: int
    inner_splits: int
    column_splits: int
    a_mask_count: int
    b_mask_count: int
    prime_count: int

    @property
    def splits(self) -> tuple[int, int, int]:
        return self.row_splits, self.inner_splits, self.column_splits

    @property
    def stride(self) -> int:
        return self.row_splits * self.inner_splits + self.a_mask_count

    @property
    def recovery_threshold(self) -> int:
        """The number of pieces at distinct points that determine f(x) g(x)'."""
        a_data_count = self.row_splits * self.inner_splits
        b_length = a_data_count + self.b_mask_count if self.b_mask_count else self.inner_splits
        return self.stride * self.column_splits + b_length - 1

    def get_width_splits(self, side: Side) -> int:
        return self.row_splits if side == "a" else self.column_splits

    def get_mask_count(self, side: Side) -> int:
        return self.a_mask_count if side == "a" else self.b_mask_count

    def get_exponents(self, side: Side) -> list[int]:
        """Return the exponents of the data blocks, in row-major order, and then of the masks."""
        if side == "a":
            return list(range(self.stride))
        inner = self.inner_splits
        data = [inner - 1 - j + self.stride * i for i in range(self.column_splits) for j in range(inner)]
        first_mask = self.stride * (self.column_splits - 1) + self.row_splits * inner
        return data + list(range(first_mask, first_mask + self.b_mask_count))

    def get_product_exponents(self) -> list[int]:
        """Return the exponents of the K x L product blocks, in row-major order."""
        return [
            self.inner_splits - 1 + self.inner_splits * row + self.stride * column
            for row in range(self.row_splits)
            for column in range(self.column_splits)
        ]


class Partition(msgspec.Struct, frozen=True):
    """Everything but the data and the keys that determines one side's shares."""

    code: Code
    side: Side
    transposed: bool
    """Whether side "a" holds the job's B, and side "b" its A."""
    bounds: tuple[int, ...]
    """Ranges of the width, from 0 to its length: stripes of side "a", or column groups of side "b"."""
    inner_bounds: tuple[int, ...]
    """Inner parts, whose products are summed."""
    tile_size: int
    """The target number of residues a prime in one share message."""

    @property
    def range_count(self) -> int:
        return len(self.bounds) - 1

    @property
    def part_count(self) -> int:
        return len(self.inner_bounds) - 1

    @property
    def sharing_count(self) -> int:
        return self.range_count * self.part_count

    @property
    def is_left_factor(self) -> bool:
        """Whether this side holds the job's A, whose rows are the width."""
        return (self.side == "a") != self.transposed

    @property
    def resident_bytes(self) -> int:
        """The approximate size of all of one worker's shares, as int16."""
        block_count = self.code.get_width_splits(self.side) * self.code.inner_splits
        return 2 * self.code.prime_count * divide_up(self.bounds[-1] * self.inner_bounds[-1], block_count)

    def get_range(self, index: int) -> tuple[int, int]:
        return self.bounds[index], self.bounds[index + 1]


class Layout(msgspec.Struct, frozen=True):
    """How a product is cut. Result block n is stripe n // G times column group n % G, for G groups."""

    a: Partition
    b: Partition

    @property
    def code(self) -> Code:
        return self.a.code

    @property
    def block_count(self) -> int:
        return self.a.range_count * self.b.range_count

    def get_block_region(self, block_index: int) -> tuple[tuple[int, int], tuple[int, int]]:
        """Return the rows and columns of a result block in the job's product."""
        stripe, group = divmod(block_index, self.b.range_count)
        a_range, b_range = self.a.get_range(stripe), self.b.get_range(group)
        return (b_range, a_range) if self.a.transposed else (a_range, b_range)
