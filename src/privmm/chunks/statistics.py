"""Bounds on an uploaded chunk's values, from which a product is checked for int64 overflow."""

import msgspec
import numpy as np

from privmm.chunks.format import IntegerMatrix, check_value_range
from privmm.metadata.records import Chunk


class ChunkReceipt(msgspec.Struct, frozen=True):
    """A durable chunk. Each sum is exact, or an upper bound if `max_magnitude` x its length passes 2**64."""

    chunk: Chunk
    max_magnitude: int
    max_row_sum: int
    """The largest sum of magnitudes in one row of the chunk. It can pass 2**64, which JSON can carry."""
    max_column_sum: int


def compute_magnitude_bounds(values: IntegerMatrix, value_bits: int) -> tuple[int, int, int]:
    """Enforce `value_bits`, and return the largest magnitude, row sum and column sum of magnitudes."""
    minimum, maximum = int(values.min()), int(values.max())
    check_value_range(minimum, maximum, value_bits)
    max_magnitude = max(-minimum, maximum)
    # abs() wraps the most negative value to itself, whose unsigned view is its magnitude.
    magnitudes = (np.abs(values) if minimum < 0 else values).view(f"<u{values.itemsize}")

    def compute_max_sum(axis: int) -> int:
        bound = max_magnitude * values.shape[axis]
        if bound < 1 << 64:
            return int(magnitudes.sum(axis, np.uint32 if bound < 1 << 32 else np.uint64).max())
        shift: int = bound.bit_length() - 63
        return int(((magnitudes + ((1 << shift) - 1)) >> shift).sum(axis).max()) << shift

    return max_magnitude, compute_max_sum(1), compute_max_sum(0)
