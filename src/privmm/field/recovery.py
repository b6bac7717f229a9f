"""From packed pieces to integers: unpacking, interpolation, CRT and narrowing, one cached range at a time."""

from collections.abc import Sequence

import numpy as np

from privmm.field.copying import load_int64, narrow_items, prefetch_rows
from privmm.field.crt import combine_rows
from privmm.field.jit import (
    CACHE_LINE_SIZE,
    Kernel,
    define_subroutine,
    get_address,
    get_scratch_address,
    get_workspace,
)
from privmm.field.microkernel import LEFT_STRIDE, TILE_ROW_COUNT, multiply_panel
from privmm.field.packing import unpack_range
from privmm.field.panels import BLOCK_DEPTH, PANEL_WIDTH, get_panels_size, pack_record
from privmm.field.primes import PRIMES, Buffer, Bytes, Residues, get_packed_size
from privmm.field.validation import check_array, check_prime_count

RANGE_LENGTH = 512
RESIDUES_STRIDE = 2 * RANGE_LENGTH + CACHE_LINE_SIZE


@define_subroutine
def multiply_range(
    residues: int,
    left: int,
    row_count: int,
    pieces: int,
    piece_count: int,
    prefetch_count: int,
    offset: int,
    next_offset: int,
    count: int,
    start: int,
    length: int,
    prime: int,
    is_accumulating: bool,
    scratch: int,
) -> int:
    """Write or add `left` times a range of at most BLOCK_DEPTH pieces, whose codes begin at `offset`.

    The range at `next_offset` is prefetched from the first `prefetch_count` addresses of `pieces`.
    Return 0 if and only if the residues are valid.
    """
    errors, panels = 0, scratch + 2 * RESIDUES_STRIDE
    for pair in range(0, piece_count, 2):
        rows = min(2, piece_count - pair)
        for row in range(rows):
            source = load_int64(pieces, pair + row) + offset
            errors |= unpack_range(
                scratch + row * RESIDUES_STRIDE, source, count, start, start + length, prime, 0
            )
        for column in range(0, length, PANEL_WIDTH):
            width = min(PANEL_WIDTH, length - column)
            record = panels + get_panels_size(piece_count, column) + get_panels_size(pair, width)
            pack_record(record, scratch + 2 * column, RESIDUES_STRIDE, width, -1 if rows == 2 else 0)
    # Each tile prefetches an equal share of the pieces, since the CPU cannot follow so many streams.
    tile_count = -(-length // PANEL_WIDTH) * -(-row_count // TILE_ROW_COUNT)
    piece, tile = 0, 0
    for column in range(0, length, PANEL_WIDTH):
        for row in range(0, row_count, TILE_ROW_COUNT):
            tile += 1
            while piece * tile_count < tile * prefetch_count:
                size = RANGE_LENGTH * 3 // 2 + CACHE_LINE_SIZE
                prefetch_rows(load_int64(pieces, piece) + next_offset, 0, 1, size)
                piece += 1
            multiply_panel(
                residues + row * RESIDUES_STRIDE + 2 * column,
                RESIDUES_STRIDE,
                left + row * LEFT_STRIDE,
                panels + get_panels_size(piece_count, column),
                min(PANEL_WIDTH, length - column),
                piece_count,
                min(TILE_ROW_COUNT, row_count - row),
                prime,
                is_accumulating,
                prefetches_next_panel=False,
            )
    return errors


@define_subroutine
def _store_range(
    rows: int,
    row_count: int,
    width: int,
    first_column: int,
    block_width: int,
    start: int,
    length: int,
    item_size: int,
    values: int,
) -> None:
    """Copy int64 `values`, a flat range of one block, to the addresses `rows`, without its padding."""
    row, column = divmod(start, block_width)
    while length and row < row_count:
        count = min(length, block_width - column)
        stored_count = max(0, min(count, width - first_column - column))
        narrow_items(
            load_int64(rows, row) + (first_column + column) * item_size, values, stored_count, item_size
        )
        values, length, row, column = values + 8 * count, length - count, row + 1, 0


@Kernel
def _recover(
    rows: int,
    row_count: int,
    width: int,
    item_size: int,
    left: int,
    pieces: int,
    piece_count: int,
    packed_size: int,
    prime_count: int,
    row_splits: int,
    column_splits: int,
    block_height: int,
    block_width: int,
    residues: int,
    scratch: int,
) -> int:
    errors, count, block_count = 0, block_height * block_width, row_splits * column_splits
    padded_count = block_count + block_count % 2
    prime_stride = padded_count * RESIDUES_STRIDE
    for start in range(0, count, RANGE_LENGTH):
        length, matrix = min(RANGE_LENGTH, count - start), left
        for index in range(prime_count):
            next_start = start + RANGE_LENGTH * ((index + 1) // prime_count)
            for block in range(0 if left else block_count):
                target = residues + index * prime_stride + block * RESIDUES_STRIDE
                source = load_int64(pieces, block) + index * packed_size
                errors |= unpack_range(target, source, count, start, start + length, PRIMES[index], 768)
            for first in range(0, piece_count if left else 0, BLOCK_DEPTH):
                errors |= multiply_range(
                    residues + index * prime_stride,
                    matrix,
                    block_count,
                    pieces + 8 * first,
                    min(BLOCK_DEPTH, piece_count - first),
                    min(BLOCK_DEPTH, piece_count - first),
                    index * packed_size,
                    (index + 1) % prime_count * packed_size + next_start * 3 // 2,
                    count,
                    start,
                    length,
                    PRIMES[index],
                    first > 0,
                    scratch,
                )
                matrix += padded_count * LEFT_STRIDE
        for block in range(block_count):
            row, column = block // column_splits * block_height, block % column_splits * block_width
            if row + start // block_width < row_count:
                target = (
                    load_int64(rows, row + start // block_width) + (column + start % block_width) * item_size
                )
                prefetch_rows(target, 0, 1, min(length, block_width) * item_size)
            combine_rows(scratch, residues + block * RESIDUES_STRIDE, prime_stride, prime_count, length)
            _store_range(
                rows + 8 * row, row_count - row, width, column, block_width, start, length, item_size, scratch
            )
    return errors


def prepare_left(matrix: Residues) -> Residues:
    """Return `matrix` (p, rows, depth) in the layout of `multiply_range`, by blocks of BLOCK_DEPTH."""
    check_array("matrix", matrix, np.int16, 3)
    prime_count, row_count, depth = matrix.shape
    shape = (prime_count, -(-depth // BLOCK_DEPTH), row_count + row_count % 2, LEFT_STRIDE // 2)
    left = np.empty(shape, np.int16)
    for index in range(left.shape[1]):
        columns = matrix[:, :, index * BLOCK_DEPTH : (index + 1) * BLOCK_DEPTH]
        left[:, index, :row_count, : columns.shape[2]] = columns
    return left


def recover_blocks(
    matrix: Residues | None,
    pieces: Sequence[Buffer],
    splits: tuple[int, int],
    block_shape: tuple[int, int],
    outs: Sequence[Bytes],
) -> None:
    """Write the integer matrix whose blocks have the residues `matrix` (p, blocks, pieces) times `pieces`.

    The blocks form a row-major grid of `splits`, and they and the packed pieces have `block_shape`. `outs`
    are consecutive ranges of rows with shape (rows, columns, item size), and may stop short of the grid's
    last rows and columns. Each item receives the low bytes of its value. Without a `matrix`, `pieces` are
    the blocks.
    """
    sources = [np.frombuffer(piece, np.uint8) for piece in pieces]
    packed_size = get_packed_size(block_shape[0] * block_shape[1])
    left = None if matrix is None else prepare_left(matrix)
    shape = (sources[0].size // packed_size, len(sources), len(sources)) if matrix is None else matrix.shape
    prime_count, block_count, piece_count = shape
    check_prime_count(prime_count)
    if block_count != splits[0] * splits[1] or not 0 < piece_count == len(sources):
        raise ValueError(f"matrix {shape} does not match splits {splits} and {len(sources)} pieces")
    if any(source.size != prime_count * packed_size for source in sources):
        raise ValueError(f"every piece must have {prime_count * packed_size} bytes")
    _, width, item_size = outs[0].shape
    for out in outs:
        if out.dtype != np.uint8 or out.shape[1:] != (width, item_size) or not 1 <= item_size <= 8:
            raise ValueError("outs must be uint8, with equal column counts and items of 1 to 8 bytes")
        if not out.flags.writeable or not out[:1].flags.c_contiguous:
            raise ValueError("outs must be writable, with contiguous rows")
    rows = np.concatenate([get_address(out) + out.strides[0] * np.arange(len(out)) for out in outs])
    piece_addresses = np.array([get_address(source) for source in sources], np.int64)
    residues = get_workspace(prime_count * (block_count + 1) * RESIDUES_STRIDE)
    if _recover(
        *(get_address(rows), len(rows), width, item_size, 0 if left is None else get_address(left)),
        *(get_address(piece_addresses), piece_count, packed_size, prime_count, *splits, *block_shape),
        *(get_address(residues), get_scratch_address()),
    ):
        raise ValueError("a piece has a residue out of range")
