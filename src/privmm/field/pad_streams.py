"""From key streams to pads of exactly uniform residues, by rejection sampling.

A pad has ranges of PAD_RANGE_LENGTH residues. Each takes from the key stream whole blocks of packed 12-bit
candidates, and then SPARE_COUNT spare candidates of two bytes. A candidate that is not below the prime is
replaced by the next valid spare.

An author samples its one pad from a key stream in memory. A shard needs R pads only as the right operand of
a product, so its kernel computes their key streams in registers, and writes nothing but panels.
"""

from collections.abc import Sequence
from contextlib import nullcontext

import numpy as np

from privmm.field.aes import AES_BLOCK_SIZE, ROUND_KEYS_SIZE, build_counters, encrypt_vectors, expand_key
from privmm.field.copying import clear_bytes
from privmm.field.jit import Kernel, allocate_aligned, define_subroutine, get_address, get_scratch_address
from privmm.field.packing import (
    BLOCK_LENGTH,
    BLOCK_SIZE,
    CODE_MASK,
    pack_row,
    split_codes,
    unpack_range,
)
from privmm.field.panels import PANEL_WIDTH, WORD_SIZE, get_panels_size, interleave_rows
from privmm.field.primes import PRIMES, Bytes, get_packed_size
from privmm.field.reduction import add_residues
from privmm.field.simd import (
    INT16X32,
    INT64,
    VECTOR_SIZE,
    Value,
    Variable,
    define_intrinsic,
    emit_if,
    emit_loop,
)
from privmm.field.tuning import HAS_VBMI2
from privmm.field.validation import check_output

PAD_RANGE_LENGTH = 1 << 12
SPARE_COUNT = 192
"""A range rejects at most 48 candidates on average, and more than this with probability below 2^-170."""
_SPARE_VECTOR_COUNT = 2 * SPARE_COUNT // VECTOR_SIZE
RANGE_SIZE = PAD_RANGE_LENGTH // BLOCK_LENGTH * BLOCK_SIZE + 2 * SPARE_COUNT
"""The bytes of key stream that a range takes."""
_FIRST_COUNTER = 2  # As in GCM.
# A stream's state holds its round keys, the address of its next spare, and the valid spares of its range.
_CURSOR_OFFSET, _SPARES_OFFSET = ROUND_KEYS_SIZE, 256
STATE_SIZE = _SPARES_OFFSET + 2 * SPARE_COUNT + VECTOR_SIZE
_INVALID_PART, _TOO_FEW_SPARES = 1, 2


def _load_vectors(source: Value, count: int) -> list[Value]:
    return [(source + index * VECTOR_SIZE).load(INT16X32) for index in range(count)]


def _store_spares(target: Value, words: list[Value], prime: Value) -> Value:
    """Write the codes of `words` that are below `prime`, and return the address after the last one."""
    for codes in (vector & CODE_MASK for vector in words):
        target += target.store_compressed(codes, codes.compare("<", prime)) * 2
    return target


def _sample_block(words: list[Value], spare: Variable, prime: Value) -> list[Value]:
    """Return a block's codes, with the invalid ones replaced by those at `spare`, which advances."""
    vectors = [Variable(codes) for codes in split_codes(words)]
    for codes in vectors:
        is_invalid = codes.value.compare(">=", prime)
        # With VBMI2 the load is one instruction, which costs less than the branch's mispredictions.
        with nullcontext() if HAS_VBMI2 else emit_if(is_invalid.count_true_lanes().compare(">", 0)):
            codes.value = spare.value.load_expanded(codes.value, is_invalid)
            spare.value += is_invalid.count_true_lanes() * 2
    return [codes.value for codes in vectors]


@define_intrinsic
def _add_range(
    residues: Value, row: Value, block_count: Value, sign: Value, prime: Value, spares: Value
) -> Value:
    """Add `sign` times the pad's range at `row` to `residues`. Return the size of the valid spares left."""
    stop = _store_spares(spares, _load_vectors(row + block_count * BLOCK_SIZE, _SPARE_VECTOR_COUNT), prime)
    spare, half = Variable(spares), prime >> 1
    with emit_loop(block_count) as block:
        for index, codes in enumerate(
            _sample_block(_load_vectors(row + block * BLOCK_SIZE, 3), spare, prime)
        ):
            target = residues + block * (2 * BLOCK_LENGTH) + index * VECTOR_SIZE
            target.store(add_residues(target.load(INT16X32), (codes - half) * sign, prime))
    return stop - spare.value


@Kernel
def _add_pad(stream: int, part: int, count: int, sign: int, prime: int, scratch: int) -> int:
    """A range of the sum is shorter than its key stream, so it overwrites none that is still needed."""
    for start in range(0, count, PAD_RANGE_LENGTH):
        row, length = stream + start // PAD_RANGE_LENGTH * RANGE_SIZE, min(PAD_RANGE_LENGTH, count - start)
        if not part:
            clear_bytes(scratch, 2 * length)
        elif unpack_range(scratch, part, count, start, start + length, prime):
            return _INVALID_PART
        if (
            _add_range(scratch, row, -(-length // BLOCK_LENGTH), sign, prime, scratch + 2 * PAD_RANGE_LENGTH)
            < 0
        ):
            return _TOO_FEW_SPARES
        pack_row(stream + start * 3 // 2, scratch, length, prime)
    return 0


def add_sampled_pad(
    stream: Bytes, part: Bytes | None, residue_count: int, prime_index: int, sign: int
) -> bool:
    """Overwrite the start of the key `stream` with the packed sum of `part` and `sign` times its pad.

    Return False if `part` is not `residue_count` packed residues. None stands for zeros.
    """
    check_output(stream, np.uint8, (-(-residue_count // PAD_RANGE_LENGTH) * RANGE_SIZE,))
    if sign not in (1, -1):
        raise ValueError(f"sign must be 1 or -1, got {sign}")
    if part is not None and (part := np.frombuffer(part, np.uint8)).size != get_packed_size(residue_count):
        return False
    arguments = residue_count, sign, PRIMES[prime_index], get_scratch_address()
    error = _add_pad(get_address(stream), 0 if part is None else get_address(part), *arguments)
    if error == _TOO_FEW_SPARES:
        raise ValueError(f"a range has more than SPARE_COUNT={SPARE_COUNT} invalid candidates")
    return not error


@Kernel
def _expand_keys(states: int, count: int) -> None:
    for index in range(count):
        expand_key(states + index * STATE_SIZE)


def open_streams(keys: Sequence[bytes]) -> Bytes:
    """Return the state of each AES-256 key for `generate_panels`, which needs HAS_AES."""
    # The excess keeps the reads of a stream that runs out of spares within the allocation.
    states = allocate_aligned(len(keys) * STATE_SIZE + 2 * PAD_RANGE_LENGTH)[: len(keys) * STATE_SIZE]
    states = states.reshape(len(keys), STATE_SIZE)
    states[:, : 2 * AES_BLOCK_SIZE] = np.frombuffer(b"".join(keys), np.uint8).reshape(-1, 2 * AES_BLOCK_SIZE)
    _expand_keys(get_address(states), len(keys))
    return states


@define_intrinsic
def _generate_spares(states: Value, count: Value, nonce: Value, counter: Value, prime: Value) -> None:
    counters = build_counters(nonce, counter, _SPARE_VECTOR_COUNT)
    with emit_loop(count) as index:
        state = states + index * STATE_SIZE
        _store_spares(state + _SPARES_OFFSET, encrypt_vectors(state, counters), prime)
        (state + _CURSOR_OFFSET).store(state + _SPARES_OFFSET)


@define_intrinsic
def _generate_block(
    panels: Value, panel_size: Value, states: Value, count: Value, nonce: Value, counter: Value, prime: Value
) -> None:
    """Write two panels: a block of each of an even `count` of pads."""
    counters = build_counters(nonce, counter, 3)
    with emit_loop(count >> 1) as pair:
        rows, pair_states = [], [states + (pair * 2 + index) * STATE_SIZE for index in range(2)]
        for state, words in [(state, encrypt_vectors(state, counters)) for state in pair_states]:
            spare = Variable((state + _CURSOR_OFFSET).load(INT64))
            rows.append([codes - (prime >> 1) for codes in _sample_block(words, spare, prime)])
            (state + _CURSOR_OFFSET).store(spare.value)
        for index, (first, second) in enumerate(zip(*rows, strict=True)):
            target = panels + panel_size * (index // 2) + pair * (PANEL_WIDTH * WORD_SIZE)
            for parity, record in enumerate(interleave_rows(first, second)):
                (target + (2 * parity + index % 2) * VECTOR_SIZE).store(record)


@define_subroutine
def generate_panels(panels: int, states: int, count: int, start: int, total: int, prime_index: int) -> None:
    """Write the block at residue `start` of `count` pads of `total` residues. Blocks must come in order."""
    prime, offset = PRIMES[prime_index], start % PAD_RANGE_LENGTH
    counter = _FIRST_COUNTER + start // PAD_RANGE_LENGTH * (RANGE_SIZE // AES_BLOCK_SIZE)
    block_step = BLOCK_SIZE // AES_BLOCK_SIZE
    if not offset:
        block_count = -(-min(PAD_RANGE_LENGTH, total - start) // BLOCK_LENGTH)
        _generate_spares(states, count, prime_index, counter + block_count * block_step, prime)
    counter += offset // BLOCK_LENGTH * block_step
    _generate_block(panels, get_panels_size(count, PANEL_WIDTH), states, count, prime_index, counter, prime)
