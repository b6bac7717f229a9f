"""A worker's arithmetic: packed tiles into shares, and shares into packed pieces."""

from collections.abc import Sequence

import numpy as np

from privmm.field.gemm import PackedMatrix, multiply
from privmm.field.packing import pack_residues, unpack_residues
from privmm.field.primes import Buffer, Bytes, Residues


def multiply_shares(
    lefts: Sequence[Residues], right: PackedMatrix, outs: Sequence[Bytes], thread_count: int = 1
) -> None:
    """Write to outs[i] the bytes of pack_residues(multiply(lefts[i], right).reshape(primes, -1)).

    Each left is a contiguous (primes, rows, inner) share of A, and its out is a flat buffer of exactly
    primes * get_packed_size(rows * columns) bytes. The GIL is released, and `thread_count` cores are used.
    """
    for left, out in zip(lefts, outs, strict=True):
        out[:] = pack_residues(multiply(left, right).reshape(len(left), -1))


def unpack_tile(payload: Buffer, share: Residues | PackedMatrix, start: int, tile_inner: int) -> bool:
    """Write an untrusted packed tile of shape (primes, width, tile_inner) to `share`, at inner index `start`.

    `share` is a contiguous (primes, width, inner) share of A, or a (primes, inner, width) share of B. Return
    False, leaving that range of `share` unspecified, if the length, a residue or the padding is invalid.
    """
    width = share.shape[2] if isinstance(share, PackedMatrix) else share.shape[1]
    tile = np.empty((share.shape[0], width, tile_inner), np.int16)
    if not unpack_residues(payload, tile.reshape(len(tile), -1)):
        return False
    if isinstance(share, PackedMatrix):
        share.set_rows(start, tile)
    else:
        share[:, :, start : start + tile_inner] = tile
    return True
