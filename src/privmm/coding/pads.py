"""Pads. This module knows no secret, so workers may import it.

A part is one prime's residues of a piece. An author sends a collector the part Y + Z, where the pad Z is
uniform and comes from a key that only the author and the shard have. Interpolation is linear, so the shard
subtracts the interpolated pads from the collector's result.
"""

from collections.abc import Iterator, Sequence

import numpy as np
from cryptography.hazmat.primitives.ciphers import Cipher, CipherContext, algorithms, modes

from privmm.field.jit import allocate_aligned
from privmm.field.packed_rows import RowCombiner, get_random_row_size, resample_rows
from privmm.field.primes import Bytes, get_packed_size

_RANGE_LENGTH = 1 << 12
"""Pads are generated in ranges of this many residues, so that the ranges of all R pads stay in the cache."""
_SPARE_COUNT = 192
"""A range rejects at most 48 candidates on average, and more than this with probability below 2^-170."""
_ROW_BYTES = get_random_row_size(_RANGE_LENGTH, _SPARE_COUNT)
_ZEROS = memoryview(bytes(_ROW_BYTES))


def split_residues(residue_count: int, range_length: int) -> list[tuple[slice, int]]:
    """Return the bytes and the residue count of each range of a part. `range_length` is a multiple of 128."""
    return [
        (slice(get_packed_size(start), get_packed_size(stop)), stop - start)
        for start in range(0, residue_count, range_length)
        for stop in [min(start + range_length, residue_count)]
    ]


def _open_key_stream(key: bytes, prime_index: int) -> CipherContext:
    # GCM's key stream is AES-CTR, which OpenSSL computes twice as fast in this mode. No tag is used.
    return Cipher(algorithms.AES256(key), modes.GCM(prime_index.to_bytes(12))).encryptor()


def iterate_pads(
    keys: Sequence[bytes], prime_index: int, residue_count: int, row_count: int
) -> Iterator[tuple[slice, int, Bytes]]:
    """Yield each range as `split_residues` does, with `row_count` rows that begin with the keys' pads."""
    rows = allocate_aligned(row_count * _ROW_BYTES).reshape(row_count, -1)
    streams = [(_open_key_stream(key, prime_index), row.data) for key, row in zip(keys, rows, strict=False)]
    for byte_range, length in split_residues(residue_count, _RANGE_LENGTH):
        zeros = _ZEROS[: get_random_row_size(length, _SPARE_COUNT)]
        for stream, buffer in streams:
            stream.update_into(zeros, buffer)
        resample_rows(rows[: len(keys)], length, _SPARE_COUNT, prime_index)
        yield byte_range, length, rows


def add_pad(part: Bytes, key: bytes, prime_index: int, residue_count: int, sign: int = 1) -> Bytes | None:
    """Return `part` plus `sign` times the pad of `key`, or None if it is not `residue_count` residues."""
    if part.size != get_packed_size(residue_count):
        return None
    # The pad of `iterate_pads`, with one range in each row, which takes far fewer calls.
    rows, stream = (
        np.empty((residue_count // _RANGE_LENGTH + 1, _ROW_BYTES), np.uint8),
        _open_key_stream(key, prime_index),
    )
    for row in rows:
        stream.update_into(_ZEROS, row.data)
    resample_rows(rows[:-1], _RANGE_LENGTH, _SPARE_COUNT, prime_index)
    resample_rows(rows[-1:], residue_count % _RANGE_LENGTH, _SPARE_COUNT, prime_index)
    pad = rows[:, : get_packed_size(_RANGE_LENGTH)].reshape(1, -1)[:, : part.size]
    combiner = RowCombiner(np.array([[sign]], np.int16), prime_index, [0])
    return pad[0] if combiner.combine_rows(pad, residue_count, pad, part[None]) else None
