"""Recovery of a stripe's product from R pieces at distinct points."""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from privmm.coding.sharing import Sharing
from privmm.coding.verification import StripeVerifier
from privmm.field.polynomial import build_interpolation_matrix
from privmm.field.primes import Buffer, Bytes
from privmm.field.recovery import recover_blocks


def decode_packed_stripe(
    a: Sharing, b: Sharing, points: Sequence[int], pieces: Sequence[Buffer], out: NDArray[np.int64]
) -> None:
    """Write the (a.width x b.width) product to `out`, where pieces[n] passed check_packed_piece(points[n]).

    The caller must then call StripeVerifier.check_product(out). If the product is stored as it is, neither
    transposed nor added to another part's, decode_checked_stripe is cheaper.
    """
    if out.dtype != np.int64 or out.shape != (a.width, b.width):
        raise ValueError(
            f"out must be int64 of shape {(a.width, b.width)}, got {out.dtype} of shape {out.shape}"
        )
    product = out if out.strides[1] == out.itemsize else np.empty(out.shape, np.int64)
    _decode_rows(a, b, points, pieces, [product[:, :, None].view(np.uint8)])
    if product is not out:
        out[...] = product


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
    parts = [np.frombuffer(out, np.uint8).reshape(-1, b.width, item_size) for out in outs]
    if sum(map(len, parts)) != a.width:
        raise ValueError(f"outs must hold {a.width} rows, got {sum(map(len, parts))}")
    _decode_rows(a, b, points, pieces, parts)
    return verifier.check_stored_product(parts, item_size)


def _decode_rows(
    a: Sharing, b: Sharing, points: Sequence[int], pieces: Sequence[Buffer], outs: Sequence[Bytes]
) -> None:
    code = a.code
    if len(points) != code.recovery_threshold:
        raise ValueError(f"points must have {code.recovery_threshold} entries, got {len(points)}")
    interpolation = build_interpolation_matrix(points, code.get_product_exponents(), code.prime_count)
    splits, block_shape = (code.row_splits, code.column_splits), (a.block_width, b.block_width)
    recover_blocks(interpolation, pieces, splits, block_shape, outs)
