"""Recovery of a stripe's product from R pieces at distinct points, or from its collectors' results."""

from collections.abc import Mapping, Sequence
from typing import NamedTuple

import numpy as np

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


def decode_stripe(
    a: Sharing, b: Sharing, points: Sequence[int] | None, pieces: Sequence[Buffer], outs: Sequence[Bytes]
) -> None:
    """Write the (a.width x b.width) product, where pieces[n] passed check_packed_piece(points[n]).

    With `points` None, `pieces` are the product's K x L blocks, as `finish_interpolation` returns them.
    `outs` are consecutive ranges of rows with shape (rows, columns, item size), and receive the low bytes of
    each value. The caller must then call StripeVerifier.check_product(outs).
    """
    if sum(map(len, outs)) != a.width or outs[0].shape[1] != b.width:
        raise ValueError(f"outs must hold {a.width} rows of {b.width} columns")
    code, interpolation = a.code, None
    if points is not None:
        if len(points) != code.recovery_threshold:
            raise ValueError(f"points must have {code.recovery_threshold} entries, got {len(points)}")
        interpolation = build_interpolation_matrix(points, code.get_product_exponents(), code.prime_count)
    splits, block_shape = (code.row_splits, code.column_splits), (a.block_width, b.block_width)
    recover_blocks(interpolation, pieces, splits, block_shape, outs)
