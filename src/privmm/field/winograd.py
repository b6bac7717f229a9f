"""The micro-kernel with Winograd's inner product, for CPUs whose vector pipes add more than they multiply.

For words a0, a1 of a left row and b0, b1 of a right column, a0 b0 + a1 b1 = (a0 + b1) (a1 + b0) - a0 a1 -
b0 b1. The last two terms are summed once for each row and column, as its correction. The identity holds
modulo 2**32, and the true sum fits int32. On other CPUs, only the plain micro-kernel runs.
"""

from privmm.field.jit import define_subroutine
from privmm.field.microkernel import (
    LEFT_STRIDE,
    TILE_ROW_COUNT,
    add_products,
    multiply_pairs,
    multiply_panel,
    store_residues,
)
from privmm.field.panels import BLOCK_DEPTH, PANEL_WIDTH, WORD_SIZE
from privmm.field.simd import (
    INT16X32,
    INT32X16,
    VECTOR_SIZE,
    Value,
    Variable,
    define_intrinsic,
    define_outlined_intrinsic,
    emit_if,
    emit_loop,
)
from privmm.field.tuning import HAS_AVX512, TUNING

_IS_ENABLED = HAS_AVX512 and TUNING.winograd_row_count > 0
_TILE_ROW_COUNT, _WINOGRAD_ROW_COUNT = 5, 3
ROW_GROUP_SIZE = 2 * _TILE_ROW_COUNT if _IS_ENABLED else TILE_ROW_COUNT
"""`multiply_corrected` is fastest with a multiple of this many rows."""
_MIN_DEPTH = 16
RECORD_SIZE = PANEL_WIDTH * WORD_SIZE
_ROW_CORRECTION_OFFSET = 2 * BLOCK_DEPTH  # In the spare cache line of a left row.


def _load_record(record: Value) -> list[Value]:
    return [(record + offset).load(INT32X16) for offset in range(0, RECORD_SIZE, VECTOR_SIZE)]


@define_intrinsic
def correct_rows(left: Value, row_count: Value, depth: Value) -> None:
    """Write the correction of each row of `left`, for its whole steps of four residues."""
    word_count = (depth >> 2) * 2
    with emit_loop(row_count * int(_IS_ENABLED)) as index:
        row, total = left + index * LEFT_STRIDE, Variable(left.build_value(0, INT32X16))
        with emit_loop(word_count + 15 >> 4) as vector:
            words = (row + vector * VECTOR_SIZE).load_partial(INT32X16, word_count - vector * 16)
            total.value += multiply_pairs(words, words.shuffle(lane ^ 1 for lane in range(16)))
        (row + _ROW_CORRECTION_OFFSET).store(total.value.shuffle(range(0, 16, 2)).sum_lanes())


@define_intrinsic
def correct_columns(corrections: Value, panel: Value, depth: Value) -> None:
    """Write the corrections of a whole panel's columns, as one record."""
    totals = [Variable(panel.build_value(0, INT32X16)) for _ in range(RECORD_SIZE // VECTOR_SIZE)]
    with emit_loop((depth >> 2) * int(_IS_ENABLED)) as step:
        records = (_load_record(panel + (step * 2 + index) * RECORD_SIZE) for index in range(2))
        for total, *words in zip(totals, *records, strict=True):
            total.value += multiply_pairs(*words)
    for index, total in enumerate(totals):
        (corrections + index * VECTOR_SIZE).store(total.value)


@define_outlined_intrinsic
def _multiply_tile(
    product: Value,
    product_stride: Value,
    left: Value,
    panel: Value,
    corrections: Value,
    depth: Value,
    prime: Value,
    is_accumulating: Value,
) -> None:
    half, sums = left.build_value(prime >> 1, INT32X16), []
    for row in range(_TILE_ROW_COUNT):
        start = half - (left + row * LEFT_STRIDE + _ROW_CORRECTION_OFFSET).load_broadcast(INT32X16)
        is_plain = row >= _WINOGRAD_ROW_COUNT
        sums.append([Variable(half if is_plain else start - words) for words in _load_record(corrections)])
    with emit_loop(depth >> 2) as step:
        words = [left + (step * 2 + index) * WORD_SIZE for index in range(2)]
        records = [_load_record(panel + (step * 2 + index) * RECORD_SIZE) for index in range(2)]
        for word, record in zip(words, records, strict=True):
            add_products(
                sums[_WINOGRAD_ROW_COUNT:], word + _WINOGRAD_ROW_COUNT * LEFT_STRIDE, LEFT_STRIDE, record
            )
        for row in range(_WINOGRAD_ROW_COUNT):
            a0, a1 = (
                (word + row * LEFT_STRIDE).load_broadcast(INT32X16).reinterpret(INT16X32) for word in words
            )
            for total, b0, b1 in zip(sums[row], *records, strict=True):
                total.value += multiply_pairs(a0 + b1.reinterpret(INT16X32), a1 + b0.reinterpret(INT16X32))
    with emit_loop((depth & 3) + 1 >> 1) as index:
        pair = (depth >> 2) * 2 + index
        add_products(sums, left + pair * WORD_SIZE, LEFT_STRIDE, _load_record(panel + pair * RECORD_SIZE))
    for mode in (False, True):
        with emit_if(is_accumulating.compare("==", int(mode))):
            for row, totals in enumerate(sums):
                for group in range(2):
                    target = product + product_stride * row + group * VECTOR_SIZE
                    store_residues(target, totals[group].value, totals[group + 2].value, prime, mode)


@define_subroutine
def multiply_corrected(
    product: int,
    product_stride: int,
    left: int,
    panel: int,
    corrections: int,
    width: int,
    depth: int,
    row_count: int,
    prime: int,
    is_accumulating: bool,
) -> None:
    """Like `multiply_panel`, after `correct_rows` of `left`, and `correct_columns` of a whole `panel`."""
    stop = 0
    if _IS_ENABLED and width == PANEL_WIDTH and depth >= _MIN_DEPTH:
        stop = row_count - row_count % ROW_GROUP_SIZE
        for row in range(0, stop, _TILE_ROW_COUNT):
            target, rows = product + row * product_stride, left + row * LEFT_STRIDE
            _multiply_tile(target, product_stride, rows, panel, corrections, depth, prime, is_accumulating)
    if stop < row_count:
        target, rows = product + stop * product_stride, left + stop * LEFT_STRIDE
        multiply_panel(
            target, product_stride, rows, panel, width, depth, row_count - stop, prime, is_accumulating, False
        )
