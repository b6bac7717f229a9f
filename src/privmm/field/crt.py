"""Conversion between integers and residues, by the Chinese remainder theorem."""

import functools
import math
from typing import Any

import numpy as np
from llvmlite import ir
from numpy.typing import NDArray

from privmm.field.copying import ITEM_SIZES, copy_block
from privmm.field.jit import CACHE_LINE_SIZE, Kernel, get_address, get_scratch_address
from privmm.field.primes import PRIMES, Residues
from privmm.field.reduction import ROUNDING_CONSTANT, reduce_sums, split_pairs
from privmm.field.simd import (
    FLOAT32,
    INT16,
    INT32,
    INT64,
    Value,
    define_intrinsic,
    emit_if,
    emit_loop,
    emit_switch,
)
from privmm.field.validation import (
    check_integer_matrix,
    check_output,
    check_prime_count,
)

_REDUCE_LANE_COUNT = 32
_COMBINE_LANE_COUNT = 16


def _fold_limbs(values: Value, weights: list[Value]) -> tuple[Value, Value]:
    """Return int32 values below 2**30 that are congruent to the even and the odd lanes of `values`.

    weights[i] is 2**(16 * (i + 1)) modulo the prime.
    """
    limb_count = values.element_type.width // 16
    if limb_count <= 1:
        return split_pairs(values.convert(INT16))
    limbs = [(values >> 16 * index).convert(INT32) for index in range(limb_count)]
    total = limbs[0] & 0xFFFF
    for index in range(1, limb_count):
        total += (limbs[index] if index == limb_count - 1 else limbs[index] & 0xFFFF) * weights[index - 1]
    return total.shuffle(range(0, 32, 2)), total.shuffle(range(1, 32, 2))


@define_intrinsic
def _reduce_row(
    target: Value, source: Value, count: Value, item_size: Value, prime: Value, *weights: Value
) -> None:
    """Reduce `count` integers. The source must be readable up to a multiple of 32 items."""
    for size in emit_switch(item_size, ITEM_SIZES):
        with emit_loop((count + (_REDUCE_LANE_COUNT - 1)) / _REDUCE_LANE_COUNT) as index:
            start = index * _REDUCE_LANE_COUNT
            values = (source + start * size).load(ir.VectorType(ir.IntType(8 * size), _REDUCE_LANE_COUNT))
            even, odd = (sums + (prime >> 1) for sums in _fold_limbs(values, list(weights)))
            residues = reduce_sums(even, odd, prime) - (prime >> 1)
            with emit_if((count - start).compare(">=", _REDUCE_LANE_COUNT)):
                (target + start * 2).store(residues)
            with emit_if((count - start).compare("<", _REDUCE_LANE_COUNT)):
                (target + start * 2).store_partial(residues, count - start)


@Kernel
def _reduce(
    out: int,
    out_prime_stride: int,
    out_row_stride: int,
    values: int,
    row_stride: int,
    column_stride: int,
    item_size: int,
    prime_count: int,
    row_count: int,
    column_count: int,
    scratch: int,
) -> None:
    block_rows, block_columns = (16, 4096) if column_stride == item_size else (256, 512)
    scratch_stride = block_columns * item_size + CACHE_LINE_SIZE
    for row in range(0, row_count, block_rows):
        for column in range(0, column_count, block_columns):
            rows, columns = min(block_rows, row_count - row), min(block_columns, column_count - column)
            block = values + row * row_stride + column * column_stride
            copy_block(scratch, scratch_stride, block, row_stride, column_stride, rows, columns, item_size)
            for prime_index in range(prime_count):
                prime = PRIMES[prime_index]
                weights = 2**16 % prime, 2**32 % prime, 2**48 % prime
                for index in range(rows):
                    target = (
                        out + prime_index * out_prime_stride + (row + index) * out_row_stride + 2 * column
                    )
                    _reduce_row(target, scratch + index * scratch_stride, columns, item_size, prime, *weights)


def _combine_vectors(residues: list[Value]) -> Value:
    """Return the centred CRT value, modulo 2**64, of one vector of residues for each prime.

    With M the product of the primes and w_i the CRT weights, the value is S - M * round(S / M), where S =
    sum(r_i * w_i). S wraps in 64 bits, and S / M is estimated in float32 with an error below 2**-7. So the
    rounding can only be wrong, by one, for a value within M * 2**-7 of +-M / 2. For up to five primes one
    comparison corrects that. For six, such a value is far outside int64.
    """
    primes = PRIMES[: len(residues)]
    modulus = math.prod(primes)
    weights = [modulus // prime * pow(modulus // prime, -1, prime) for prime in primes]
    terms = [(r.convert(INT32), w) for r, w in zip(residues, weights, strict=True)]
    ratio = functools.reduce(Value.__add__, (r.convert(FLOAT32) * (w / modulus) for r, w in terms))
    quotient = (ratio + ROUNDING_CONSTANT).reinterpret_lanes(INT32) << 16 >> 16
    terms.append((quotient, -modulus))
    # Only AVX-512 multiplies 64-bit lanes, so each factor is split into a signed low word and a high word.
    words = [(r, *divmod(factor + 2**31, 2**32)) for r, factor in terms]
    low = functools.reduce(Value.__add__, (r.convert(INT64) * (word - 2**31) for r, _, word in words))
    high = functools.reduce(Value.__add__, (r * (word % 2**32) for r, word, _ in words))
    value = low + (high.convert(INT64) << 32)
    if modulus < 2**63:
        value = value.compare(">", modulus // 2).select(value - modulus, value)
        value = value.compare("<", -(modulus // 2)).select(value + modulus, value)
    return value


@define_intrinsic
def combine_rows(out: Value, source: Value, stride: Value, prime_count: Value, count: Value) -> None:
    vector_count = count / _COMBINE_LANE_COUNT
    for primes in emit_switch(prime_count, range(1, len(PRIMES) + 1)):
        tail_start = vector_count * _COMBINE_LANE_COUNT
        for lane_count, first, step_count in (
            (_COMBINE_LANE_COUNT, 0, vector_count),
            (1, tail_start, count - tail_start),
        ):
            with emit_loop(step_count) as step:
                start, vector_type = step * lane_count + first, ir.VectorType(INT16, lane_count)
                residues = [
                    (source + stride * index + start * 2).load(vector_type) for index in range(primes)
                ]
                (out + start * 8).store(_combine_vectors(residues))


def reduce_integers(values: NDArray[Any], out: Residues) -> None:
    """Write the residues of `values` (2-D signed integers, any strides) to `out` (p, rows, columns)."""
    check_integer_matrix("values", values)
    check_output(out, np.int16, (len(out), *values.shape))
    check_prime_count(len(out))
    _reduce(
        *(get_address(out), *out.strides[:2]),
        *(get_address(values), *values.strides, values.itemsize),
        *out.shape,
        get_scratch_address(),
    )
