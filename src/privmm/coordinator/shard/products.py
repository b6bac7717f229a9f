"""From the pieces of a block's cells to the checked frames of its chunks."""

import itertools

import numpy as np
from numpy.typing import NDArray

from privmm.chunks.format import (
    HEADER,
    Frame,
    allocate_heap_frame,
    check_value_range,
    create_chunk_id,
    decode_frame,
    encode_frame,
    get_chunk_shape,
    get_frame_size,
    get_item_size,
    get_shape,
    write_header,
)
from privmm.coding.decoding import decode_checked_stripe, decode_packed_stripe
from privmm.coding.verification import StripeVerifier
from privmm.coordinator.shard.failures import ProductRangeError
from privmm.errors import InvalidInputError
from privmm.field.primes import Buffer
from privmm.metadata.records import Chunk
from privmm.protocol.specs import Run


def build_range_error(run: Run) -> ProductRangeError:
    if run.is_bound_declared:
        return ProductRangeError(
            f"the product does not fit result_bits={run.magnitude_bits}: declare more bits, or none"
        )
    return ProductRangeError(f"the product overflows {run.magnitude_bits} bits: scale the inputs down")


class BlockProduct:
    """The sum of a block's inner parts. One thread uses it at a time."""

    def __init__(self, run: Run) -> None:
        self._run = run
        self._total: NDArray[np.int64] | None = None
        self._part_count = 0
        self.frames: list[tuple[Chunk, Frame]] = []
        """Empty until the last part is added."""

    def add_part(self, verifier: StripeVerifier, points: list[int] | None, pieces: list[Buffer]) -> bool:
        """Decode a cell, and return whether its product passed the end-to-end check."""
        a, b = verifier.a_sharing, verifier.b_sharing
        rows, columns = (
            (b.width_range, a.width_range) if a.partition.transposed else (a.width_range, b.width_range)
        )
        chunks = self._split_region(rows, columns)
        try:
            if a.partition.part_count == 1 and not a.partition.transposed and chunks[0].columns == columns:
                return self._decode_frames(verifier, points, pieces, chunks)
            product = np.empty((a.width, b.width), np.int64)
            decode_packed_stripe(a, b, points, pieces, product)
            if not verifier.check_product(product):
                return False
            self._total = product if self._total is None else _add_exactly(self._total, product)
            self._part_count += 1
            if self._part_count == a.partition.part_count:
                values, self._total = self._total.T if a.partition.transposed else self._total, None
                self.frames = [
                    (
                        chunk,
                        encode_frame(
                            values[_slice_region(chunk, rows[0], columns[0])],
                            self._run.magnitude_bits,
                            chunk.id,
                        ),
                    )
                    for chunk in chunks
                ]
        except (InvalidInputError, OverflowError):
            raise build_range_error(self._run) from None
        return True

    def _split_region(self, rows: tuple[int, int], columns: tuple[int, int]) -> list[Chunk]:
        item_size = get_item_size(self._run.magnitude_bits)
        height, width = get_chunk_shape(columns[1] - columns[0], item_size, rows[1] - rows[0])
        return [
            Chunk(
                create_chunk_id(self._run.run_id, self._run.plan_id),
                (row, min(row + height, rows[1])),
                (column, min(column + width, columns[1])),
                item_size,
                (),
            )
            for row, column in itertools.product(range(*rows, height), range(*columns, width))
        ]

    def _decode_frames(
        self, verifier: StripeVerifier, points: list[int] | None, pieces: list[Buffer], chunks: list[Chunk]
    ) -> bool:
        frames = [(chunk, allocate_heap_frame(get_frame_size(chunk))) for chunk in chunks]
        payloads = [frame[HEADER.size :] for _, frame in frames]
        if not decode_checked_stripe(verifier, points, pieces, chunks[0].item_size, payloads):
            return False
        for chunk, frame in frames:
            write_header(frame, chunk.id)
            if self._run.is_bound_declared:
                values = decode_frame(frame, get_shape(chunk), chunk.item_size)
                check_value_range(int(values.min()), int(values.max()), self._run.magnitude_bits)
        self.frames = frames
        return True


def _slice_region(chunk: Chunk, row: int, column: int) -> tuple[slice, slice]:
    return slice(chunk.rows[0] - row, chunk.rows[1] - row), slice(
        chunk.columns[0] - column, chunk.columns[1] - column
    )


def _add_exactly(first: NDArray[np.int64], second: NDArray[np.int64]) -> NDArray[np.int64]:
    """Each part has passed its own check, so only this test can find a sum that wraps."""
    total = first + second
    if ((first ^ total) & (second ^ total)).min() < 0:
        raise OverflowError
    return total
