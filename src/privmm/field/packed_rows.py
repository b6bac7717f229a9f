"""Arithmetic on packed rows of one prime, as the parts of pieces travel between workers."""

from collections.abc import Sequence

import numpy as np

from privmm.field.copying import load_int64, prefetch_rows
from privmm.field.jit import Kernel, define_subroutine, get_address, get_scratch_address, get_workspace
from privmm.field.microkernel import LEFT_STRIDE
from privmm.field.packing import BLOCK_LENGTH, BLOCK_SIZE, pack_row, unpack_range
from privmm.field.pad_streams import STATE_SIZE, generate_panels, open_streams
from privmm.field.panels import BLOCK_DEPTH, PANEL_WIDTH, get_panels_size
from privmm.field.primes import PRIMES, Bytes, Residues, get_packed_size
from privmm.field.recovery import RANGE_LENGTH, RESIDUES_STRIDE, multiply_range, prepare_left
from privmm.field.winograd import RECORD_SIZE, correct_columns, correct_rows, multiply_corrected


def _check_rows(name: str, rows: Bytes, size_bytes: int) -> None:
    if (
        rows.dtype != np.uint8
        or rows.ndim != 2
        or rows.shape[1] < size_bytes
        or (rows.size and rows.strides[1] != 1)
    ):
        raise ValueError(f"{name} must be contiguous uint8 rows of at least {size_bytes} bytes")


@define_subroutine
def _add_pads(
    residues: int,
    left: int,
    row_count: int,
    states: int,
    pad_count: int,
    start: int,
    pad_length: int,
    prime_index: int,
    scratch: int,
) -> None:
    """Add `left` times the pads' block at residue `start` to `residues`."""
    for first in range(0, pad_count, BLOCK_DEPTH):
        depth = min(BLOCK_DEPTH, pad_count - first)
        rows, panels = (
            left + first // BLOCK_DEPTH * (row_count + row_count % 2) * LEFT_STRIDE,
            scratch + RECORD_SIZE,
        )
        if not start:
            correct_rows(rows, row_count, depth)
        generate_panels(panels, states + first * STATE_SIZE, depth, start, pad_length, prime_index)
        for column in range(0, BLOCK_LENGTH, PANEL_WIDTH):
            correct_columns(scratch, panels + get_panels_size(depth, column), depth)
            multiply_corrected(
                residues + 2 * column,
                RESIDUES_STRIDE,
                rows,
                panels + get_panels_size(depth, column),
                scratch,
                PANEL_WIDTH,
                depth,
                row_count,
                PRIMES[prime_index],
                is_accumulating=True,
            )


@Kernel
def _combine(
    rows: int,
    source_count: int,
    out_count: int,
    addend_count: int,
    left: int,
    count: int,
    prime_index: int,
    pad_left: int,
    pad_states: int,
    pad_count: int,
    pad_start: int,
    pad_length: int,
    residues: int,
    scratch: int,
) -> int:
    """`rows` holds the addresses of the sources, then of the outputs, and then of the addends."""
    errors, left_size, prime = 0, (out_count + out_count % 2) * LEFT_STRIDE, PRIMES[prime_index]
    for start in range(0, count, RANGE_LENGTH):
        length = min(RANGE_LENGTH, count - start)
        for row in range(addend_count):
            target, addend = (
                residues + row * RESIDUES_STRIDE,
                load_int64(rows, source_count + out_count + row),
            )
            errors |= unpack_range(target, addend, count, start, start + length, prime, 0)
        for first in range(0, source_count, BLOCK_DEPTH):
            depth = min(BLOCK_DEPTH, source_count - first)
            errors |= multiply_range(
                residues,
                left + first // BLOCK_DEPTH * left_size,
                out_count,
                rows + 8 * first,
                depth,
                depth + (out_count + addend_count) * (first + depth == source_count),
                0,
                (start + RANGE_LENGTH) * 3 // 2,
                count,
                start,
                length,
                prime,
                first + addend_count > 0,
                scratch,
            )
        for column in range(0, length if pad_count else 0, BLOCK_LENGTH):
            for row in range(source_count, source_count + out_count + addend_count):
                next_block = load_int64(rows, row) + (start + RANGE_LENGTH + column) * 3 // 2
                prefetch_rows(next_block, 0, 1, BLOCK_SIZE)
            target, position = residues + 2 * column, pad_start + start + column
            _add_pads(
                target, pad_left, out_count, pad_states, pad_count, position, pad_length, prime_index, scratch
            )
        for row in range(out_count):
            out = load_int64(rows, source_count + row) + start * 3 // 2
            pack_row(out, residues + row * RESIDUES_STRIDE, length, prime)
    return errors


class RowCombiner:
    """Multiplies packed rows by `matrix`, whose column i weighs the source row `row_indexes[i]`.

    Its further columns weigh the pads of `pad_keys`, which need HAS_AES and have `pad_length` residues. Each
    call then needs an addend, and takes the pads' next residues: whole blocks, or all that are left.
    """

    def __init__(
        self,
        matrix: Residues,
        prime_index: int,
        row_indexes: Sequence[int],
        pad_keys: Sequence[bytes] = (),
        pad_length: int = 0,
    ) -> None:
        source_count = len(row_indexes)
        if not 0 < matrix.shape[1] == source_count + len(pad_keys) or min(row_indexes, default=0) < 0:
            raise ValueError(f"matrix {matrix.shape} does not match {source_count} row indexes and the pads")
        self._out_indexes, self._prime_index = np.arange(len(matrix)), prime_index
        self._left = prepare_left(matrix[None, :, :source_count])
        self._row_indexes = np.array(row_indexes, np.int64)
        self._min_source_count = max(row_indexes, default=-1) + 1
        if len(pad_keys) % 2:  # Pads are generated in pairs.
            matrix, pad_keys = np.pad(matrix, ((0, 0), (0, 1))), [*pad_keys, pad_keys[0]]
        self._pad_left, self._pad_states = (
            prepare_left(matrix[None, :, source_count:]),
            open_streams(pad_keys),
        )
        self._pad_start, self._pad_length = 0, pad_length

    def combine_rows(
        self, sources: Bytes, residue_count: int, out: Bytes, addend: Bytes | None = None
    ) -> bool:
        """Write the product, plus `addend`, to `out`. Each row begins with `residue_count` packed residues.

        Return False, leaving `out` unspecified, if a row that is read has an invalid residue.
        """
        out_count, size_bytes = len(self._out_indexes), get_packed_size(residue_count)
        _check_rows("sources", sources, size_bytes)
        addresses = [get_address(sources) + sources.strides[0] * self._row_indexes]
        for rows in (out,) if addend is None else (out, addend):
            _check_rows("out and addend", rows, size_bytes)
            if len(rows) != out_count or not out.flags.writeable or len(sources) < self._min_source_count:
                raise ValueError(f"sources {sources.shape} or out {rows.shape} do not match the matrix")
            addresses.append(get_address(rows) + rows.strides[0] * self._out_indexes)
        pad_start, pad_count = self._pad_start, len(self._pad_states)
        self._pad_start += residue_count
        if pad_count and (addend is None or pad_start % BLOCK_LENGTH or self._pad_start > self._pad_length):
            raise ValueError(f"addend is missing, or residues {pad_start} to {self._pad_start} have no pad")
        table, residues = np.concatenate(addresses), get_workspace((out_count + 1) * RESIDUES_STRIDE)
        return not _combine(
            *(get_address(table), len(self._row_indexes), out_count, 0 if addend is None else out_count),
            *(get_address(self._left), residue_count, self._prime_index),
            *(get_address(self._pad_left), get_address(self._pad_states), pad_count),
            *(pad_start, self._pad_length),
            *(get_address(residues), get_scratch_address()),
        )
