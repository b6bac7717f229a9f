"""Evaluation of a dealing's polynomial at its dealers' points.

With E and O the sums of its even and of its odd terms at y, its values at y and -y are E + O and E - O. So a
pair of opposite points takes the multiplications of one point. See journal/mirrored-dealing.md.
"""

from collections.abc import Sequence
from functools import lru_cache

import numpy as np

from privmm.field.copying import clear_bytes, copy_bytes, load_int64, prefetch_rows
from privmm.field.jit import (
    CACHE_LINE_SIZE,
    Kernel,
    define_subroutine,
    get_address,
    get_scratch_address,
    get_workspace,
)
from privmm.field.microkernel import LEFT_STRIDE
from privmm.field.packing import BLOCK_LENGTH, pack_row
from privmm.field.panels import BLOCK_DEPTH, PANEL_WIDTH, get_panels_size, pack_record
from privmm.field.polynomial import build_vandermonde
from privmm.field.primes import PRIMES, Bytes, Residues, get_packed_size
from privmm.field.recovery import prepare_left
from privmm.field.reduction import add_residues
from privmm.field.simd import INT16X32, VECTOR_SIZE, Value, define_intrinsic, emit_loop
from privmm.field.validation import check_array, check_prime_count, make_rows_contiguous
from privmm.field.winograd import RECORD_SIZE, correct_columns, correct_rows, multiply_corrected

_RANGE_LENGTH = 4 * BLOCK_LENGTH
_RANGE_SIZE = get_packed_size(_RANGE_LENGTH)
_ROW_STRIDE = 2 * _RANGE_LENGTH + CACHE_LINE_SIZE
_PREFETCH_TERM_COUNT = 8


@define_intrinsic
def _add_rows(target: Value, even: Value, odd: Value, sign: Value, prime: Value) -> None:
    with emit_loop(target.build_index(2 * _RANGE_LENGTH // VECTOR_SIZE)) as index:
        first, second = ((row + index * VECTOR_SIZE).load(INT16X32) for row in (even, odd))
        (target + index * VECTOR_SIZE).store(add_residues(first, second * sign, prime))


@define_subroutine
def _copy_slice_range(
    target: int, rows: int, row_stride: int, size: int, length: int, index: int, start: int, stop: int
) -> None:
    """Copy residues `start` to `stop` of slice `index`, which has `length` residues of each of `rows`."""
    row, offset = divmod(start, length)
    while start < stop:
        count, column = min(stop - start, length - offset), index * length + offset
        source, copied_count = rows + row * row_stride + 2 * column, max(0, min(count, size - column))
        prefetch_rows(source + 2 * _PREFETCH_TERM_COUNT * length, 0, 1, 2 * count + CACHE_LINE_SIZE)
        copy_bytes(target, source, 2 * copied_count)
        if copied_count < count:
            clear_bytes(target + 2 * copied_count, 2 * (count - copied_count))
        target, start, row, offset = target + 2 * count, start + count, row + 1, 0


@Kernel
def _evaluate_slices(
    out: int,
    out_stride: int,
    signed_rows: int,
    point_count: int,
    left: int,
    left_parity_stride: int,
    row_count: int,
    masks: int,
    mask_count: int,
    term_count: int,
    coefficients: int,
    coefficient_stride: int,
    size: int,
    length: int,
    column_count: int,
    prime: int,
    sums: int,
    scratch: int,
) -> None:
    """Output i is at the point of row n of `left` if signed_rows[i] is n, and at its negative if ~n."""
    padded_count, corrections = row_count + row_count % 2, scratch + 2 * _ROW_STRIDE
    panels = corrections + RECORD_SIZE
    clear_bytes(sums, 2 * padded_count * _ROW_STRIDE)  # A single term has no odd sum.
    for start in range(0, column_count, _RANGE_LENGTH):
        count = min(_RANGE_LENGTH, column_count - start)
        for parity in range(2):
            for first in range(0, (term_count + 1 - parity) // 2, BLOCK_DEPTH):
                depth = min(BLOCK_DEPTH, (term_count + 1 - parity) // 2 - first)
                powers = (
                    left + parity * left_parity_stride + first // BLOCK_DEPTH * padded_count * LEFT_STRIDE
                )
                if not start:
                    correct_rows(powers, row_count, depth)
                for row in range(depth):
                    term, target = 2 * (first + row) + parity, scratch + row % 2 * _ROW_STRIDE
                    if term < mask_count:
                        copy_bytes(target, masks + 2 * (term * column_count + start), 2 * count)
                    else:
                        source = coefficients, coefficient_stride, size, length, term - mask_count
                        _copy_slice_range(target, *source, start, start + count)
                    for column in range(0, count if row % 2 or row == depth - 1 else 0, PANEL_WIDTH):
                        width = min(PANEL_WIDTH, count - column)
                        record = panels + get_panels_size(depth, column) + get_panels_size(row & -2, width)
                        pack_record(record, scratch + 2 * column, _ROW_STRIDE, width, -(row % 2))
                for column in range(0, count, PANEL_WIDTH):
                    panel, width = panels + get_panels_size(depth, column), min(PANEL_WIDTH, count - column)
                    target = sums + parity * padded_count * _ROW_STRIDE + 2 * column
                    correct_columns(corrections, panel, depth)
                    multiply_corrected(
                        target,
                        _ROW_STRIDE,
                        powers,
                        panel,
                        corrections,
                        width,
                        depth,
                        row_count,
                        prime,
                        first > 0,
                    )
        for index in range(point_count):
            row, target = load_int64(signed_rows, index), out + index * out_stride + start * 3 // 2
            even = sums + max(row, ~row) * _ROW_STRIDE
            prefetch_rows(target + _RANGE_SIZE, 0, 1, _RANGE_SIZE)
            _add_rows(scratch, even, even + padded_count * _ROW_STRIDE, -1 if row < 0 else 1, prime)
            pack_row(target, scratch, count, prime)


@lru_cache(maxsize=16)
def _build_powers(magnitudes: tuple[int, ...], term_count: int, prime_count: int) -> Residues:
    """Return (primes, parity, points, exponent // 2)."""
    powers = build_vandermonde(magnitudes, range(term_count + term_count % 2), prime_count)
    return np.ascontiguousarray(powers.reshape(prime_count, len(magnitudes), -1, 2).transpose(0, 3, 1, 2))


def evaluate_slices(
    masks: Residues, coefficients: Residues, slice_count: int, points: Sequence[int]
) -> Bytes:
    """Return the packed value at each of `points`, one a row, of the polynomial whose terms are as follows.

    First come the rows of `masks` (p, terms, rows x length). Slice k follows as the k-th `length` columns of
    `coefficients` (p, rows, n), with zeros beyond column n.
    """
    check_array("masks", masks, np.int16, 3)
    check_array("coefficients", coefficients, np.int16, 3)
    check_prime_count(len(masks))
    prime_count, mask_count, column_count = masks.shape
    length, remainder = divmod(column_count, coefficients.shape[1])
    if len(coefficients) != prime_count or remainder or slice_count < 1:
        raise ValueError(f"masks {masks.shape} and coefficients {coefficients.shape} do not match")
    masks, coefficients = np.ascontiguousarray(masks), make_rows_contiguous(coefficients)
    magnitudes, rows = np.unique(np.abs(points), return_inverse=True)
    signed_rows = np.where(np.less(points, 0), ~rows, rows).astype(np.int64)
    powers = _build_powers(tuple(magnitudes.tolist()), mask_count + slice_count, prime_count)
    out = np.empty((len(points), prime_count, get_packed_size(column_count)), np.uint8)
    sums = get_workspace(2 * (len(magnitudes) + 1) * _ROW_STRIDE)
    for index, left in enumerate(map(prepare_left, powers)):
        _evaluate_slices(
            *(get_address(out[:, index]), out.strides[0], get_address(signed_rows), len(points)),
            *(get_address(left), left.strides[0], len(magnitudes)),
            *(get_address(masks[index]), mask_count, mask_count + slice_count),
            *(get_address(coefficients[index]), coefficients.strides[1], coefficients.shape[2], length),
            *(column_count, PRIMES[index], get_address(sums), get_scratch_address()),
        )
    return out.reshape(len(points), -1)
