"""Recovery of a stripe's product from R pieces at distinct points."""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from privmm.coding.sharing import Sharing
from privmm.coding.verification import StripeVerifier
from privmm.field.crt import combine_residues
from privmm.field.gemm import multiply
from privmm.field.integers import narrow_integers
from privmm.field.packing import unpack_residues
from privmm.field.polynomial import build_interpolation_matrix
from privmm.field.primes import Buffer, Bytes, Residues

_BATCH_RESIDUE_COUNT = 1 << 16  # Decoded residues a prime that stay in the L2 cache until the CRT.


def allocate_pieces(a: Sharing, b: Sharing) -> Residues:
    """Return an uninitialised (primes, R, piece entries) array."""
    return np.empty((a.code.prime_count, a.code.recovery_threshold, a.block_width * b.block_width), np.int16)


def decode_stripe(a: Sharing, b: Sharing, points: Sequence[int], pieces: Residues) -> NDArray[np.int64]:
    """Return the exact (a.width x b.width) product, where pieces[:, n] was computed at points[n]."""
    code = a.code
    interpolation = build_interpolation_matrix(points, code.get_product_exponents(), code.prime_count)
    product = np.empty((code.row_splits, a.block_width, code.column_splits, b.block_width), np.int64)
    row_step = max(1, _BATCH_RESIDUE_COUNT // (code.row_splits * code.column_splits * b.block_width))
    for start in range(0, a.block_width, row_step):
        residues = multiply(
            interpolation, pieces[:, :, start * b.block_width : (start + row_step) * b.block_width]
        )
        values = np.empty(residues[0].size, np.int64)
        combine_residues(residues.reshape(code.prime_count, -1), values)
        blocks = values.reshape(code.row_splits, code.column_splits, -1, b.block_width)
        product[:, start : start + row_step] = blocks.transpose(0, 2, 1, 3)
    return product.reshape(code.row_splits * a.block_width, -1)[: a.width, : b.width]


def decode_packed_stripe(
    a: Sharing, b: Sharing, points: Sequence[int], pieces: Sequence[Buffer], out: NDArray[np.int64]
) -> None:
    """Write the (a.width x b.width) product to `out`, where pieces[n] passed check_packed_piece(points[n]).

    The caller must then call StripeVerifier.check_product(out). If the product is stored as it is, neither
    transposed nor added to another part's, decode_checked_stripe is cheaper.
    """
    residues = allocate_pieces(a, b)
    for index, piece in enumerate(pieces):
        unpack_residues(piece, residues[:, index])
    out[...] = decode_stripe(a, b, points, residues)


def decode_checked_stripe(
    verifier: StripeVerifier,
    points: Sequence[int],
    pieces: Sequence[Buffer],
    item_size: int,
    outs: Sequence[Bytes],
) -> bool:
    """Decode, check and narrow a stripe. This is the cheapest way from packed pieces to chunk payloads.

    The flat buffers `outs` receive consecutive whole rows of the (a.width x b.width) product, and together
    have exactly its size. Each value is `item_size` little-endian bytes. Return whether those bytes pass the
    end-to-end check; a value that does not fit `item_size` fails it.
    """
    a, b = verifier.a_sharing, verifier.b_sharing
    product = np.empty((a.width, b.width), np.int64)
    decode_packed_stripe(a, b, points, pieces, product)
    product = product << 64 - 8 * item_size >> 64 - 8 * item_size
    data = narrow_integers(product, item_size, is_checked=True)
    for out, part in zip(
        outs, np.split(data, np.cumsum([out.size for out in outs[:-1]], dtype=int)), strict=True
    ):
        out[:] = part
    return verifier.check_product(product)
