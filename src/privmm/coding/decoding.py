"""Recovery of a stripe's product from R pieces at distinct points, or from its collectors' results."""

from collections.abc import Mapping, Sequence
from typing import NamedTuple

import numpy as np

from privmm.coding.pads import generate_pad, split_residues
from privmm.coding.sharing import Sharing
from privmm.coding.verification import StripeVerifier
from privmm.field.aes import HAS_AES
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
    code, keys = verifier.a_sharing.code, list(pad_keys.values())
    residue_count = verifier.a_sharing.block_width * verifier.b_sharing.block_width
    matrices = build_interpolation_matrix(
        [*pieces, *pad_keys], code.get_product_exponents(), code.prime_count
    )
    matrices[:, :, len(pieces) :] *= -1
    block_count, part_bytes = matrices.shape[1], get_packed_size(residue_count)
    blocks = np.empty((block_count, code.prime_count, part_bytes), np.uint8)
    for prime_index, (matrix, payloads) in enumerate(zip(matrices, results, strict=True)):
        # Without AES instructions, the pads are rows in memory, as the direct pieces are.
        sources = np.empty((len(pieces) + (0 if HAS_AES else len(keys)), part_bytes), np.uint8)
        for row, piece in zip(sources, pieces.values(), strict=False):
            row[:] = np.frombuffer(piece, np.uint8, part_bytes, prime_index * part_bytes)
        for row, key in zip(sources[len(pieces) :], keys, strict=False):
            row[:] = generate_pad(key, prime_index, residue_count)
        combiner = RowCombiner(
            matrix, prime_index, range(len(sources)), keys if HAS_AES else [], residue_count
        )
        frames = [np.frombuffer(payload, np.uint8).reshape(block_count, -1) for payload in payloads]
        payloads.clear()
        ranges = split_residues(residue_count, 2 * frames[0].shape[1] // 3)
        for frame, (columns, count) in zip(frames, ranges, strict=True):
            if not combiner.combine_rows(sources[:, columns], count, blocks[:, prime_index, columns], frame):
                return WrongResult(prime_index, None)
    return _test_blocks(
        verifier, blocks.reshape(block_count, -1), matrices[:, :, len(pieces) :], list(pad_keys)
    )


def _test_blocks(
    verifier: StripeVerifier, blocks: Bytes, matrices: Residues, padded_points: list[int]
) -> Bytes | WrongResult:
    for prime_index, errors in enumerate(verifier.compute_block_errors(blocks)):
        if errors.any():
            # One wrong part adds a multiple of its column of the matrix to the errors of each repetition.
            syndrome, columns = max(errors, key=np.count_nonzero), matrices[prime_index].astype(np.int64)
            pivot = np.flatnonzero(syndrome)[0]
            minors = (np.outer(syndrome, columns[pivot]) - syndrome[pivot] * columns) % PRIMES[prime_index]
            matches = np.flatnonzero(~minors.any(axis=0))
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
