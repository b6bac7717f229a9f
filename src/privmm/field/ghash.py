"""GHASH of the packed rows of a product, on the carry-less multiplication of x86-64. No row is stored.

It predicts the MACs that recipients compute with the `cryptography` library, so a wrong digest makes a
recipient reject a right tile. Blocks are multiplied with their bytes reversed, which turns GHASH into
POLYVAL (RFC 8452, appendix A).

GHASH evaluates a polynomial at the hash key H. So a message of whole vectors has the same hash as its
digest: one vector, whose four blocks each fold every fourth block of the message by Horner's rule in H^4.
"""

from collections.abc import Sequence
from functools import reduce

import numpy as np
from llvmlite import ir

from privmm.field.aes import AES_BLOCK_SIZE, HAS_AES, call_on_blocks, encrypt_vectors, load_into_all_blocks
from privmm.field.jit import Kernel, get_address, get_scratch_address
from privmm.field.microkernel import LEFT_STRIDE
from privmm.field.packing import BLOCK_LENGTH, BLOCK_SIZE, join_codes
from privmm.field.pad_streams import STATE_SIZE, open_streams
from privmm.field.panels import BLOCK_DEPTH, PANEL_WIDTH, WORD_SIZE, get_panels_size, pack_block
from privmm.field.primes import PRIMES, Bytes, Residues
from privmm.field.recovery import prepare_left
from privmm.field.simd import INT8, INT16X32, INT64, VECTOR_SIZE, Value, define_intrinsic
from privmm.field.tuning import CPU_FEATURES
from privmm.field.validation import check_array, check_prime_count, make_rows_contiguous
from privmm.field.winograd import ROW_GROUP_SIZE, correct_columns, correct_rows, multiply_corrected

DIGEST_SIZE = VECTOR_SIZE
HAS_GHASH = HAS_AES and "+pclmul" in CPU_FEATURES
_RANGE_LENGTH = 256
"""The panels of this many columns, and a group of rows of their product, fit the L1 cache."""
_GROUP_ROW_COUNT = 2 * ROW_GROUP_SIZE
_RANGE_VECTOR_COUNT = _RANGE_LENGTH // BLOCK_LENGTH * BLOCK_SIZE // VECTOR_SIZE
_PRODUCT_STRIDE = 2 * _RANGE_LENGTH
_BLOCKS_TYPE = ir.VectorType(INT64, 8)
_POLYNOMIAL = 0xC2 << 120 | 1
# A row's state replaces that of its key stream. It holds the digest, the length term, H^4, H^8 and so on.
_LENGTH_TERM_OFFSET, _POWERS_OFFSET = VECTOR_SIZE, VECTOR_SIZE + AES_BLOCK_SIZE
assert _POWERS_OFFSET + _RANGE_VECTOR_COUNT * AES_BLOCK_SIZE <= STATE_SIZE


def _reverse_bytes(blocks: Value) -> Value:
    return blocks.reinterpret_lanes(INT8).shuffle(byte ^ 15 for byte in range(64)).reinterpret(_BLOCKS_TYPE)


def _multiply_halves(left: Value, right: Value, selector: int) -> Value:
    return call_on_blocks("pclmulqdq", "+vpclmulqdq", left, right, INT8(selector)) if HAS_GHASH else left


def _sum_products(pairs: list[tuple[Value, Value]]) -> Value:
    """Return the sum of POLYVAL's products of `pairs`, with one reduction."""
    total, middle, high = (
        reduce(Value.__xor__, (_multiply_halves(*pair, selector) for pair in pairs for selector in selectors))
        for selectors in ((0x00,), (0x01, 0x10), (0x11,))
    )
    polynomial = total.build_value(_POLYNOMIAL >> 64, _BLOCKS_TYPE)
    for part in (middle, high):
        total = part ^ total.shuffle(lane ^ 1 for lane in range(8)) ^ _multiply_halves(total, polynomial, 0)
    return total


@define_intrinsic
def _start_digest(state: Value, length_change: Value) -> None:
    """Replace the round keys at `state` by a row's initial state. POLYVAL's key is H times x."""
    zero = state.build_value(0, _BLOCKS_TYPE)
    key = _reverse_bytes(encrypt_vectors(state, [zero])[0]).shuffle(range(2)).reinterpret(ir.IntType(128))
    state.store(key << 1 ^ key >> 127 & _POLYNOMIAL)
    key = load_into_all_blocks(state)
    length_term = _sum_products([(key, zero.shuffle([0, 8] * 4, zero + length_change))])
    (state + _LENGTH_TERM_OFFSET).store(_reverse_bytes(length_term).shuffle(range(2)))
    for _ in range(2):
        key = power = _sum_products([(key, key)])
    for index in range(_RANGE_VECTOR_COUNT):
        (state + _POWERS_OFFSET + index * AES_BLOCK_SIZE).store(power.shuffle(range(2)))
        power = _sum_products([(power, key)])
    state.store(zero)


@define_intrinsic
def _fold_range(state: Value, residues: Value, prime: Value) -> None:
    """Pack _RANGE_LENGTH residues, and fold them into the digest."""
    codes = [(residues + offset).load(INT16X32) + (prime >> 1) for offset in range(0, _PRODUCT_STRIDE, 64)]
    words = [state.load(INT16X32)]
    for first in range(0, len(codes), 4):
        words += join_codes(codes[first : first + 4])
    pairs = [
        (_reverse_bytes(vector), load_into_all_blocks(state + _POWERS_OFFSET + index * AES_BLOCK_SIZE))
        for index, vector in enumerate(reversed(words[:-1]))
    ]
    state.store(_reverse_bytes(_sum_products(pairs)) ^ words[-1].reinterpret(_BLOCKS_TYPE))


@Kernel
def _digest_product(
    states: int,
    length_change: int,
    left: int,
    left_prime_stride: int,
    right: int,
    right_prime_stride: int,
    right_row_stride: int,
    prime_count: int,
    row_count: int,
    depth: int,
    column_count: int,
    block_length: int,
    scratch: int,
) -> None:
    corrections = scratch + _GROUP_ROW_COUNT * _PRODUCT_STRIDE
    panels = corrections + _RANGE_LENGTH * WORD_SIZE
    for index in range(prime_count):
        correct_rows(left + index * left_prime_stride, row_count, depth)
    for row in range(row_count):
        _start_digest(states + row * STATE_SIZE, length_change)
    for segment in range(column_count // block_length * prime_count):
        block, index = divmod(segment, prime_count)
        for start in range(block * block_length, (block + 1) * block_length, _RANGE_LENGTH):
            source = right + index * right_prime_stride + 2 * start
            pack_block(panels, source, right_row_stride, 2, depth, _RANGE_LENGTH)
            for column in range(0, _RANGE_LENGTH, PANEL_WIDTH):
                correct_columns(
                    corrections + column * WORD_SIZE, panels + get_panels_size(depth, column), depth
                )
            for first in range(0, row_count, _GROUP_ROW_COUNT):
                rows = min(_GROUP_ROW_COUNT, row_count - first)
                for column in range(0, _RANGE_LENGTH, PANEL_WIDTH):
                    multiply_corrected(
                        scratch + 2 * column,
                        _PRODUCT_STRIDE,
                        left + index * left_prime_stride + first * LEFT_STRIDE,
                        panels + get_panels_size(depth, column),
                        corrections + column * WORD_SIZE,
                        PANEL_WIDTH,
                        depth,
                        rows,
                        PRIMES[index],
                        is_accumulating=False,
                    )
                for row in range(rows):
                    state = states + (first + row) * STATE_SIZE
                    _fold_range(state, scratch + row * _PRODUCT_STRIDE, PRIMES[index])


def digest_product(
    left: Residues, right: Residues, block_length: int, keys: Sequence[bytes], length_change: int
) -> tuple[Bytes, Bytes]:
    """Return the digest and the length term of each row of `left` times `right`, under its AES-256 key.

    A row's message is its whole blocks of `block_length` residues, each packed with all its primes. The
    length term is what a GMAC changes by, if its message's length in bits is XORed with `length_change`.
    """
    check_array("right", right, np.int16, 3)
    check_prime_count(len(right))
    prime_count, depth, column_count = right.shape
    if left.shape != (prime_count, len(keys), depth) or block_length % _RANGE_LENGTH or depth > BLOCK_DEPTH:
        raise ValueError(f"left {left.shape}, right {right.shape} or block_length={block_length} is invalid")
    states, left, right = open_streams(keys), prepare_left(left), make_rows_contiguous(right)
    _digest_product(
        *(get_address(states), length_change, get_address(left), left.strides[0]),
        *(get_address(right), *right.strides[:2], prime_count, len(keys), depth, column_count, block_length),
        get_scratch_address(),
    )
    return states[:, :_LENGTH_TERM_OFFSET], states[:, _LENGTH_TERM_OFFSET:_POWERS_OFFSET]
