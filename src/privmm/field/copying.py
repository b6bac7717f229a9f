"""Strided and transposing copies, for use inside kernels."""

from collections.abc import Iterator

from llvmlite import ir

from privmm.field.jit import CACHE_LINE_SIZE, define_subroutine
from privmm.field.simd import INT8, INT64, VECTOR_SIZE, Value, define_intrinsic, emit_loop, emit_switch

ITEM_SIZES = (1, 2, 4, 8)
_TRANSPOSE_SIZE = 16


@define_intrinsic
def copy_bytes(target: Value, source: Value, size: Value) -> None:
    """Copy `size` bytes between addresses that do not overlap."""
    arguments = target.to_pointer(), source.to_pointer(), size.node, ir.IntType(1)(0)
    target.call("llvm.memcpy.p0.p0.i64", ir.VoidType(), *arguments)


@define_intrinsic
def clear_bytes(target: Value, size: Value) -> None:
    target.call(
        "llvm.memset.p0.i64", ir.VoidType(), target.to_pointer(), INT8(0), size.node, ir.IntType(1)(0)
    )


@define_intrinsic
def load_int64(table: Value, index: Value) -> Value:
    """Return entry `index` of an int64 array."""
    return (table + index * 8).load(INT64)


@define_intrinsic
def store_int64(table: Value, index: Value, value: Value) -> None:
    (table + index * 8).store(value)


@define_intrinsic
def prefetch_rows(address: Value, stride: Value, row_count: Value, row_size: Value) -> None:
    """Prefetch `row_count` rows of `row_size` bytes. They need not be valid memory."""
    with emit_loop(row_count) as row, emit_loop(row_size / CACHE_LINE_SIZE) as line:
        (address + row * stride + line * CACHE_LINE_SIZE).prefetch()


def _emit_item_loops(count: Value, item_size: int) -> Iterator[tuple[int, Value]]:
    """Emit a loop over 8 items at a time and one over the rest. Yield the item count and first index.

    The first loop stops while 64 bytes from its first item are within the items, so it can access them whole.
    """
    vector_count = (count * item_size - (VECTOR_SIZE - 8 * item_size)) / (8 * item_size)
    vector_count = vector_count.compare("<", 0).select(count.build_index(0), vector_count)
    with emit_loop(vector_count) as step:
        yield 8, step * 8
    with emit_loop(count - vector_count * 8) as step:
        yield 1, vector_count * 8 + step


@define_intrinsic
def narrow_items(target: Value, source: Value, count: Value, item_size: Value) -> None:
    """Copy the low `item_size` bytes of `count` int64 values."""
    for size in emit_switch(item_size, range(1, 9)):
        for item_count, index in _emit_item_loops(count, size):
            data = (source + index * 8).load(ir.VectorType(INT8, 8 * item_count))
            lanes = [8 * item + byte for item in range(item_count) for byte in range(size)]
            if item_count > 1:
                lanes += [0] * (VECTOR_SIZE - len(lanes))  # The next step overwrites these bytes.
            (target + index * size).store(data.shuffle(lanes))


@define_intrinsic
def widen_items(target: Value, source: Value, count: Value, item_size: Value) -> None:
    """Copy `count` signed integers of `item_size` bytes to int64."""
    for size in emit_switch(item_size, range(1, 9)):
        for item_count, index in _emit_item_loops(count, size):
            data = (source + index * size).load(ir.VectorType(INT8, VECTOR_SIZE if item_count > 1 else size))
            lanes = (size * item + max(0, byte + size - 8) for item in range(item_count) for byte in range(8))
            (target + index * 8).store(data.shuffle(lanes).reinterpret_lanes(INT64) >> 64 - 8 * size)


@define_intrinsic
def _copy_item(target: Value, source: Value, item_size: Value) -> None:
    for size in emit_switch(item_size, ITEM_SIZES):
        target.store(source.load(ir.IntType(8 * size)))


@define_intrinsic
def _transpose_square(
    target: Value, target_stride: Value, source: Value, source_stride: Value, item_size: Value
) -> None:
    """Transpose 16 x 16 items in registers, by interleaving rows i and i + 8 four times."""
    half = _TRANSPOSE_SIZE // 2
    low = [index + offset for index in range(half) for offset in (0, _TRANSPOSE_SIZE)]
    high = [index + half for index in low]
    for index in range(_TRANSPOSE_SIZE):
        (source + source_stride * (index + _TRANSPOSE_SIZE)).prefetch()
    for size in emit_switch(item_size, ITEM_SIZES):
        row_type = ir.VectorType(ir.IntType(8 * size), _TRANSPOSE_SIZE)
        rows = [(source + source_stride * index).load(row_type) for index in range(_TRANSPOSE_SIZE)]
        for _ in range(4):
            rows = [rows[i].shuffle(lanes, rows[i + half]) for i in range(half) for lanes in (low, high)]
        for index, row in enumerate(rows):
            (target + target_stride * index).store(row)


@define_subroutine
def copy_block(
    target: int,
    target_stride: int,
    source: int,
    row_stride: int,
    column_stride: int,
    row_count: int,
    column_count: int,
    item_size: int,
) -> None:
    """Copy a matrix with any strides to one with contiguous rows that are `target_stride` bytes apart."""
    if column_stride == item_size:
        for row in range(row_count):
            copy_bytes(target + row * target_stride, source + row * row_stride, column_count * item_size)
    elif row_stride == item_size and min(row_count, column_count) >= _TRANSPOSE_SIZE:
        # The last square of each axis overlaps the previous one, so that there is no partial square.
        for column_start in range(0, column_count, _TRANSPOSE_SIZE):
            column = min(column_start, column_count - _TRANSPOSE_SIZE)
            for row_start in range(0, row_count, _TRANSPOSE_SIZE):
                row = min(row_start, row_count - _TRANSPOSE_SIZE)
                _transpose_square(
                    target + row * target_stride + column * item_size,
                    target_stride,
                    source + row * item_size + column * column_stride,
                    column_stride,
                    item_size,
                )
    else:
        for row in range(row_count):
            for column in range(column_count):
                _copy_item(
                    target + row * target_stride + column * item_size,
                    source + row * row_stride + column * column_stride,
                    item_size,
                )
