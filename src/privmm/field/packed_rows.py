"""Arithmetic on packed rows of one prime, as the parts of pieces travel between workers."""

from collections.abc import Sequence
from contextlib import nullcontext

import numpy as np

from privmm.field.copying import load_int64
from privmm.field.jit import Kernel, get_address, get_scratch_address, get_workspace
from privmm.field.microkernel import LEFT_STRIDE
from privmm.field.packing import (
    BLOCK_LENGTH,
    BLOCK_SIZE,
    CODE_MASK,
    load_block,
    pack_row,
    store_block,
    unpack_range,
)
from privmm.field.panels import BLOCK_DEPTH
from privmm.field.primes import PRIMES, Bytes, Residues, get_packed_size
from privmm.field.recovery import RANGE_LENGTH, RESIDUES_STRIDE, multiply_range, prepare_left
from privmm.field.simd import INT16X32, VECTOR_SIZE, Value, Variable, define_intrinsic, emit_if, emit_loop
from privmm.field.tuning import CPU_FEATURES

_LANE_COUNT = INT16X32.count
_HAS_EXPAND = "+avx512vbmi2" in CPU_FEATURES


def _check_rows(name: str, rows: Bytes, size_bytes: int) -> None:
    if rows.dtype != np.uint8 or rows.ndim != 2 or rows.shape[1] < size_bytes or rows.strides[1] != 1:
        raise ValueError(f"{name} must be contiguous uint8 rows of at least {size_bytes} bytes")


@Kernel
def _combine(
    rows: int,
    source_count: int,
    out_count: int,
    addend_count: int,
    left: int,
    count: int,
    prime: int,
    residues: int,
    scratch: int,
) -> int:
    """`rows` holds the addresses of the sources, then of the outputs, and then of the addends."""
    errors, left_size = 0, (out_count + out_count % 2) * LEFT_STRIDE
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
        for row in range(out_count):
            out = load_int64(rows, source_count + row) + start * 3 // 2
            pack_row(out, residues + row * RESIDUES_STRIDE, length, prime)
    return errors


class RowCombiner:
    """Multiplies packed rows by `matrix`, whose column i weighs the source row `row_indexes[i]`."""

    def __init__(self, matrix: Residues, prime_index: int, row_indexes: Sequence[int]) -> None:
        self._out_indexes, self._prime = np.arange(len(matrix)), PRIMES[prime_index]
        self._left, self._row_indexes = prepare_left(matrix[None]), np.array(row_indexes, np.int64)
        if not 0 < matrix.shape[1] == len(row_indexes) or min(row_indexes) < 0:
            raise ValueError(f"matrix {matrix.shape} does not match {len(row_indexes)} row indexes")
        self._min_source_count = max(row_indexes) + 1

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
        table, residues = np.concatenate(addresses), get_workspace((out_count + 1) * RESIDUES_STRIDE)
        return not _combine(
            *(get_address(table), len(self._row_indexes), out_count, 0 if addend is None else out_count),
            *(get_address(self._left), residue_count, self._prime),
            *(get_address(residues), get_scratch_address()),
        )


@define_intrinsic
def _filter_spares(target: Value, source: Value, count: Value, prime: Value) -> Value:
    """Copy the codes of `count` words that are below `prime`, and return the address after the last one."""
    stop = Variable(target)
    with emit_loop(count / _LANE_COUNT) as index:
        codes = (source + index * VECTOR_SIZE).load(INT16X32) & CODE_MASK
        stop.value += stop.value.store_compressed(codes, codes.compare("<", prime)) * 2
    return stop.value


@define_intrinsic
def _resample_block(block: Value, spares: Value, prime: Value) -> Value:
    """Replace the invalid codes by those at `spares`, in order. Return the address of the next spare."""
    spare, vectors = Variable(spares), [Variable(codes) for codes in load_block(block)]
    for codes in vectors:
        is_invalid = codes.value.compare(">=", prime)
        # With VBMI2 the load is one instruction, which costs less than the branch's mispredictions.
        with nullcontext() if _HAS_EXPAND else emit_if(is_invalid.count_true_lanes().compare(">", 0)):
            codes.value = spare.value.load_expanded(codes.value, is_invalid)
            spare.value += is_invalid.count_true_lanes() * 2
    store_block(block, [codes.value for codes in vectors])
    return spare.value


@Kernel
def _resample(
    rows: int, stride: int, row_count: int, count: int, spare_count: int, prime: int, scratch: int
) -> int:
    block_count, tail_count = -(-count // BLOCK_LENGTH), count % BLOCK_LENGTH
    for row_index in range(row_count):
        row = rows + row_index * stride
        spare, stop = scratch, row + block_count * BLOCK_SIZE
        spare_stop = _filter_spares(scratch, stop, spare_count, prime)
        for block in range(row, stop, BLOCK_SIZE):
            spare = _resample_block(block, spare, prime)
            if spare > spare_stop:
                return 1
        if tail_count:
            unpack_range(scratch, stop - BLOCK_SIZE, BLOCK_LENGTH, 0, BLOCK_LENGTH, prime)
            pack_row(stop - BLOCK_SIZE, scratch, tail_count, prime)
    return 0


def get_random_row_size(residue_count: int, spare_count: int) -> int:
    return -(-residue_count // BLOCK_LENGTH) * BLOCK_SIZE + 2 * spare_count


def resample_rows(rows: Bytes, residue_count: int, spare_count: int, prime_index: int) -> None:
    """Turn each row of uniform bytes into `residue_count` packed, exactly uniform residues, in place.

    This is rejection sampling. A row is read as whole blocks of 12-bit candidates, and then `spare_count`
    candidates of two bytes. A candidate that is not below the prime is replaced by the next valid spare.
    `spare_count` is a multiple of 32.
    """
    _check_rows("rows", rows, get_random_row_size(residue_count, spare_count))
    arguments = len(rows), residue_count, spare_count, PRIMES[prime_index], get_scratch_address()
    if _resample(get_address(rows), rows.strides[0], *arguments):
        raise ValueError(f"a row has more than spare_count={spare_count} invalid candidates")
