"""A block of the product with fewer multiplications: Strassen's algorithm and Winograd's inner product.

Both are identities in any commutative ring, and are evaluated modulo 2**32. A sum over BLOCK_DEPTH canonical
residues fits int32, so it is exact however its terms wrap, and nothing is reduced before the end. Operands
must not wrap: one is a sum of at most 2**level_count residues from each side, which int16 holds up to three
levels.

The rows, the inner dimension and the columns are each cut into 2**level_count parts, and give 7**level_count
terms. A row tile is TILE_ROW_COUNT adjacent rows, of which row i belongs to part i % 2**level_count. A column
tile is TILE_WIDTH columns in whole panels. The right operand's terms are built from its panels for each task:
stored terms would take up to three times the memory, and as much more bandwidth.
"""

import operator
from collections.abc import Callable, Iterator

from privmm.field.jit import CACHE_LINE_SIZE, define_subroutine
from privmm.field.microkernel import (
    LEFT_STRIDE,
    REGISTER_SIZE,
    WORDS,
    add_products,
    multiply_pairs,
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
    emit_loop,
    emit_switch,
)
from privmm.field.tuning import TUNING

Matrix = list[list[Value]]

_LEVEL_COUNT, _SUM_ROW_COUNT, _SUM_VECTOR_COUNT, _WINOGRAD_ROW_COUNT, _MIN_ROW_COUNT, _MIN_WIDTH = TUNING
_PART_COUNT, _TERM_COUNT = 1 << _LEVEL_COUNT, int(7**_LEVEL_COUNT)
_PANEL_RECORD_SIZE = PANEL_WIDTH * WORD_SIZE
_PANEL_VECTOR_COUNT = _PANEL_RECORD_SIZE // VECTOR_SIZE

TILE_ROW_COUNT = _PART_COUNT * _SUM_ROW_COUNT
TILE_WIDTH = _PART_COUNT * _SUM_VECTOR_COUNT * 16
PRODUCT_STRIDE = 2 * TILE_WIDTH

# A left term is its rows, and then a cache line with Winograd's correction of each row.
_LEFT_ROW_SIZE = 2 * BLOCK_DEPTH // _PART_COUNT
_LEFT_CORRECTION_OFFSET = _SUM_ROW_COUNT * _LEFT_ROW_SIZE
_LEFT_TERM_SIZE = _LEFT_CORRECTION_OFFSET + CACHE_LINE_SIZE
LEFT_TILE_SIZE = _TERM_COUNT * _LEFT_TERM_SIZE
# A right term is its records, and then one with Winograd's correction of each column.
_RECORD_SIZE = _SUM_VECTOR_COUNT * VECTOR_SIZE
_RIGHT_CORRECTION_OFFSET = BLOCK_DEPTH // 2 // _PART_COUNT * _RECORD_SIZE
_RIGHT_TERM_SIZE = _RIGHT_CORRECTION_OFFSET + _RECORD_SIZE
_STEP_PAIR_COUNT = 2 if _WINOGRAD_ROW_COUNT else 1
# A prefetch in the innermost loop takes an issue slot from the arithmetic, but a long burst of them stalls.
# With two levels, each term prefetches only a few cache lines, so it does that before its loop.
_IS_PREFETCH_HOISTED = _LEVEL_COUNT >= 2
# The workspace holds the right terms, and the sums of each term for one row tile.
_SUMS_SIZE = _SUM_ROW_COUNT * _RECORD_SIZE
_SUMS_OFFSET = _TERM_COUNT * _RIGHT_TERM_SIZE
WORKSPACE_SIZE = _SUMS_OFFSET + _TERM_COUNT * _SUMS_SIZE

# Strassen's seven terms: a quadrant (in row-major order), or the sum or difference of two.
_ADD, _SUBTRACT = operator.add, operator.sub
Term = int | tuple[Callable[[Value, Value], Value], int, int]
_LEFT_TERMS: list[Term] = [
    *((_ADD, 0, 3), (_ADD, 2, 3), 0, 3, (_ADD, 0, 1), (_SUBTRACT, 2, 0), (_SUBTRACT, 1, 3))
]
_RIGHT_TERMS: list[Term] = [
    *((_ADD, 0, 3), 0, (_SUBTRACT, 1, 3), (_SUBTRACT, 2, 0), 3, (_ADD, 0, 1), (_ADD, 2, 3))
]


def _combine_matrices(combine: Callable[[Value, Value], Value], first: Matrix, second: Matrix) -> Matrix:
    return [list(map(combine, *rows)) for rows in zip(first, second, strict=True)]


def _emit_terms(parts: Matrix, terms: list[Term]) -> Iterator[Value]:
    """Yield one operand of each of the products that replace a product of square matrices of `parts`."""
    half = len(parts) // 2
    if not half:
        yield parts[0][0]
        return
    quadrants = [[row[j : j + half] for row in parts[i : i + half]] for i in (0, half) for j in (0, half)]
    for term in terms:
        if isinstance(term, int):
            yield from _emit_terms(quadrants[term], terms)
        else:
            yield from _emit_terms(_combine_matrices(term[0], quadrants[term[1]], quadrants[term[2]]), terms)


def _emit_product(products: Iterator[Value], level_count: int) -> Matrix:
    """Return the parts of the whole product, from the `products` of the terms in order."""
    if not level_count:
        return [[next(products)]]
    m1, m2, m3, m4, m5, m6, m7 = (_emit_product(products, level_count - 1) for _ in range(7))
    c11 = _combine_matrices(_ADD, _combine_matrices(_ADD, m1, m4), _combine_matrices(_SUBTRACT, m7, m5))
    c22 = _combine_matrices(_ADD, _combine_matrices(_ADD, m3, m6), _combine_matrices(_SUBTRACT, m1, m2))
    c12, c21 = _combine_matrices(_ADD, m3, m5), _combine_matrices(_ADD, m2, m4)
    return [left + right for left, right in zip(c11 + c21, c12 + c22, strict=True)]


@define_intrinsic
def _build_left_terms(terms: Value, left: Value, pair_count: Value) -> None:
    """Write the terms of a row tile. Each part has `pair_count` pairs, and is read in whole vectors."""
    parts = range(_PART_COUNT)
    with emit_loop(left.build_index(_SUM_ROW_COUNT)) as row, emit_loop((pair_count + 15) / 16) as vector:
        source = left + row * (_PART_COUNT * LEFT_STRIDE) + vector * VECTOR_SIZE
        values = [
            [(source + i * LEFT_STRIDE + pair_count * (j * WORD_SIZE)).load(INT16X32) for j in parts]
            for i in parts
        ]
        for index, term in enumerate(_emit_terms(values, _LEFT_TERMS)):
            (terms + index * _LEFT_TERM_SIZE + row * _LEFT_ROW_SIZE + vector * VECTOR_SIZE).store(term)


@define_intrinsic
def _build_right_terms(terms: Value, panels: Value, pair_count: Value) -> None:
    """Write the terms of a column tile, each of whose parts has `pair_count` records."""
    panel_size = pair_count * (_PART_COUNT * _PANEL_RECORD_SIZE)

    def load_vector(record: Value, index: int) -> Value:
        panel, vector = divmod(index, _PANEL_VECTOR_COUNT)
        return (record + panel_size * panel + vector * VECTOR_SIZE).load(INT16X32)

    parts = range(_PART_COUNT)
    with emit_loop(pair_count) as pair:
        records = [panels + (pair + pair_count * i) * _PANEL_RECORD_SIZE for i in parts]
        for vector in range(_SUM_VECTOR_COUNT):
            values = [
                [load_vector(record, j * _SUM_VECTOR_COUNT + vector) for j in parts] for record in records
            ]
            target = terms + pair * _RECORD_SIZE + vector * VECTOR_SIZE
            for index, term in enumerate(_emit_terms(values, _RIGHT_TERMS)):
                (target + index * _RIGHT_TERM_SIZE).store(term)


def _load_record(record: Value) -> list[Value]:
    return [(record + vector * VECTOR_SIZE).load(INT32X16) for vector in range(_SUM_VECTOR_COUNT)]


@define_intrinsic
def _compute_row_correction(target: Value, row: Value, pair_count: Value) -> None:
    """Write the negated sum of the products of words 2i and 2i + 1 of a left term's row."""
    total = Variable(row.build_value(0, INT32X16))
    with emit_loop((pair_count + 15) / 16) as vector:
        words = (row + vector * VECTOR_SIZE).load_partial(INT32X16, pair_count - vector * 16)
        total.value -= multiply_pairs(words, words.shuffle(lane ^ 1 for lane in range(16)))
    target.store(total.value.shuffle(range(0, 16, 2)).sum_lanes())


@define_intrinsic
def _compute_column_corrections(target: Value, records: Value, pair_count: Value) -> None:
    """Write, for each column of a right term, the sum of the products of records 2i and 2i + 1."""
    totals = [Variable(target.build_value(0, INT32X16)) for _ in range(_SUM_VECTOR_COUNT)]
    with emit_loop(pair_count / 2) as step:
        first, second = (_load_record(records + (step * 2 + index) * _RECORD_SIZE) for index in range(2))
        for total, *words in zip(totals, first, second, strict=True):
            total.value += multiply_pairs(*words)
    for vector, total in enumerate(totals):
        (target + vector * VECTOR_SIZE).store(total.value)


def _emit_term_product(
    left: Value,
    records: Value,
    corrections: Value,
    pair_count: Value,
    rows: int,
    prefetch_address: Value,
    prefetch_step: Value,
) -> list[Value]:
    """Return the int32 product of `rows` rows of a left term and a right term, in row-major order.

    Winograd's rows use a0 b0 + a1 b1 = (a0 + b1) (a1 + b0) - a0 a1 - b0 b1, and start at their corrections.
    `prefetch_step` bytes are prefetched for each step of the loop.
    """
    winograd_rows = rows * _WINOGRAD_ROW_COUNT // _SUM_ROW_COUNT
    sums = []
    for row in range(rows):
        starts = [left.build_value(0, INT32X16)] * _SUM_VECTOR_COUNT
        if row < winograd_rows:
            correction = (left + _LEFT_CORRECTION_OFFSET + row * WORD_SIZE).load_broadcast(INT32X16)
            starts = [correction - words for words in _load_record(corrections)]
        sums.append([Variable(start) for start in starts])
    step_count = pair_count / _STEP_PAIR_COUNT
    if _IS_PREFETCH_HOISTED:
        line_count = (step_count * prefetch_step + (CACHE_LINE_SIZE - 1)) / CACHE_LINE_SIZE
        with emit_loop(line_count) as line:
            (prefetch_address + line * CACHE_LINE_SIZE).prefetch()
    with emit_loop(step_count) as step:
        if not _IS_PREFETCH_HOISTED:
            (prefetch_address + step * prefetch_step).prefetch()
        pairs = [step * _STEP_PAIR_COUNT + index for index in range(_STEP_PAIR_COUNT)]
        words = [left + pair * WORD_SIZE for pair in pairs]
        right_words = [_load_record(records + pair * _RECORD_SIZE) for pair in pairs]
        for word, record in zip(words, right_words, strict=True):
            add_products(sums[winograd_rows:], word + winograd_rows * _LEFT_ROW_SIZE, _LEFT_ROW_SIZE, record)
        for row in range(winograd_rows):
            a0, a1 = ((word + row * _LEFT_ROW_SIZE).load_broadcast(INT32X16) for word in words)
            for total, b0, b1 in zip(sums[row], *right_words, strict=True):
                total.value += multiply_pairs(_add_int16(a0, b1), _add_int16(a1, b0))
    return [total.value for totals in sums for total in totals]


@define_outlined_intrinsic
def _multiply_terms(
    sums: Value,
    left_terms: Value,
    right_terms: Value,
    corrections: Value,
    pair_count: Value,
    row_count: Value,
    product: Value,
    next_panels: Value,
    prefetch_step: Value,
) -> None:
    """Write the product of each term of a row tile. Prefetch that tile of `product`, and some `next_panels`.

    The left terms are read in order, so the CPU prefetches them itself.
    """
    product_step = -(-TILE_ROW_COUNT * PRODUCT_STRIDE // (_TERM_COUNT * CACHE_LINE_SIZE)) * CACHE_LINE_SIZE
    for rows in emit_switch(row_count, range(1, _SUM_ROW_COUNT + 1)):
        with emit_loop(row_count.build_index(_TERM_COUNT)) as term:
            (product + term * product_step).prefetch_lines(product_step)
            totals = _emit_term_product(
                left_terms + term * _LEFT_TERM_SIZE,
                right_terms + term * _RIGHT_TERM_SIZE,
                corrections + term * _RIGHT_TERM_SIZE,
                pair_count,
                rows,
                next_panels + term * (pair_count / _STEP_PAIR_COUNT) * prefetch_step,
                prefetch_step,
            )
            for index, total in enumerate(totals):
                (sums + term * _SUMS_SIZE + index * VECTOR_SIZE).store(total)


def _add_int16(first: Value, second: Value) -> Value:
    return first.reinterpret(INT16X32) + second.reinterpret(INT16X32)


@define_intrinsic
def _add_tile(product: Value, sums: Value, row_count: Value, prime: Value) -> None:
    """Combine the `sums` of all terms, each of `row_count` rows, and add them to the canonical `product`."""
    # Taking one register of each vector at a time keeps more of them from spilling.
    with emit_loop(row_count) as row, emit_loop(row.build_index(VECTOR_SIZE // REGISTER_SIZE)) as register:
        offset = register * REGISTER_SIZE
        source = sums + row * _RECORD_SIZE + offset
        parts = [
            _emit_product(
                (
                    (source + term * _SUMS_SIZE + vector * VECTOR_SIZE).load(WORDS)
                    for term in range(_TERM_COUNT)
                ),
                _LEVEL_COUNT,
            )
            for vector in range(_SUM_VECTOR_COUNT)
        ]
        for i in range(_PART_COUNT):
            vectors = [part[i][j] + (prime >> 1) for j in range(_PART_COUNT) for part in parts]
            for group in range(len(vectors) // 2):
                # A panel's four vectors are the even columns of its two groups, and then their odd ones.
                even = group // 2 * _PANEL_VECTOR_COUNT + group % 2
                target = product + (row * _PART_COUNT + i) * PRODUCT_STRIDE + group * VECTOR_SIZE
                store_residues(target + offset, vectors[even], vectors[even + 2], prime, is_accumulating=True)


@define_subroutine
def count_column_tiles(row_count: int, depth: int, width: int) -> int:
    """Return how many column tiles of a block this module multiplies faster than the plain micro-kernel."""
    is_large = row_count >= _MIN_ROW_COUNT and depth >= BLOCK_DEPTH // 2 and width >= _MIN_WIDTH
    return width // TILE_WIDTH if is_large and depth % (4 * _PART_COUNT) == 0 else 0


@define_subroutine
def prepare_left(terms: int, left: int, row_count: int, depth: int) -> None:
    """Write LEFT_TILE_SIZE bytes for each row tile of `left`, whose rows are LEFT_STRIDE bytes apart.

    Whole tiles are read. The rows after `row_count` must hold residues up to a multiple of 2**level_count.
    """
    pair_count = depth // 2 // _PART_COUNT
    for tile in range((row_count + TILE_ROW_COUNT - 1) // TILE_ROW_COUNT):
        tile_terms = terms + tile * LEFT_TILE_SIZE
        _build_left_terms(tile_terms, left + tile * TILE_ROW_COUNT * LEFT_STRIDE, pair_count)
        for term in range(tile_terms, tile_terms + LEFT_TILE_SIZE, _LEFT_TERM_SIZE):
            for row in range(_WINOGRAD_ROW_COUNT):
                correction = term + _LEFT_CORRECTION_OFFSET + row * WORD_SIZE
                _compute_row_correction(correction, term + row * _LEFT_ROW_SIZE, pair_count)


@define_subroutine
def add_column_tile(
    product: int, left_terms: int, panels: int, row_count: int, depth: int, prime: int, workspace: int
) -> None:
    """Add the left operand times the column tile at `panels` to `product`, and prefetch the next column tile.

    The rows of `product` are PRODUCT_STRIDE bytes apart, and are written up to a multiple of 2**level_count.
    """
    pair_count, sum_row_count = depth // 2 // _PART_COUNT, (row_count + _PART_COUNT - 1) // _PART_COUNT
    tile_count = (sum_row_count + _SUM_ROW_COUNT - 1) // _SUM_ROW_COUNT
    right_terms, corrections = workspace if _LEVEL_COUNT else panels, workspace + _RIGHT_CORRECTION_OFFSET
    if _LEVEL_COUNT:
        _build_right_terms(right_terms, panels, pair_count)
    if _WINOGRAD_ROW_COUNT:
        for offset in range(0, _SUMS_OFFSET, _RIGHT_TERM_SIZE):
            _compute_column_corrections(corrections + offset, right_terms + offset, pair_count)
    # Each row tile prefetches an equal part of the next panels.
    panels_size, step_count = 2 * depth * TILE_WIDTH, _TERM_COUNT * (pair_count // _STEP_PAIR_COUNT)
    prefetch_step = min(CACHE_LINE_SIZE, -(-panels_size // (tile_count * step_count)))
    sums = workspace + _SUMS_OFFSET
    for tile in range(tile_count):
        rows = min(_SUM_ROW_COUNT, sum_row_count - tile * _SUM_ROW_COUNT)
        left, target = left_terms + tile * LEFT_TILE_SIZE, product + tile * TILE_ROW_COUNT * PRODUCT_STRIDE
        next_panels = panels + panels_size + tile * step_count * prefetch_step
        _multiply_terms(
            sums, left, right_terms, corrections, pair_count, rows, target, next_panels, prefetch_step
        )
        _add_tile(target, sums, rows, prime)
