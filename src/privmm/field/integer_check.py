"""The end-to-end check u'Cv == (u'A)(Bv), modulo the Mersenne prime Q = 2**107 - 1.

It shares no arithmetic with the modular GEMM or the CRT, so it also catches their bugs.

Soundness. Let E = C - AB be nonzero. C is int64, and the entries of AB are below 2**106 in magnitude (a
product that may overflow int64 is refused earlier), so a nonzero entry of E is below Q in magnitude and is
nonzero modulo Q. The entries of u and v are secret, independent and uniform on 2**106 values that are
distinct modulo Q. With its other variables fixed, a nonzero linear form vanishes for at most one value of a
variable whose coefficient is nonzero. So Ev = 0 has probability at most 2**-106, and otherwise u'(Ev) = 0 has
probability at most 2**-106. A wrong C therefore passes with probability at most 2**-105.

A check vector has shape (length, CHECK_WIDTH). Each entry is a number from 0 to Q, in little-endian limbs
of 22 bits.
"""

from collections.abc import Sequence
from typing import Any

import numpy as np
from llvmlite import ir
from numpy.typing import NDArray

from privmm.field.copying import ITEM_SIZES, copy_block, prefetch_rows, widen_items
from privmm.field.jit import CACHE_LINE_SIZE, Kernel, get_address, get_scratch_address
from privmm.field.primes import Bytes
from privmm.field.simd import INT32, INT64, Value, Variable, define_intrinsic, emit_loop, emit_switch
from privmm.field.validation import check_integer_matrix

CheckVector = NDArray[np.int32]

CHECK_MODULUS = 2**107 - 1
CHECK_DTYPE = np.dtype(np.int32)
CHECK_WIDTH = 5

_LIMB_BITS = 22
_LIMB_BIT_COUNTS = (22, 22, 22, 22, 19)
_WRAP_SHIFT = 3  # A limb at index 5 has the weight 2**110, which is 2**3 modulo Q.
_RANDOM_MASKS = np.array([2**22 - 1] * 4 + [2**18 - 1], CHECK_DTYPE)
_ENTRY_SIZE = CHECK_WIDTH * CHECK_DTYPE.itemsize
_LANE_COUNT = 8
_MAX_BLOCK_ROW_COUNT = 256  # A limb times 32 bits is below 2**54, so this many terms stay below 2**62.


def _add_shifted(limbs: list[Value], term: Value, bit_offset: int) -> None:
    """Add term * 2**bit_offset modulo Q, for a term below 2**62. Each limb grows by less than 2**54."""
    index, shift = divmod(bit_offset, _LIMB_BITS)
    low_bit_count = _LIMB_BITS - shift
    for position, part in enumerate(((term & 2**low_bit_count - 1) << shift, term >> low_bit_count), index):
        limbs[position % CHECK_WIDTH] += part << (_WRAP_SHIFT if position >= CHECK_WIDTH else 0)


def _propagate_carries(limbs: list[Value]) -> None:
    """Bring every limb into range. The carry out of the second pass is at most 1, and the third has none."""
    for _ in range(3):
        for index, bit_count in enumerate(_LIMB_BIT_COUNTS):
            limbs[(index + 1) % CHECK_WIDTH] += limbs[index] >> bit_count
            limbs[index] &= 2**bit_count - 1


@define_intrinsic
def _project_columns(
    totals: Value,
    limb_stride: Value,
    vector: Value,
    block: Value,
    row_stride: Value,
    row_count: Value,
    item_size: Value,
) -> None:
    """Add the projections of 8 columns of `block` to `totals`, which has one row for each limb."""
    sum_type = ir.VectorType(INT64, _LANE_COUNT)
    for size in emit_switch(item_size, ITEM_SIZES):
        part_count = 2 if size == 8 else 1
        sums = [
            [Variable(block.build_value(0, sum_type)) for _ in range(CHECK_WIDTH)] for _ in range(part_count)
        ]
        with emit_loop(row_count) as row:
            values = (block + row * row_stride).load(ir.VectorType(ir.IntType(8 * size), _LANE_COUNT))
            parts = [values & 2**32 - 1, values >> 32] if size == 8 else [values.convert(INT64)]
            for index in range(CHECK_WIDTH):
                # The mask shows LLVM that a 32-bit multiplication suffices.
                limb = (vector + row * _ENTRY_SIZE + 4 * index).load(INT32)
                limbs = limb.build_value(limb, ir.VectorType(INT32, 2 * _LANE_COUNT)).reinterpret(sum_type)
                for part, part_sums in zip(parts, sums, strict=True):
                    part_sums[index].value += part * (limbs & 2**_LIMB_BITS - 1)
        targets = [totals + limb_stride * index for index in range(CHECK_WIDTH)]
        total = [target.load(ir.VectorType(INT32, _LANE_COUNT)).convert(INT64) for target in targets]
        for part_index, part_sums in enumerate(sums):
            for index, term in enumerate(part_sums):
                _add_shifted(total, term.value, 32 * part_index + _LIMB_BITS * index)
        _propagate_carries(total)
        for target, limb in zip(targets, total, strict=True):
            target.store(limb.convert(INT32))


@Kernel
def _project(
    totals: int,
    limb_stride: int,
    vector: int,
    matrix: int,
    row_stride: int,
    column_stride: int,
    item_size: int,
    row_count: int,
    column_count: int,
    scratch: int,
) -> None:
    is_widened = item_size not in ITEM_SIZES
    scratch_item_size = 8 if is_widened else item_size
    # A block of contiguous rows fits the L1 cache.
    block_rows, block_columns = (
        (32, 1024 // scratch_item_size) if column_stride == item_size else (_MAX_BLOCK_ROW_COUNT, 64)
    )
    scratch_stride = block_columns * scratch_item_size + CACHE_LINE_SIZE
    for row in range(0, row_count, block_rows):
        for column in range(0, column_count, block_columns):
            rows, columns = min(block_rows, row_count - row), min(block_columns, column_count - column)
            block = matrix + row * row_stride + column * column_stride
            if is_widened:
                for index in range(rows):
                    widen_items(
                        scratch + index * scratch_stride, block + index * row_stride, columns, item_size
                    )
            else:
                copy_block(
                    scratch, scratch_stride, block, row_stride, column_stride, rows, columns, item_size
                )
            next_block = block + columns * item_size
            if column + columns == column_count:
                next_block = matrix + (row + rows) * row_stride
            for offset in range(0, columns, _LANE_COUNT):
                if column_stride == item_size:
                    for index in range(offset * rows // columns, (offset + _LANE_COUNT) * rows // columns):
                        prefetch_rows(
                            next_block + index * row_stride,
                            0,
                            1,
                            min(block_columns, column_count) * item_size,
                        )
                _project_columns(
                    totals + 4 * (column + offset),
                    limb_stride,
                    vector + row * _ENTRY_SIZE,
                    scratch + offset * scratch_item_size,
                    scratch_stride,
                    rows,
                    scratch_item_size,
                )


def _check_vector(name: str, vector: CheckVector, length: int) -> None:
    if vector.dtype != CHECK_DTYPE or vector.shape != (length, CHECK_WIDTH):
        raise ValueError(
            f"{name} must be {CHECK_DTYPE} of shape {(length, CHECK_WIDTH)}, "
            f"got {vector.dtype} of shape {vector.shape}"
        )


def get_random_size(length: int) -> int:
    """Return the number of random bytes for a check vector of `length` entries."""
    return length * _ENTRY_SIZE


def build_check_vector(random_bytes: bytes | bytearray | memoryview | Bytes) -> CheckVector:
    """Return the check vector that get_random_size(length) secret, uniform bytes determine."""
    return np.frombuffer(random_bytes, CHECK_DTYPE).reshape(-1, CHECK_WIDTH) & _RANDOM_MASKS


def project_rows(vector: CheckVector, matrix: NDArray[Any]) -> CheckVector:
    """Return the check vector vector' * matrix, for a 2-D signed integer `matrix` with any strides."""
    check_integer_matrix("matrix", matrix)
    return _project_parts(vector, [matrix], matrix.shape[1], matrix.itemsize)


def project_stored_rows(vector: CheckVector, parts: Sequence[Bytes]) -> CheckVector:
    """Return vector' * matrix, for consecutive ranges of rows with shape (rows, columns, item_size)."""
    if not all(part.flags.c_contiguous and part.shape[1:] == parts[0].shape[1:] for part in parts):
        raise ValueError("parts must be contiguous, with equal column counts and item sizes")
    return _project_parts(vector, parts, *parts[0].shape[1:])


def _project_parts(
    vector: CheckVector, parts: Sequence[NDArray[Any]], column_count: int, item_size: int
) -> CheckVector:
    _check_vector("vector", vector, sum(map(len, parts)))
    vector = np.ascontiguousarray(vector)
    totals = np.zeros((CHECK_WIDTH, column_count + _LANE_COUNT), CHECK_DTYPE)
    for part in parts:
        _project(
            *(get_address(totals), totals.strides[0], get_address(vector)),
            *(get_address(part), *part.strides[:2], item_size, len(part), column_count),
            get_scratch_address(),
        )
        vector = vector[len(part) :]
    return np.ascontiguousarray(totals[:, :column_count].T)


def multiply_vectors(x: CheckVector, y: CheckVector) -> int:
    """Return the inner product of `x` and `y`, from 0 to CHECK_MODULUS - 1."""
    _check_vector("y", y, len(x))
    limb_products = project_rows(x, y).tolist()
    terms = (
        limb << _LIMB_BITS * (i + j) for i, row in enumerate(limb_products) for j, limb in enumerate(row)
    )
    return int(sum(terms)) % CHECK_MODULUS
