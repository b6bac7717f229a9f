"""Pads. This module knows no secret, so workers may import it.

A part is one prime's residues of a piece. An author sends a collector the part Y + Z, where the pad Z is
uniform and comes from a key that only the author and the shard have. Interpolation is linear, so the shard
subtracts the interpolated pads from the collector's result.
"""

from collections.abc import Iterator, Sequence

import numpy as np
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes

from privmm.field.packed_rows import RowCombiner, get_random_row_size, resample_rows
from privmm.field.primes import Bytes, get_packed_size

_RANGE_LENGTH = 1 << 15
"""Pads are generated in ranges of this many residues. The ranges of all R pads then fit the L3 cache."""
_SPARE_COUNT = 1024
"""A range rejects at most 364 candidates on average, and more than this with probability below 2^-500."""
_ZEROS = memoryview(bytes(get_random_row_size(_RANGE_LENGTH, _SPARE_COUNT)))


def split_residues(residue_count: int, range_length: int) -> list[tuple[slice, int]]:
    """Return the bytes and the residue count of each range of a part. `range_length` is a multiple of 128."""
    return [
        (slice(get_packed_size(start), get_packed_size(stop)), stop - start)
        for start in range(0, residue_count, range_length)
        for stop in [min(start + range_length, residue_count)]
    ]


def iterate_pads(
    keys: Sequence[bytes], prime_index: int, residue_count: int, row_count: int
) -> Iterator[tuple[slice, int, Bytes]]:
    """Yield each range as `split_residues` does, with `row_count` rows that begin with the keys' pads."""
    # GCM's key stream is AES-CTR, which OpenSSL computes twice as fast in this mode. No tag is used.
    mode = modes.GCM(prime_index.to_bytes(12))
    encryptors = [Cipher(algorithms.AES256(key), mode).encryptor() for key in keys]
    rows = np.empty(
        (row_count, get_random_row_size(min(residue_count, _RANGE_LENGTH), _SPARE_COUNT)), np.uint8
    )
    buffers = [row.data for row in rows[: len(keys)]]
    for byte_range, length in split_residues(residue_count, _RANGE_LENGTH):
        zeros = _ZEROS[: get_random_row_size(length, _SPARE_COUNT)]
        for encryptor, buffer in zip(encryptors, buffers, strict=True):
            encryptor.update_into(zeros, buffer)
        resample_rows(rows[: len(keys)], length, _SPARE_COUNT, prime_index)
        yield byte_range, length, rows


def add_pad(part: Bytes, key: bytes, prime_index: int, residue_count: int, sign: int = 1) -> Bytes | None:
    """Return `part` plus `sign` times the pad of `key`, or None if it is not `residue_count` residues."""
    if part.size != get_packed_size(residue_count):
        return None
    combiner, out = RowCombiner(np.array([[sign]], np.int16), prime_index, [0]), part.copy()
    for byte_range, length, pads in iterate_pads([key], prime_index, residue_count, 1):
        if not combiner.combine_rows(pads, length, out[None, byte_range], is_accumulating=True):
            return None
    return out
