"""Bounds on an uploaded chunk's values, from which a product is checked for int64 overflow.

A chunk's ID is a salted hash of its receipt, and only the server names files. So a receipt that matches the
ID of an existing file is the server's own, and the commit need not read the values again. The salt is
stored nowhere, so the ID reveals nothing about them.
"""

import hashlib
import secrets

import msgspec
import numpy as np

from privmm.chunks.format import (
    Frame,
    IntegerMatrix,
    check_value_range,
    decode_frame,
    get_owner_id,
    get_shape,
    write_header,
)
from privmm.metadata.records import Chunk


class ChunkReceipt(msgspec.Struct, frozen=True):
    """A durable chunk. Each sum is exact, or an upper bound if `max_magnitude` x its length passes 2**64."""

    chunk: Chunk
    max_magnitude: int
    max_row_sum: int
    """The largest sum of magnitudes in one row of the chunk. It can pass 2**64, which JSON can carry."""
    max_column_sum: int
    salt: str = ""


def compute_chunk_id(receipt: ChunkReceipt, value_bits: int) -> str:
    chunk = receipt.chunk
    bounds = (receipt.max_magnitude, receipt.max_row_sum, receipt.max_column_sum)
    claims = msgspec.json.encode(
        [receipt.salt, chunk.rows, chunk.columns, chunk.item_size, value_bits, bounds]
    )
    return f"{get_owner_id(chunk.id)}.{hashlib.sha256(claims).hexdigest()[:24]}"


def accept_frame(frame: Frame, chunk: Chunk, value_bits: int) -> ChunkReceipt:
    """Enforce `value_bits`, give `chunk` and `frame` their final ID, and return the receipt."""
    bounds = compute_magnitude_bounds(decode_frame(frame, get_shape(chunk), chunk.item_size), value_bits)
    receipt = ChunkReceipt(chunk, *bounds, secrets.token_hex(16))
    chunk = msgspec.structs.replace(chunk, id=compute_chunk_id(receipt, value_bits))
    write_header(frame, chunk.id)
    return msgspec.structs.replace(receipt, chunk=chunk)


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
