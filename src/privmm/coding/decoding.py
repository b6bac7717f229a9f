"""Recovery of a stripe's product from R pieces at distinct points, or from its collectors' results.

With `points` None, `pieces` are the product's K x L blocks, as `finish_interpolation` returns them.
"""

from collections.abc import Mapping, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from privmm.coding.pads import iterate_pads, split_residues
from privmm.coding.sharing import Sharing
from privmm.coding.verification import StripeVerifier
from privmm.field.packed_rows import RowCombiner
from privmm.field.polynomial import build_interpolation_matrix
from privmm.field.primes import PRIMES, Buffer, Bytes, Residues, get_packed_size
from privmm.field.recovery import recover_blocks


class WrongResult(NamedTuple):
    prime_index: int
    suspected_point: int | None
    """A wrong part at this point alone would explain the errors. That proves nothing."""


def finish_interpolation(
    verifier: StripeVerifier,
    pad_keys: Mapping[int, bytes],
    pieces: Mapping[int, Buffer],
    results: Sequence[list[Buffer]],
) -> Bytes | WrongResult:
    """Return the product's blocks, each packed as a piece is, if they pass their test.

    `pad_keys` and the direct `pieces` are by point, and have R points together. `results` has a list of
    payloads for each prime, which is emptied to free their memory. A payload holds the next range of each
    block, with the terms of the interpolation that the padded parts contribute.
    """
    code, points = verifier.a_sharing.code, [*pad_keys, *pieces]
    residue_count = verifier.a_sharing.block_width * verifier.b_sharing.block_width
    matrices = build_interpolation_matrix(points, code.get_product_exponents(), code.prime_count)
    matrices[:, :, : len(pad_keys)] *= -1
    parts = [np.frombuffer(piece, np.uint8).reshape(code.prime_count, -1) for piece in pieces.values()]
    block_count = matrices.shape[1]
    blocks = np.empty((block_count, code.prime_count, get_packed_size(residue_count)), np.uint8)
    for prime_index, (matrix, payloads) in enumerate(zip(matrices, results, strict=True)):
        combiner = RowCombiner(matrix, prime_index, range(len(points)))
        frames = [np.frombuffer(payload, np.uint8).reshape(block_count, -1) for payload in payloads]
        payloads.clear()
        frame_bytes = frames[0].shape[1]
        ranges = iterate_pads(list(pad_keys.values()), prime_index, residue_count, len(points))
        for byte_range, length, rows in ranges:
            out = blocks[:, prime_index, byte_range]
            for row, part in zip(rows[len(pad_keys) :], parts, strict=True):
                row[: out.shape[1]] = part[prime_index, byte_range]
            for columns, count in split_residues(length, 2 * frame_bytes // 3):
                frame_index, offset = divmod(byte_range.start + columns.start, frame_bytes)
                addend = frames[frame_index][:, offset:]
                if not combiner.combine_rows(rows[:, columns], count, out[:, columns], addend):
                    return WrongResult(prime_index, None)
    return _test_blocks(verifier, blocks.reshape(block_count, -1), matrices, list(pad_keys))


def _test_blocks(
    verifier: StripeVerifier, blocks: Bytes, matrices: Residues, padded_points: list[int]
) -> Bytes | WrongResult:
    for prime_index, errors in enumerate(verifier.compute_block_errors(blocks)):
        if errors.any():
            # One wrong part adds a multiple of its column of the matrix to the errors of each repetition.
            syndrome, columns = max(errors, key=np.count_nonzero), matrices[prime_index].astype(np.int64)
            pivot = np.flatnonzero(syndrome)[0]
            minors = (np.outer(syndrome, columns[pivot]) - syndrome[pivot] * columns) % PRIMES[prime_index]
            matches = np.flatnonzero(~minors.any(axis=0)[: len(padded_points)])
            return WrongResult(prime_index, padded_points[matches[0]] if len(matches) == 1 else None)
    return blocks


def decode_packed_stripe(
    a: Sharing, b: Sharing, points: Sequence[int] | None, pieces: Sequence[Buffer], out: NDArray[np.int64]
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
    points: Sequence[int] | None,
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
    a: Sharing, b: Sharing, points: Sequence[int] | None, pieces: Sequence[Buffer], outs: Sequence[Bytes]
) -> None:
    code, interpolation = a.code, None
    if points is not None:
        if len(points) != code.recovery_threshold:
            raise ValueError(f"points must have {code.recovery_threshold} entries, got {len(points)}")
        interpolation = build_interpolation_matrix(points, code.get_product_exponents(), code.prime_count)
    splits, block_shape = (code.row_splits, code.column_splits), (a.block_width, b.block_width)
    recover_blocks(interpolation, pieces, splits, block_shape, outs)
