"""AES-256 in counter mode on the AES instructions of x86-64, for use inside kernels.

It only reproduces key streams that the `cryptography` library has generated, so no secrecy rests on it.
"""

from typing import Any

from llvmlite import ir

from privmm.field.code_cache import TARGET
from privmm.field.simd import INT8, INT16, INT32, INT32X16, INT64, VECTOR_SIZE, Value, define_intrinsic
from privmm.field.tuning import CPU_FEATURES, HAS_AVX512

HAS_AES = TARGET[0].startswith("x86_64") and "+aes" in CPU_FEATURES  # ARM64 has this feature too.
AES_BLOCK_SIZE = 16
_ROUND_COUNT = 14
ROUND_KEYS_SIZE = (_ROUND_COUNT + 1) * AES_BLOCK_SIZE
_BLOCK_TYPE, _WORDS_TYPE = ir.VectorType(INT64, 2), ir.VectorType(INT32, 4)


def call_on_blocks(name: str, wide_feature: str, left: Value, right: Value, *constants: Any) -> Value:
    """Call an x86 intrinsic on int64 vectors, in the widest registers that `wide_feature` permits."""
    bit_count = 64 * left.node.type.count
    if bit_count <= ((512 if HAS_AVX512 else 256) if wide_feature in CPU_FEATURES else 128):
        suffix = f".{bit_count}" if bit_count > 128 else ""
        return left.call(f"llvm.x86.{name}{suffix}", left.node.type, left.node, right.node, *constants)
    lanes = range(left.node.type.count)
    low, high = (
        call_on_blocks(name, wide_feature, left.shuffle(half), right.shuffle(half), *constants)
        for half in (lanes[: len(lanes) // 2], lanes[len(lanes) // 2 :])
    )
    return low.shuffle(lanes, high)


def load_into_all_blocks(source: Value) -> Value:
    return source.load(_BLOCK_TYPE).shuffle([0, 1] * (VECTOR_SIZE // AES_BLOCK_SIZE))


def _run_round(state: Value, round_key: Value, is_last: bool) -> Value:
    return call_on_blocks("aesni.aesenclast" if is_last else "aesni.aesenc", "+vaes", state, round_key)


@define_intrinsic
def expand_key(round_keys: Value) -> None:
    """Write the other round keys after the first two, which are the key."""
    keys = [(round_keys + AES_BLOCK_SIZE * index).load(_WORDS_TYPE) for index in range(2)]
    for index in range(2, _ROUND_COUNT + 1 if HAS_AES else 0):
        rotation, constant = (0, 0) if index % 2 else (1, 1 << index // 2 - 1)
        # With four equal words ShiftRows has no effect, so the last round is SubBytes and an XOR.
        word = keys[-1].reinterpret_lanes(INT8).shuffle(12 + (byte + rotation) % 4 for byte in range(16))
        constants = word.build_value(constant, _WORDS_TYPE).reinterpret(_BLOCK_TYPE)
        key, zero = keys[-2], word.build_value(0, _WORDS_TYPE)
        for shift in (1, 2):
            key ^= zero.shuffle(range(4 - shift, 8 - shift), key)
        keys.append(key ^ _run_round(word.reinterpret(_BLOCK_TYPE), constants, True).reinterpret(_WORDS_TYPE))
        (round_keys + AES_BLOCK_SIZE * index).store(keys[-1])


def build_counters(nonce: Value, counter: Value, vector_count: int) -> list[Value]:
    """Return consecutive blocks as vectors: a nonce below 2**32 in 12 bytes, and a big-endian counter."""
    words = nonce.build_value(0, INT32X16).shuffle([0, 0, 16, 0] * 4, nonce.build_value(nonce, INT32X16))
    steps = Value(counter.builder, INT32X16([lane // 4 for lane in range(16)])) + counter
    lanes = [lane + 16 * (lane % 4 == 3) for lane in range(16)]
    blocks = (words.shuffle(lanes, steps + 4 * index) for index in range(vector_count))
    return [item.reinterpret_lanes(INT8).shuffle(byte ^ 3 for byte in range(VECTOR_SIZE)) for item in blocks]


def encrypt_vectors(round_keys: Value, vectors: list[Value]) -> list[Value]:
    """Return the encryption of each 16-byte block of `vectors`, as INT16X32."""
    states = [vector.reinterpret_lanes(INT64) for vector in vectors]
    for index in range(_ROUND_COUNT + 1 if HAS_AES else 0):
        key = load_into_all_blocks(round_keys + AES_BLOCK_SIZE * index)
        states = [_run_round(state, key, index == _ROUND_COUNT) if index else state ^ key for state in states]
    return [state.reinterpret_lanes(INT16) for state in states]
