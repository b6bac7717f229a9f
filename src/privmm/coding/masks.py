"""Uniform masks and secret check vectors, from AES-256-CTR under one key a sharing.

The 128-bit counter is (purpose, prime index, tile index, block number). Streams differ in the first
three fields and are far shorter than 2^32 blocks, so they are disjoint. Within a stream, the T masks
of a tile take consecutive, disjoint ranges.
"""

import enum
import os
import struct
from collections.abc import Callable

import numpy as np
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes

from privmm.field.packing import get_sample_size, sample_residues
from privmm.field.primes import Bytes, Residues

KEY_SIZE_BYTES = 32
_BLOCK_SIZE_BYTES = 1 << 17  # Fits the L2 cache.
_ZEROS = memoryview(bytes(_BLOCK_SIZE_BYTES))


class Purpose(enum.IntEnum):
    MASK = 0
    PIECE_CHECK = 1
    END_TO_END_CHECK = 2


def draw_keys(count: int) -> bytes:
    return os.urandom(KEY_SIZE_BYTES * count)


class KeyStream:
    def __init__(self, key: bytes, purpose: Purpose, prime_index: int = 0, tile_index: int = 0) -> None:
        # OpenSSL computes GCM's key stream twice as fast. It is that of CTR mode from block 2 on.
        cipher, nonce = algorithms.AES256(key), struct.pack(">HHII", purpose, prime_index, tile_index, 0)
        self._first_blocks = Cipher(cipher, modes.CTR(nonce + bytes(4))).encryptor().update(_ZEROS[:32])
        self._encryptor = Cipher(cipher, modes.GCM(nonce)).encryptor()

    def read(self, size_bytes: int) -> Bytes:
        output = np.empty(size_bytes + 16, np.uint8)  # update_into needs one spare cipher block.
        first_bytes, self._first_blocks = self._first_blocks[:size_bytes], self._first_blocks[size_bytes:]
        output.data[: len(first_bytes)] = first_bytes
        for start in range(len(first_bytes), size_bytes, _BLOCK_SIZE_BYTES):
            self._encryptor.update_into(_ZEROS[: size_bytes - start], output[start:].data)
        return output[:size_bytes]


def fill_uniform(read_random: Callable[[int], Bytes], prime_index: int, out: Residues) -> None:
    """Fill the flat array `out` with exactly uniform residues, by rejection sampling."""
    filled_count = 0
    while filled_count < out.size:
        size_bytes = min(get_sample_size(out.size - filled_count), 3 * _BLOCK_SIZE_BYTES // 4)
        filled_count += sample_residues(read_random(size_bytes), prime_index, out[filled_count:])


def fill_from_key(key: bytes, purpose: Purpose, tile_index: int, out: Residues) -> None:
    """Fill `out`, of shape (primes, count), with uniform residues from the streams of `key`."""
    for prime_index, row in enumerate(out):
        fill_uniform(KeyStream(key, purpose, prime_index, tile_index).read, prime_index, row)
