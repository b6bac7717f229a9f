"""The micro-kernel: a tile of the product, summed in registers over one block of the inner dimension."""

from llvmlite import ir

from privmm.field.jit import CACHE_LINE_SIZE, define_subroutine
from privmm.field.panels import BLOCK_DEPTH, WORD_SIZE
from privmm.field.reduction import reduce_sums, split_pairs
from privmm.field.simd import (
    INT16,
    INT32,
    INT32X8,
    Value,
    Variable,
    define_intrinsic,
    emit_loop,
    emit_switch,
)
from privmm.field.tuning import HAS_AVX512

# The largest tile whose sums fit the registers: 24 of 32 with AVX-512, and 12 of 16 with AVX2. A group is a
# vector of even columns and one of odd columns.
TILE_ROW_COUNT = 6
_LANE_COUNT, _TILE_GROUP_COUNT = (16, 2) if HAS_AVX512 else (8, 1)
_GROUP_WIDTH, REGISTER_SIZE = 2 * _LANE_COUNT, _LANE_COUNT * WORD_SIZE
WORDS = ir.VectorType(INT32, _LANE_COUNT)
_MIN_GROUP_COUNT = 0 if HAS_AVX512 else 1
# The extra cache line maps the rows of a tile to different cache sets.
LEFT_STRIDE = 2 * BLOCK_DEPTH + CACHE_LINE_SIZE


def multiply_pairs(left: Value, right: Value) -> Value:
    """Multiply int16 lanes and add adjacent products. LLVM lowers this to vpdpwssd or pmaddwd."""
    products = left.reinterpret_lanes(INT16).convert(INT32) * right.reinterpret_lanes(INT16).convert(INT32)
    count = products.node.type.count
    return products.shuffle(range(0, count, 2)) + products.shuffle(range(1, count, 2))


def add_products(sums: list[list[Variable]], left: Value, left_stride: int, record: list[Value]) -> None:
    """Add to each row of `sums` that row's word at `left` times the vectors of `record`."""
    for row, totals in enumerate(sums):
        left_words = (left + row * left_stride).load_broadcast(record[0].node.type)
        for total, words in zip(totals, record, strict=True):
            total.value += multiply_pairs(left_words, words)


def store_residues(target: Value, even: Value, odd: Value, prime: Value, is_accumulating: bool) -> None:
    """Write or add to `target` the canonical residues of sums, which include prime // 2 to centre them."""
    if is_accumulating:
        previous_even, previous_odd = split_pairs(target.load(even.node.type))
        even, odd = even + previous_even, odd + previous_odd
    target.store(reduce_sums(even, odd, prime) - (prime >> 1))


def _load_record(record: Value, odd_offset: Value, group_count: int) -> list[Value]:
    """Return the words of each group's even and odd columns, or the one vector of a narrow tile."""
    if not group_count:
        return [record.load(INT32X8).shuffle(range(16), (record + odd_offset).load(INT32X8))]
    return [
        (record + offset + REGISTER_SIZE * group).load(WORDS)
        for group in range(group_count)
        for offset in (0, odd_offset)
    ]


@define_intrinsic
def _multiply_tile(
    product: Value,
    product_stride: Value,
    left: Value,
    records: Value,
    panel_width: Value,
    pair_count: Value,
    row_count: Value,
    group_count: Value,
    prime: Value,
    is_accumulating: Value,
    prefetch_address: Value,
    prefetch_step: Value,
) -> None:
    """Write or add a tile of canonical residues: `row_count` (even) by `group_count` groups.

    A `group_count` of 0 selects a narrow tile of 16 columns, whose even and odd columns share one vector.
    """
    odd_offset = (panel_width + 1 >> 1) * WORD_SIZE
    for rows in emit_switch(row_count, range(2, TILE_ROW_COUNT + 1, 2)):
        for groups in emit_switch(group_count, range(_MIN_GROUP_COUNT, _TILE_GROUP_COUNT + 1)):
            sums = [
                [Variable(prime.build_value(prime >> 1, WORDS)) for _ in range(2 * groups or 1)]
                for _ in range(rows)
            ]
            for is_prefetching in emit_switch(prefetch_step.compare(">", 0).convert(INT32) & 1, (0, 1)):
                with emit_loop(pair_count) as pair:
                    if is_prefetching:
                        (prefetch_address + pair * prefetch_step).prefetch()
                    record = _load_record(records + pair * panel_width * WORD_SIZE, odd_offset, groups)
                    add_products(sums, left + pair * WORD_SIZE, LEFT_STRIDE, record)
            for mode in emit_switch(is_accumulating, (0, 1)):
                for row, totals in enumerate(sums):
                    vectors = [total.value for total in totals]
                    if not groups:
                        vectors = [vectors[0].shuffle(range(first, first + 8)) for first in (0, 8)]
                    for group in range(groups or 1):
                        target = product + product_stride * row + REGISTER_SIZE * group
                        store_residues(target, vectors[2 * group], vectors[2 * group + 1], prime, bool(mode))


@define_subroutine
def multiply_panel(
    product: int,
    product_stride: int,
    left: int,
    panel: int,
    width: int,
    depth: int,
    row_count: int,
    prime: int,
    is_accumulating: bool,
    prefetches_next_panel: bool,
) -> None:
    """Write or add `left` (row_count, depth) times one panel to `product`.

    The rows of `left` are LEFT_STRIDE bytes apart. Whole tiles are read and written, so both `left` and
    `product` need an even number of rows, and `product` a multiple of 32 columns. The excess is unspecified.
    """
    pair_count, record_size = (depth + 1) // 2, width * WORD_SIZE
    tile_count = (row_count + TILE_ROW_COUNT - 1) // TILE_ROW_COUNT
    group_count = (width + _GROUP_WIDTH - 1) // _GROUP_WIDTH
    # Each tile prefetches an equal part of the next panel, which keeps the memory traffic even.
    next_panel, prefetch_step = panel + pair_count * record_size, 0
    if prefetches_next_panel:
        call_count = tile_count * -(-group_count // _TILE_GROUP_COUNT)
        prefetch_step = min(CACHE_LINE_SIZE, -(-record_size // call_count))
    for tile in range(tile_count):
        row = tile * TILE_ROW_COUNT
        for group in range(0, group_count, _TILE_GROUP_COUNT):
            is_narrow = HAS_AVX512 and width - group * _GROUP_WIDTH <= _GROUP_WIDTH // 2
            _multiply_tile(
                product + row * product_stride + group * REGISTER_SIZE,
                product_stride,
                left + row * LEFT_STRIDE,
                panel + group * REGISTER_SIZE,
                width,
                pair_count,
                min(TILE_ROW_COUNT, (row_count - row + 1) // 2 * 2),
                0 if is_narrow else min(_TILE_GROUP_COUNT, group_count - group),
                prime,
                is_accumulating,
                next_panel,
                prefetch_step,
            )
            next_panel += pair_count * prefetch_step
