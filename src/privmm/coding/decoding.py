"""Recovery of a stripe's product from R pieces at distinct points, or from its collectors' results."""

import functools
from collections.abc import Mapping, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from privmm.coding.pads import generate_pad, split_residues
from privmm.coding.sharing import Sharing
from privmm.coding.verification import StripeVerifier
from privmm.field.aes import HAS_AES
from privmm.field.packed_rows import RowCombiner
from privmm.field.packing import pack_residues, unpack_residues
from privmm.field.pad_streams import PAD_RANGE_LENGTH
from privmm.field.polynomial import build_interpolation_matrix
from privmm.field.primes import PRIMES, Buffer, Bytes, get_packed_size
from privmm.field.recovery import recover_blocks


class WrongResult(NamedTuple):
    prime_index: int
    suspected_point: int | None
    """A wrong part at this point alone would explain the errors. That proves nothing."""


def finish_interpolation(
    verifier: StripeVerifier,
    pad_keys: Mapping[int, bytes],
    pieces: Mapping[int, Buffer],
    results: Sequence[Sequence[Buffer]],
) -> Bytes | WrongResult:
    """Return the product's blocks, each packed as a piece is, if they pass their test.

    `pad_keys` and the direct `pieces` are by point, and have R points together. `results` has the payloads
    of each prime. A payload holds the next range of each block, with the terms of the interpolation that
    the padded parts contribute.
    """
    interpolation = _Interpolation(verifier, pad_keys, pieces)
    blocks = interpolation.allocate_blocks()
    for prime_index, payloads in enumerate(results):
        if not interpolation.remove_pads(prime_index, payloads, blocks[:, prime_index]):
            return WrongResult(prime_index, None)
    blocks = blocks.reshape(len(blocks), -1)
    for prime_index, errors in enumerate(verifier.compute_block_errors(blocks)):
        if errors.any():
            return WrongResult(prime_index, interpolation.find_wrong_point(prime_index, errors))
    return blocks


def is_result_forged(
    verifier: StripeVerifier,
    pad_keys: Mapping[int, bytes],
    pieces: Mapping[int, Buffer],
    prime_index: int,
    result: Sequence[Buffer],
    parts: Sequence[Buffer],
) -> bool:
    """Whether the interpolation of the padded `parts` differs from `result`, and only it passes the test.

    `parts` are in the order of `pad_keys`. If this is False for a result that failed, the caller is faulty.
    """
    interpolation = _Interpolation(verifier, pad_keys, pieces)
    expected = interpolation.interpolate_parts(prime_index, parts, result)
    is_equal = all(bytes(left) == bytes(right) for left, right in zip(expected, result, strict=True))
    return (
        not is_equal
        and interpolation.test_result(prime_index, expected)
        and not interpolation.test_result(prime_index, result)
    )


@functools.cache
def is_pad_kernel_correct() -> bool:
    """Whether the project's own AES gives the library's pads on this processor. It needs HAS_AES."""
    keys, count = [bytes(range(start, start + 32)) for start in range(3)], 2 * PAD_RANGE_LENGTH + 1
    matrix, pads = np.array([[1, -2, 3]], np.int16), np.stack([generate_pad(key, 1, count) for key in keys])
    expected, actual = np.zeros((2, 1, pads.shape[1]), np.uint8)
    RowCombiner(matrix, 1, range(len(keys))).combine_rows(pads, count, expected, pads[:1])
    RowCombiner(matrix, 1, [], keys, count).combine_rows(pads[:0], count, actual, pads[:1])
    return np.array_equal(actual, expected)


class _Interpolation:
    """Of one collected cell. The columns of its matrices weigh the direct pieces, and then the parts."""

    def __init__(
        self, verifier: StripeVerifier, pad_keys: Mapping[int, bytes], pieces: Mapping[int, Buffer]
    ) -> None:
        self._verifier, self._pad_keys, self._pieces = verifier, pad_keys, pieces
        code = verifier.a_sharing.code
        self._residue_count = verifier.a_sharing.block_width * verifier.b_sharing.block_width
        self._part_bytes = get_packed_size(self._residue_count)
        exponents = code.get_product_exponents()
        self._matrices = build_interpolation_matrix([*pieces, *pad_keys], exponents, code.prime_count)

    def allocate_blocks(self) -> Bytes:
        return np.empty((self._matrices.shape[1], len(self._matrices), self._part_bytes), np.uint8)

    def remove_pads(self, prime_index: int, payloads: Sequence[Buffer], out: Bytes) -> bool:
        """Write one prime's blocks to `out`. Return False if a payload has an invalid residue."""
        pieces, keys, part_bytes = self._pieces.values(), list(self._pad_keys.values()), self._part_bytes
        matrix = self._matrices[prime_index].copy()
        matrix[:, len(pieces) :] *= -1
        # Without the kernel, the pads are rows in memory, as the direct pieces are.
        kernel_keys = keys if HAS_AES and is_pad_kernel_correct() else []
        sources = np.empty((matrix.shape[1] - len(kernel_keys), part_bytes), np.uint8)
        for row, piece in zip(sources, pieces, strict=False):
            row[:] = np.frombuffer(piece, np.uint8, part_bytes, prime_index * part_bytes)
        for row, key in zip(sources[len(pieces) :], keys, strict=False):
            row[:] = generate_pad(key, prime_index, self._residue_count)
        combiner = RowCombiner(matrix, prime_index, range(len(sources)), kernel_keys, self._residue_count)
        return all(
            combiner.combine_rows(sources[:, columns], count, out[:, columns], frame)
            for frame, columns, count in self._split_frames(payloads)
        )

    def interpolate_parts(
        self, prime_index: int, parts: Sequence[Buffer], result: Sequence[Buffer]
    ) -> list[Buffer]:
        """Return the payloads of an honest collector, in the sizes of those of `result`.

        NumPy computes them. In the kernel of `remove_pads`, one fault could occur twice and cancel.
        """
        matrix, prime = self._matrices[prime_index, :, len(self._pieces) :].astype(float), PRIMES[prime_index]
        payloads: list[Buffer] = []
        for frame, columns, count in self._split_frames(result):
            # Only the last row has this prime. The others make the layout of a piece.
            residues, sources = np.empty((prime_index + 1, count), np.int16), np.empty((len(parts), count))
            for source, part in zip(sources, parts, strict=True):
                unpack_residues(np.tile(np.frombuffer(part, np.uint8)[columns], len(residues)), residues)
                source[:] = residues[-1]
            rows = np.empty_like(frame)
            for row, values in zip(rows, matrix @ sources, strict=True):
                residues[-1] = (values + prime // 2) % prime - prime // 2
                row[:] = pack_residues(residues)[-len(row) :]
            payloads.append(rows.reshape(-1).data)
        return payloads

    def test_result(self, prime_index: int, payloads: Sequence[Buffer]) -> bool:
        blocks = self.allocate_blocks()
        if not self.remove_pads(prime_index, payloads, blocks[:, 0]):
            return False
        blocks[:, 1:] = blocks[:, :1]
        return not self._verifier.compute_block_errors(blocks.reshape(len(blocks), -1))[prime_index].any()

    def find_wrong_point(self, prime_index: int, errors: NDArray[np.int64]) -> int | None:
        """One wrong part adds a multiple of its column of the matrix to the errors of each repetition.

        A collector sees the answer. All repetitions must agree, or other errors would match by chance, and
        so tell it about the secret vectors.
        """
        columns = self._matrices[prime_index, :, len(self._pieces) :].astype(np.int64)
        is_match = np.ones(len(self._pad_keys), bool)
        for syndrome in filter(np.any, errors):
            pivot = np.flatnonzero(syndrome)[0]
            minors = (np.outer(syndrome, columns[pivot]) - syndrome[pivot] * columns) % PRIMES[prime_index]
            is_match &= ~minors.any(axis=0)
        return list(self._pad_keys)[is_match.argmax()] if is_match.sum() == 1 else None

    def _split_frames(self, payloads: Sequence[Buffer]) -> list[tuple[Bytes, slice, int]]:
        """Return each payload with a row for each block, its bytes of a part, and its count of residues."""
        frames = [np.frombuffer(item, np.uint8).reshape(self._matrices.shape[1], -1) for item in payloads]
        ranges = split_residues(self._residue_count, 2 * frames[0].shape[1] // 3)
        return [(frame, *item) for frame, item in zip(frames, ranges, strict=True)]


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
