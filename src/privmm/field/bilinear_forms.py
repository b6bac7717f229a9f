"""Bilinear forms of a matrix in its 12-bit wire form, for Freivalds' test. The matrix is read once."""

import numpy as np
from numpy.typing import NDArray

from privmm.field.copying import load_int64, store_int64
from privmm.field.jit import (
    Kernel,
    get_address,
    get_scratch_address,
)
from privmm.field.microkernel import multiply_pairs
from privmm.field.packing import BLOCK_LENGTH, unpack_range
from privmm.field.panels import BLOCK_DEPTH
from privmm.field.primes import PRIMES, Buffer, Residues, get_packed_size
from privmm.field.simd import (
    INT16,
    INT16X32,
    INT32X16,
    INT64,
    VECTOR_SIZE,
    Value,
    Variable,
    define_intrinsic,
    emit_loop,
)
from privmm.field.validation import check_array, check_prime_count

_RANGE_LENGTH = 4096  # Each int32 lane sums a sixteenth of these products, and holds BLOCK_DEPTH.


@define_intrinsic
def _sum_forms(
    totals: Value,
    values: Value,
    row_count: Value,
    column_count: Value,
    u: Value,
    u_stride: Value,
    v: Value,
    v_stride: Value,
) -> None:
    """Add u'Yv to each of two `totals`, for two rows of `u` and `v` and the contiguous matrix Y at `values`.

    Rows are read in whole vectors, so `v` must end with zeros.
    """
    forms = [Variable(values.build_value(0, INT32X16).convert(INT64)) for _ in range(2)]
    with emit_loop(row_count) as row:
        sums = [Variable(values.build_value(0, INT32X16)) for _ in forms]
        with emit_loop((column_count + 31) >> 5) as step:
            residues = (values + row * column_count * 2 + step * VECTOR_SIZE).load(INT16X32)
            for index, total in enumerate(sums):
                total.value += multiply_pairs(
                    residues, (v + v_stride * index + step * VECTOR_SIZE).load(INT16X32)
                )
        for index, (form, total) in enumerate(zip(forms, sums, strict=True)):
            form.value += total.value.convert(INT64) * (u + u_stride * index + row * 2).load(INT16)
    for index, form in enumerate(forms):
        (totals + 8 * index).store((totals + 8 * index).load(INT64) + form.value.sum_lanes())


@Kernel
def _subtract_forms(
    source: int,
    packed_size: int,
    expected: int,
    u: int,
    v: int,
    v_length: int,
    prime_count: int,
    form_count: int,
    row_count: int,
    column_count: int,
    scratch: int,
) -> None:
    """Replace each `expected` int64 by its form less that value, or by -1 if a residue is invalid."""
    values, count = scratch + 2 * BLOCK_LENGTH, row_count * column_count
    totals = values + 2 * (_RANGE_LENGTH + BLOCK_LENGTH + 32)
    row_step = max(1, _RANGE_LENGTH // column_count)
    for index in range(prime_count):
        prime, first_form, errors = PRIMES[index], index * form_count, 0
        for form in range(form_count):
            store_int64(totals, form, -load_int64(expected, first_form + form))
        for row in range(0, row_count, row_step):
            rows = min(row_step, row_count - row)
            for column in range(0, column_count, _RANGE_LENGTH):
                columns, start = min(_RANGE_LENGTH, column_count - column), row * column_count + column
                errors |= unpack_range(
                    values, source + index * packed_size, count, start, start + rows * columns, prime
                )
                for form in range(0, form_count, 2):
                    u_row = u + 2 * ((first_form + form) * row_count + row)
                    v_row = v + 2 * ((first_form + form) * v_length + column)
                    _sum_forms(
                        totals + 8 * form, values, rows, columns, u_row, 2 * row_count, v_row, 2 * v_length
                    )
                for form in range(form_count):
                    store_int64(totals, form, load_int64(totals, form) % prime)
        for form in range(form_count):
            store_int64(expected, first_form + form, -1 if errors else load_int64(totals, form))


class BilinearForms:
    """The forms u'Yv of a packed matrix Y, for `u` (p, forms, rows) and `v` (p, forms, columns)."""

    def __init__(self, u: Residues, v: Residues) -> None:
        check_array("u", u, np.int16, 3)
        check_array("v", v, np.int16, 3)
        check_prime_count(len(u))
        if u.shape[:2] != v.shape[:2] or u.shape[1] % 2 or u.shape[1] > BLOCK_DEPTH or not u.size * v.size:
            raise ValueError(f"u {u.shape} and v {v.shape} must be non-empty, with the same even form count")
        self._u, self._v = (
            np.ascontiguousarray(u),
            np.zeros((*v.shape[:2], -(-v.shape[2] // 32) * 32), np.int16),
        )
        self._v[:, :, : v.shape[2]] = v
        self._packed_size = get_packed_size(u.shape[2] * v.shape[2])
        self._arguments = get_address(self._u), get_address(self._v), self._v.shape[2], *u.shape, v.shape[2]

    def compute_errors(self, packed: Buffer, expected: NDArray[np.int64]) -> NDArray[np.int64]:
        """Return the forms less `expected`, from 0 to the prime less 1, or -1 where `packed` is invalid."""
        if expected.dtype != np.int64 or expected.shape != self._u.shape[:2]:
            raise ValueError(f"expected must be int64 of shape {self._u.shape[:2]}")
        source, errors = np.frombuffer(packed, np.uint8), expected.copy()
        if source.size != len(self._u) * self._packed_size:
            return np.full_like(errors, -1)
        addresses = get_address(source), self._packed_size, get_address(errors)
        _subtract_forms(*addresses, *self._arguments, get_scratch_address())
        return errors
