"""12-bit packing of residues, and rejection sampling from 12-bit candidates.

The code of a residue r modulo q is r + q // 2, from 0 to q - 1. Each prime's codes are packed separately:
- A block of 128 codes takes 96 little-endian 16-bit words. Word i holds code i in its low 12 bits. The high
  4 bits of words j, 32 + j and 64 + j are the low, middle and high nibbles of code 96 + j.
- The codes after the last full block form a little-endian bit stream, padded with zeros to a whole byte.
"""

import numpy as np

from privmm.field.jit import Kernel, define_subroutine, get_address
from privmm.field.primes import PRIMES, Bytes, Residues, get_packed_size
from privmm.field.simd import (
    INT8,
    INT16,
    INT16X32,
    INT32,
    INT64,
    VECTOR_SIZE,
    Value,
    Variable,
    define_intrinsic,
    emit_if,
    emit_loop,
)
from privmm.field.validation import check_array, check_output, check_prime_count, make_rows_contiguous

BLOCK_LENGTH = 128
BLOCK_SIZE = get_packed_size(BLOCK_LENGTH)
CODE_MASK = 0xFFF
STREAM_PREFETCH_DISTANCE = 4096  # In bytes, for a source that is read from start to end.


def load_block(source: Value) -> list[Value]:
    """Return the 128 codes of a block as four vectors."""
    return split_codes([(source + VECTOR_SIZE * index).load(INT16X32) for index in range(3)])


def split_codes(words: list[Value]) -> list[Value]:
    """Like load_block, for a block in three vectors."""
    low, middle, high = (word.shift_right_unsigned(12) for word in words)
    return [*(word & CODE_MASK for word in words), low | middle << 4 | high << 8]


def store_block(target: Value, codes: list[Value]) -> None:
    """Invert load_block."""
    for index, words in enumerate(join_codes(codes)):
        (target + VECTOR_SIZE * index).store(words)


def join_codes(codes: list[Value]) -> list[Value]:
    """Invert split_codes."""
    return [codes[index] | codes[3] >> 4 * index << 12 for index in range(3)]


def _load_stream_code(source: Value, index: Value) -> Value:
    """Return code `index` of a bit stream, as an int64."""
    word = (source + (index * 3 >> 1)).load(INT16).convert(INT64)
    return word >> (index & 1) * 4 & CODE_MASK


@define_intrinsic
def pack_row(target: Value, source: Value, count: Value, prime: Value) -> None:
    """Pack `count` residues into get_packed_size(count) bytes."""
    block_count = count / BLOCK_LENGTH
    with emit_loop(block_count) as block:
        block_source = source + block * (2 * BLOCK_LENGTH)
        codes = [(block_source + VECTOR_SIZE * index).load(INT16X32) + (prime >> 1) for index in range(4)]
        store_block(target + block * BLOCK_SIZE, codes)
    start = block_count * BLOCK_LENGTH
    previous = Variable(count.build_value(0, INT16))
    with emit_loop(count - start) as offset:
        position = start + offset
        code = (source + position * 2).load(INT16) + (prime >> 1)
        word = (position & 1).compare("==", 0).select(code, code << 4 | previous.value >> 8)
        (target + (position * 3 >> 1)).store(word)
        previous.value = code


@define_intrinsic
def _unpack_row(target: Value, source: Value, count: Value, prime: Value, prefetch_distance: Value) -> Value:
    """Unpack `count` residues. Return 0 if and only if every code is below `prime` and the padding is 0."""
    block_count = count / BLOCK_LENGTH
    # The sign bit of (prime - 1 - code) is set for an invalid code.
    signs, limit = Variable(count.build_value(0, INT16X32)), count.build_value(prime - 1, INT16X32)
    with emit_loop(block_count) as block:
        (source + block * BLOCK_SIZE + prefetch_distance).prefetch_lines(BLOCK_SIZE)
        for index, codes in enumerate(load_block(source + block * BLOCK_SIZE)):
            signs.value |= limit - codes
            (target + block * (2 * BLOCK_LENGTH) + VECTOR_SIZE * index).store(codes - (prime >> 1))
    errors = Variable(signs.value.compare("<", 0).reinterpret(INT32).convert(INT64))
    start = block_count * BLOCK_LENGTH
    with emit_loop(count - start) as offset:
        code = _load_stream_code(source, start + offset)
        errors.value |= code.compare(">=", prime)
        (target + (start + offset) * 2).store((code - (prime >> 1)).convert(INT16))
    with emit_if((count & 1).compare("==", 1)):
        errors.value |= (source + (count * 3 >> 1)).load(INT8) >> 4
    return errors.value


@define_intrinsic
def _sample_block(target: Value, source: Value, prime: Value) -> Value:
    """Write the residues of a block's codes that are below `prime`, and return their number."""
    count = prime.build_value(0, INT64)
    for codes in load_block(source):
        count += (target + count * 2).store_compressed(codes - (prime >> 1), codes.compare("<", prime))
    return count


@define_intrinsic
def _sample_stream_code(target: Value, source: Value, index: Value, prime: Value) -> Value:
    """Write the residue of code `index` and return 1, or return 0 if the code is not below `prime`."""
    code = _load_stream_code(source, index)
    is_accepted = code.compare("<", prime)
    with emit_if(is_accepted):
        target.store((code - (prime >> 1)).convert(INT16))
    return is_accepted.convert(INT64) & 1


@define_subroutine
def unpack_range(
    target: int,
    source: int,
    count: int,
    start: int,
    stop: int,
    prime: int,
    prefetch_distance: int = STREAM_PREFETCH_DISTANCE,
) -> int:
    """Unpack residues `start` to `stop` of `count` to `target`, and return 0 if and only if they are valid.

    Whole blocks are unpacked, so up to BLOCK_LENGTH - 1 residues are also written on each side of the range.
    """
    first = start - start % BLOCK_LENGTH
    last = min(count, -(-stop // BLOCK_LENGTH) * BLOCK_LENGTH)
    return _unpack_row(
        target - 2 * (start - first), source + first * 3 // 2, last - first, prime, prefetch_distance
    )


@Kernel
def _pack(target: int, packed_size: int, source: int, stride: int, prime_count: int, count: int) -> None:
    for index in range(prime_count):
        pack_row(target + index * packed_size, source + index * stride, count, PRIMES[index])


@Kernel
def _unpack(target: int, stride: int, source: int, packed_size: int, prime_count: int, count: int) -> int:
    errors = 0
    for index in range(prime_count):
        errors |= unpack_range(
            target + index * stride, source + index * packed_size, count, 0, count, PRIMES[index]
        )
    return errors


@Kernel
def _sample(target: int, capacity: int, source: int, source_size: int, prime: int) -> int:
    count = offset = 0
    while count + BLOCK_LENGTH <= capacity and offset + BLOCK_SIZE <= source_size:
        count += _sample_block(target + 2 * count, source + offset, prime)
        offset += BLOCK_SIZE
    for index in range((source_size - offset) * 2 // 3):
        if count == capacity:
            break
        count += _sample_stream_code(target + 2 * count, source + offset, index, prime)
    return count


def pack_residues(values: Residues, out: Bytes | None = None) -> Bytes:
    """Pack the canonical residues `values` (p, n) into p * get_packed_size(n) bytes."""
    check_array("values", values, np.int16, 2)
    check_prime_count(len(values))
    values = make_rows_contiguous(values)
    packed_size = get_packed_size(values.shape[1])
    if out is None:
        out = np.empty(len(values) * packed_size, np.uint8)
    check_output(out, np.uint8, (len(values) * packed_size,))
    _pack(get_address(out), packed_size, get_address(values), values.strides[0], *values.shape)
    return out


def unpack_residues(data: bytes | bytearray | memoryview | Bytes, out: Residues) -> bool:
    """Unpack the untrusted `data` into `out` (p, n).

    Return False, leaving `out` unspecified, if the length, a residue or the padding is invalid.
    """
    check_array("out", out, np.int16, 2)
    check_output(out, np.int16, out.shape)
    check_prime_count(len(out))
    source = np.frombuffer(data, np.uint8)
    packed_size = get_packed_size(out.shape[1])
    if source.size != len(out) * packed_size:
        return False
    return not _unpack(get_address(out), out.strides[0], get_address(source), packed_size, *out.shape)


def get_sample_size(residue_count: int) -> int:
    """Return a number of random bytes that almost always yields `residue_count` residues of any prime.

    At most 1.1% of the candidates are rejected. The margin is 1.6% and at least 128 candidates.
    """
    return (residue_count + residue_count // 64 + 2 * BLOCK_LENGTH - 1) // BLOCK_LENGTH * BLOCK_SIZE


def sample_residues(random_bytes: Bytes, prime_index: int, out: Residues) -> int:
    """Write uniform residues of PRIMES[prime_index] to the start of the flat `out`, and return their number.

    Candidates are disjoint 12-bit fields of `random_bytes`, and one is accepted if it is below the prime, so
    uniform bytes give exactly uniform, independent residues. The bytes are read as packed blocks while a
    whole block remains and fits `out`, and then as a bit stream. So the result depends on out.size, but not
    on the CPU. The rest of `out` is unspecified.
    """
    check_array("out", out, np.int16, 1)
    check_output(out, np.int16, out.shape)
    source = np.frombuffer(random_bytes, np.uint8)
    count: int = _sample(get_address(out), out.size, get_address(source), source.size, PRIMES[prime_index])
    return count
