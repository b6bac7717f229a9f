"""Multiplication by a PackedMatrix, on any number of threads.

The product modulo each prime is cut into blocks. A work item is one block over a range of the inner
dimension. Threads take items from one queue, so a slow core delays no other. Each sums its items in its own
scratch memory, and adds that sum to the result when it moves to another block.
"""

import functools
import os
import threading
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor, wait

import numpy as np
from llvmlite import ir

from privmm.field import strassen
from privmm.field.copying import clear_bytes, copy_bytes, prefetch_rows
from privmm.field.jit import SCRATCH_SIZE, Kernel, define_subroutine, get_address, get_scratch_address
from privmm.field.microkernel import LEFT_STRIDE, multiply_panel
from privmm.field.panels import BLOCK_DEPTH, PANEL_WIDTH, PackedMatrix, get_panels_size
from privmm.field.primes import PRIMES, Residues
from privmm.field.reduction import add_residues
from privmm.field.simd import INT16, Value, define_intrinsic, emit_loop
from privmm.field.strassen import PRODUCT_STRIDE, TILE_ROW_COUNT, TILE_WIDTH
from privmm.field.validation import check_array, check_output, check_prime_count, make_rows_contiguous

_MAX_BLOCK_ROW_COUNT = 360 // TILE_ROW_COUNT * TILE_ROW_COUNT
_MAX_BLOCK_WIDTH = 2048
_ROW_ALIGNMENT = 8
_PREFETCH_ROW_COUNT = 4
# Below this many multiply-adds for each thread, waking it takes longer than it saves.
_MIN_THREAD_WORK = 1 << 24
# Concurrent products share the helper threads, and none may wait for another's.
_MAX_HELPER_COUNT = 1 << 16
# The scratch memory holds a block of the left operand, its terms, Strassen's workspace, and the sum, which is
# stored by column tile.
_LEFT_TERMS_OFFSET = (_MAX_BLOCK_ROW_COUNT + TILE_ROW_COUNT) * LEFT_STRIDE
_WORKSPACE_OFFSET = _LEFT_TERMS_OFFSET + -(-_MAX_BLOCK_ROW_COUNT // TILE_ROW_COUNT) * strassen.LEFT_TILE_SIZE
_SUM_OFFSET = _WORKSPACE_OFFSET + strassen.WORKSPACE_SIZE
assert _SUM_OFFSET + 2 * _MAX_BLOCK_ROW_COUNT * _MAX_BLOCK_WIDTH <= SCRATCH_SIZE


# What becomes of the scratch sum after a multiplication.
_KEEP_SUM, _WRITE_SUM, _ADD_SUM = range(3)


@define_subroutine
def _align_row_count(row_count: int) -> int:
    return -(-row_count // _ROW_ALIGNMENT) * _ROW_ALIGNMENT


@define_subroutine
def _add_block_product(
    left: int,
    left_stride: int,
    row_count: int,
    right: int,
    right_width: int,
    column: int,
    width: int,
    prime: int,
    start: int,
    stop: int,
    scratch: int,
) -> None:
    """Add to the scratch sum a block's product over the inner range from `start` to `stop`."""
    total, left_terms = scratch + _SUM_OFFSET, scratch + _LEFT_TERMS_OFFSET
    padded_row_count = _align_row_count(row_count)
    tile_size = padded_row_count * PRODUCT_STRIDE
    clear_bytes(scratch + row_count * LEFT_STRIDE, (padded_row_count - row_count) * LEFT_STRIDE)
    for inner in range(start, stop, BLOCK_DEPTH):
        depth = min(BLOCK_DEPTH, stop - inner)
        for row in range(row_count):
            source = left + row * left_stride + 2 * inner
            prefetch_rows(
                source + min(_PREFETCH_ROW_COUNT, row_count - 1 - row) * left_stride, 0, 1, 2 * depth
            )
            copy_bytes(scratch + row * LEFT_STRIDE, source, 2 * depth)
        panels = right + get_panels_size(inner, right_width) + get_panels_size(depth, column)
        tile_count = strassen.count_column_tiles(row_count, depth, width)
        if tile_count:
            strassen.prepare_left(left_terms, scratch, row_count, depth)
        for tile in range(tile_count):
            strassen.add_column_tile(
                total + tile * tile_size,
                left_terms,
                panels + get_panels_size(depth, tile * TILE_WIDTH),
                row_count,
                depth,
                prime,
                scratch + _WORKSPACE_OFFSET,
            )
        for offset in range(tile_count * TILE_WIDTH, width, PANEL_WIDTH):
            multiply_panel(
                total + offset // TILE_WIDTH * tile_size + 2 * (offset % TILE_WIDTH),
                PRODUCT_STRIDE,
                scratch,
                panels + get_panels_size(depth, offset),
                min(PANEL_WIDTH, width - offset),
                depth,
                row_count,
                prime,
                is_accumulating=True,
                prefetches_next_panel=True,
            )


@define_intrinsic
def _add_residues(target: Value, source: Value, count: Value, prime: Value) -> None:
    """Add `count` canonical residues to those at `target`."""
    for lane_count, first, step_count in ((32, 0, count >> 5), (1, count & -32, count & 31)):
        with emit_loop(step_count) as step:
            offset, vector_type = (step * lane_count + first) * 2, ir.VectorType(INT16, lane_count)
            total, addend = ((address + offset).load(vector_type) for address in (target, source))
            (target + offset).store(add_residues(total, addend, prime))


@define_subroutine
def _store_sum(
    out: int, out_stride: int, row_count: int, width: int, prime: int, mode: int, total: int
) -> None:
    tile_size = _align_row_count(row_count) * PRODUCT_STRIDE
    for row in range(row_count):
        for tile in range(-(-width // TILE_WIDTH)):
            target = out + row * out_stride + tile * PRODUCT_STRIDE
            source = total + tile * tile_size + row * PRODUCT_STRIDE
            count = min(TILE_WIDTH, width - tile * TILE_WIDTH)
            if mode == _ADD_SUM:
                _add_residues(target, source, count, prime)
            elif count == TILE_WIDTH:
                copy_bytes(target, source, PRODUCT_STRIDE)  # A constant size is copied without a call.
            else:
                copy_bytes(target, source, 2 * count)


@Kernel
def _multiply_blocks(
    out: int,
    out_prime_stride: int,
    out_row_stride: int,
    left: int,
    left_prime_stride: int,
    left_row_stride: int,
    right: int,
    row_count: int,
    depth: int,
    width: int,
    block_rows: int,
    block_columns: int,
    first_block: int,
    stop_block: int,
    start: int,
    stop: int,
    is_sum_kept: int,
    sum_mode: int,
    scratch: int,
) -> None:
    """Multiply blocks over an inner range, starting from the scratch sum if `is_sum_kept`."""
    row_block_count, column_block_count = -(-row_count // block_rows), -(-width // block_columns)
    for block in range(first_block, stop_block):
        index, position = divmod(block, row_block_count * column_block_count)
        row, column = position % row_block_count * block_rows, position // row_block_count * block_columns
        rows, columns = min(block_rows, row_count - row), min(block_columns, width - column)
        total, prime = scratch + _SUM_OFFSET, PRIMES[index]
        source = left + index * left_prime_stride + row * left_row_stride
        panels = right + index * get_panels_size(depth, width)
        if not is_sum_kept:
            clear_bytes(total, -(-columns // TILE_WIDTH) * _align_row_count(rows) * PRODUCT_STRIDE)
        _add_block_product(
            source, left_row_stride, rows, panels, width, column, columns, prime, start, stop, scratch
        )
        if sum_mode != _KEEP_SUM:
            target = out + index * out_prime_stride + row * out_row_stride + 2 * column
            _store_sum(target, out_row_stride, rows, columns, prime, sum_mode, total)


def _split_work(block_count: int, depth: int, thread_count: int) -> Iterator[tuple[int, int, int]]:
    """Yield each item's block and inner range. Items shrink towards the end, so that threads end together.

    Long items keep the right operand's prefetches useful, and a thread needs the GIL only between items.
    """
    for block in range(block_count):
        start = 0
        while start < depth:
            length = ((block_count - block) * depth - start) // (2 * thread_count)
            stop = min(depth, start + max(1, length // BLOCK_DEPTH) * BLOCK_DEPTH)
            yield block, start, stop
            start = stop


class _WorkQueue:
    """The items of one product, and the blocks of the result that threads have written."""

    def __init__(self, multiply_blocks: Callable[..., None], items: Iterable[tuple[int, int, int]]) -> None:
        self._multiply_blocks, self._items = multiply_blocks, deque(items)
        self._locks = {block: threading.Lock() for block, _, _ in self._items}
        self._sum_modes = dict.fromkeys(self._locks, _WRITE_SUM)

    def run_items(self) -> None:
        """Take items until none is left."""
        scratch, current = get_scratch_address(), None
        while True:
            try:
                block, start, stop = self._items.popleft()
            except IndexError:
                break
            if current is not None and current != block:
                self._store_sum(current, scratch)
            self._multiply_blocks(block, block + 1, start, stop, current == block, _KEEP_SUM, scratch)
            current = block
        if current is not None:
            self._store_sum(current, scratch)

    def _store_sum(self, block: int, scratch: int) -> None:
        with self._locks[block]:
            self._multiply_blocks(block, block + 1, 0, 0, True, self._sum_modes[block], scratch)
            self._sum_modes[block] = _ADD_SUM


@functools.cache
def _get_executor(process_id: int) -> ThreadPoolExecutor:
    """Return this process's pool, which starts threads on demand. A forked child has none of its parent's."""
    return ThreadPoolExecutor(_MAX_HELPER_COUNT, "privmm-kernel")


def _choose_block_size(length: int, max_size: int, unit: int) -> int:
    """Return the smallest multiple of `unit` that cuts `length` into no more blocks than `max_size` does."""
    return -(-length // (-(-length // max_size) * unit)) * unit


def multiply_packed(left: Residues, right: PackedMatrix, out: Residues, thread_count: int = 1) -> None:
    """Write `left` times `right` to `out`, which has a contiguous last axis."""
    prime_count, depth, width = right.shape
    check_prime_count(prime_count)
    if thread_count < 1:
        raise ValueError(f"thread_count must be at least 1, got {thread_count}")
    check_array("left", left, np.int16, 3)
    if left.shape[::2] != (prime_count, depth):
        raise ValueError(
            f"left {left.shape} and right {right.shape} differ in prime count or inner dimension"
        )
    check_output(out, np.int16, (prime_count, left.shape[1], width))
    if not out.size:
        return
    left, row_count = make_rows_contiguous(left), left.shape[1]
    block_rows = _choose_block_size(row_count, _MAX_BLOCK_ROW_COUNT, TILE_ROW_COUNT)
    block_columns = _choose_block_size(width, _MAX_BLOCK_WIDTH, TILE_WIDTH)
    block_count = prime_count * -(-row_count // block_rows) * -(-width // block_columns)
    multiply_blocks = functools.partial(
        _multiply_blocks.load_code(),
        *(get_address(out), *out.strides[:2], get_address(left), *left.strides[:2], get_address(right.data)),
        *(row_count, depth, width, block_rows, block_columns),
    )
    helper_count = min(thread_count, out.size * depth // _MIN_THREAD_WORK) - 1
    if helper_count < 1:
        multiply_blocks(0, block_count, 0, depth, False, _WRITE_SUM, get_scratch_address())
        return
    queue = _WorkQueue(multiply_blocks, _split_work(block_count, depth, helper_count + 1))
    executor = _get_executor(os.getpid())
    futures = []
    try:
        for _ in range(helper_count):
            futures.append(executor.submit(queue.run_items))
        queue.run_items()
    finally:
        wait(futures)  # They use the addresses of this call's arrays.
    for future in futures:
        future.result()
