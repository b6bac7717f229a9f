"""Chunk IDs, chunk shapes and the chunk frame.

A frame is a header followed by row-major little-endian signed integers. The same bytes are a chunk's
file and its HTTP body, so no process converts a chunk in order to store or forward it.
"""

import contextlib
import math
import mmap
import re
import secrets
import struct
import weakref
from collections import deque
from typing import Any

import numpy as np
import xxhash
from numpy.typing import NDArray

from privmm.errors import InvalidInputError, PrivmmError
from privmm.field.integers import narrow_integers
from privmm.metadata.records import Chunk

Frame = NDArray[np.uint8]
IntegerMatrix = NDArray[Any]
Interval = tuple[int, int]

FORMAT_VERSION = 1
MAX_PAYLOAD_BYTES = 8 << 20
MAX_CHUNK_COLUMNS = 16384
# Magic, version, version again, payload size, checksum. The repeated version distinguishes a flipped bit
# from another format version, whose file must not be removed as corrupt.
HEADER = struct.Struct("<4sHHQQ")
MAX_FRAME_BYTES = HEADER.size + MAX_PAYLOAD_BYTES
FRAME_ALIGNMENT = 4096
_MAGIC = b"PMCK"
_CHUNK_ID = re.compile(r"[A-Za-z0-9_-]{1,160}\.[0-9a-f]{24}")
_BLOCK_BYTES = 1 << 19
_MIN_POOLED_BYTES = 1 << 20


class CorruptChunkError(PrivmmError):
    """A frame's header, size or checksum is wrong."""


def is_chunk_id(text: str) -> bool:
    return _CHUNK_ID.fullmatch(text) is not None


def create_chunk_id(owner_id: str, plan_id: str | None = None) -> str:
    """A product's chunk names its plan, so that it can be deleted once no commit of that plan can follow."""
    prefix = f"{owner_id}.{secrets.token_hex(2)}" if plan_id is None else get_plan_prefix(owner_id, plan_id)
    chunk_id = prefix + secrets.token_hex(10)
    if not is_chunk_id(chunk_id):
        raise InvalidInputError("owner_id must be 1 to 160 ASCII letters, digits, hyphens or underscores")
    return chunk_id


def get_plan_prefix(run_id: str, plan_id: str) -> str:
    return f"{run_id}.{xxhash.xxh32_hexdigest(plan_id.encode())[:4]}"


def get_owner_id(chunk_id: str) -> str:
    return chunk_id.partition(".")[0]


def get_item_size(value_bits: int) -> int:
    """Return the bytes that a stored value of `value_bits` bits, sign included, occupies."""
    return min(8, -(-value_bits // 8))


def get_item_dtype(item_size: int) -> np.dtype[Any]:
    """Return the smallest signed dtype of at least `item_size` bytes."""
    return np.dtype(f"<i{1 << (item_size - 1).bit_length()}")


def get_shape(chunk: Chunk) -> tuple[int, int]:
    return chunk.rows[1] - chunk.rows[0], chunk.columns[1] - chunk.columns[0]


def get_frame_size(chunk: Chunk) -> int:
    return HEADER.size + math.prod(get_shape(chunk)) * chunk.item_size


def get_chunk_shape(column_count: int, item_size: int, row_count: int | None = None) -> tuple[int, int]:
    """Return the largest (rows, columns) of a chunk in a matrix of `column_count` columns.

    The width is limited, so that a column range of a wide matrix overlaps few chunks.
    A known `row_count` raises that limit for a matrix too short to fill a chunk.
    """
    item_count = MAX_PAYLOAD_BYTES // item_size
    max_width = max(MAX_CHUNK_COLUMNS, item_count // row_count if row_count else 0)
    chunks_per_row = max(1, -(-column_count // max_width))
    width = max(1, -(-column_count // chunks_per_row))
    return item_count // width, width


def allocate_heap_frame(size_bytes: int) -> Frame:
    """Return uninitialized bytes at an address that direct I/O accepts. A shard's heap reuses them."""
    buffer = np.empty(size_bytes + FRAME_ALIGNMENT, np.uint8)
    offset = -buffer.ctypes.data % FRAME_ALIGNMENT
    return buffer[offset : offset + size_bytes]


class BufferPool:
    """Reuses a large buffer once its last view is gone, because the kernel must zero every new page."""

    def __init__(self, min_size_bytes: int, max_size_bytes: int, max_free_count: int) -> None:
        self._min_size_bytes, self._max_size_bytes = min_size_bytes, max_size_bytes
        self._free_mappings = deque[mmap.mmap](maxlen=max_free_count)

    def allocate_bytes(self, size_bytes: int) -> Frame:
        """Return uninitialized bytes at an address that direct I/O accepts."""
        if not self._min_size_bytes <= size_bytes <= self._max_size_bytes:
            return allocate_heap_frame(size_bytes)
        try:
            mapping = self._free_mappings.pop()
        except IndexError:
            mapping = mmap.mmap(-1, self._max_size_bytes, mmap.MAP_PRIVATE)
            with contextlib.suppress(OSError):  # The kernel may lack transparent huge pages.
                mapping.madvise(mmap.MADV_HUGEPAGE)
        buffer = np.frombuffer(mapping, np.uint8)
        weakref.finalize(buffer, self._free_mappings.append, mapping)
        return buffer[:size_bytes]


allocate_frame = BufferPool(_MIN_POOLED_BYTES, MAX_FRAME_BYTES + FRAME_ALIGNMENT, 16).allocate_bytes


def check_value_range(minimum: int, maximum: int, value_bits: int) -> None:
    if minimum < -(1 << value_bits - 1) or maximum >= 1 << value_bits - 1:
        raise InvalidInputError(
            f"a value is outside the range of value_bits={value_bits}, -2**{value_bits - 1} to "
            f"2**{value_bits - 1} - 1; declare a larger value_bits (at most 64) or scale the values"
        )


def _compute_checksum(frame: Frame, label: str) -> int:
    return xxhash.xxh3_64_intdigest(frame[HEADER.size :].data, seed=xxhash.xxh3_64_intdigest(label.encode()))


def write_header(frame: Frame, label: str) -> None:
    """Fill in the header. The checksum covers `label`, so a frame under another chunk's ID is corrupt."""
    fields = (_MAGIC, FORMAT_VERSION, FORMAT_VERSION, frame.size - HEADER.size)
    HEADER.pack_into(frame.data, 0, *fields, _compute_checksum(frame, label))


def verify_frame(frame: Frame, label: str) -> None:
    if frame.size < HEADER.size:
        raise CorruptChunkError(f"chunk {label} is shorter than its header")
    magic, version, repeated_version, payload_size, checksum = HEADER.unpack_from(frame.data)
    if magic == _MAGIC and version == repeated_version != FORMAT_VERSION:
        raise PrivmmError(f"chunk {label} has format version {version}; this release reads {FORMAT_VERSION}")
    expected = (_MAGIC, FORMAT_VERSION, FORMAT_VERSION, frame.size - HEADER.size)
    if (magic, version, repeated_version, payload_size) != expected:
        raise CorruptChunkError(f"chunk {label} has a corrupt header or a wrong size")
    if checksum != _compute_checksum(frame, label):
        raise CorruptChunkError(f"chunk {label} does not match its checksum")


def encode_frame(values: IntegerMatrix, value_bits: int, label: str) -> Frame:
    """Return the frame of `values`, or raise InvalidInputError if one does not fit in `value_bits`."""
    if values.ndim != 2 or values.dtype.kind not in "biu":
        raise InvalidInputError(f"a chunk must be a 2-D integer array, not {values.ndim}-D {values.dtype}")
    item_size = get_item_size(value_bits)
    if not 0 < values.size * item_size <= MAX_PAYLOAD_BYTES:
        raise InvalidInputError(f"a chunk must hold 1 to {MAX_PAYLOAD_BYTES} bytes; use get_chunk_shape")
    frame = allocate_frame(HEADER.size + values.size * item_size)
    payload = frame[HEADER.size :].reshape(len(values), -1)
    needs_check = values.dtype.kind != "i" or 8 * values.itemsize > value_bits
    # A block stays in the CPU's cache from the range check to the last copy.
    block_rows = max(1, _BLOCK_BYTES // (values.shape[1] * values.itemsize))
    for start in range(0, len(values), block_rows):
        block = values[start : start + block_rows]
        if needs_check:
            check_value_range(int(block.min()), int(block.max()), min(value_bits, 64))
        narrowed = narrow_integers(block, item_size)
        payload[start : start + block_rows] = narrowed.reshape(len(block), -1)
    write_header(frame, label)
    return frame


def decode_frame(
    frame: Frame,
    shape: tuple[int, int],
    item_size: int,
    region: tuple[slice, slice] = (slice(None), slice(None)),
    out: IntegerMatrix | None = None,
) -> IntegerMatrix:
    """Return `region` of the frame's values: `out` if given, else an array that may be a view of `frame`."""
    dtype = get_item_dtype(item_size)
    padding = dtype.itemsize - item_size
    # Each word ends with its item and starts in the previous item or the header. The shift drops those
    # bytes and extends the sign.
    words = np.ndarray(shape, dtype, frame, HEADER.size - padding, (shape[1] * item_size, item_size))[region]
    if out is None and not padding:
        return words
    out = np.empty(words.shape, dtype) if out is None else out
    # A shift of the unaligned words is not vectorized, and takes twice as long as a copy and a cached shift.
    block_rows = max(1, _BLOCK_BYTES // max(1, words.shape[1] * out.itemsize))
    for start in range(0, len(words), block_rows):
        block = out[start : start + block_rows]
        np.copyto(block, words[start : start + block_rows])
        if padding:
            block >>= 8 * padding
    return out
