"""Pads. This module knows no secret, so workers may import it.

A part is one prime's residues of a piece. An author sends a collector the part Y + Z, where the pad Z is
uniform and comes from a key that only the author and the shard have. Interpolation is linear, so the shard
subtracts the interpolated pads from the collector's result.
"""

import numpy as np
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes

from privmm.field.pad_streams import PAD_RANGE_LENGTH, RANGE_SIZE, add_sampled_pad
from privmm.field.primes import Bytes, get_packed_size

_ZEROS = memoryview(bytes(16 * RANGE_SIZE))


def split_residues(residue_count: int, range_length: int) -> list[tuple[slice, int]]:
    """Return the bytes and the residue count of each range of a part. `range_length` is a multiple of 128."""
    return [
        (slice(get_packed_size(start), get_packed_size(stop)), stop - start)
        for start in range(0, residue_count, range_length)
        for stop in [min(start + range_length, residue_count)]
    ]


def _generate_key_stream(key: bytes, prime_index: int, residue_count: int) -> Bytes:
    # GCM's key stream is AES-CTR, which OpenSSL computes twice as fast in this mode. No tag is used.
    context = Cipher(algorithms.AES256(key), modes.GCM(prime_index.to_bytes(12))).encryptor()
    stream = np.empty(-(-residue_count // PAD_RANGE_LENGTH) * RANGE_SIZE, np.uint8)
    for start in range(0, stream.size, len(_ZEROS)):
        context.update_into(_ZEROS[: stream.size - start], stream[start:].data)
    return stream


def generate_pad(key: bytes, prime_index: int, residue_count: int) -> Bytes:
    """Return the packed pad of `key`."""
    stream = _generate_key_stream(key, prime_index, residue_count)
    add_sampled_pad(stream, None, residue_count, prime_index, 1)
    return stream[: get_packed_size(residue_count)]


def add_pad(part: Bytes, key: bytes, prime_index: int, residue_count: int, sign: int = 1) -> Bytes | None:
    """Return `part` plus `sign` times the pad of `key`, or None if it is not `residue_count` residues."""
    stream = _generate_key_stream(key, prime_index, residue_count)
    return stream[: part.size] if add_sampled_pad(stream, part, residue_count, prime_index, sign) else None
