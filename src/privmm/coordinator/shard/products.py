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
from privmm.coding.decoding import decode_stripe
from privmm.coding.parameters import Partition
from privmm.coding.verification import StripeVerifier
from privmm.coordinator.shard.failures import ProductRangeError
from privmm.errors import InvalidInputError
from privmm.field.primes import Buffer
from privmm.metadata.records import Chunk
from privmm.protocol.specs import Run

Frames = list[tuple[Chunk, Frame]]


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
        self.frames: Frames = []
        """Empty until the last part is added."""

    def add_part(self, verifier: StripeVerifier, points: list[int] | None, pieces: list[Buffer]) -> bool:
        """Decode a cell, and return whether its product passed the end-to-end check."""
        a, b = verifier.a_sharing, verifier.b_sharing
        rows, columns = (
            (b.width_range, a.width_range) if a.partition.transposed else (a.width_range, b.width_range)
        )
        chunks = self._split_region(rows, columns)
        is_stored_as_decoded = a.partition.part_count == 1 and not a.partition.transposed
        if is_stored_as_decoded and chunks[0].columns == columns:
            frames = [(chunk, allocate_heap_frame(get_frame_size(chunk))) for chunk in chunks]
            outs = [frame[HEADER.size :].reshape(*get_shape(chunk), -1) for chunk, frame in frames]
        else:
            frames, product = [], np.empty((a.width, b.width), np.int64)
            outs = [product[:, :, None].view(np.uint8)]
        decode_stripe(a, b, points, pieces, outs)
        if not verifier.check_product(outs):
            return False
        try:
            self.frames = (
                self._finish_frames(frames) if frames else self._add_product(a.partition, product, chunks)
            )
        except (InvalidInputError, OverflowError):
            raise build_range_error(self._run) from None
        return True

    def _add_product(self, partition: Partition, product: NDArray[np.int64], chunks: list[Chunk]) -> Frames:
        self._total = product if self._total is None else _add_exactly(self._total, product)
        self._part_count += 1
        if self._part_count < partition.part_count:
            return []
        values, self._total = self._total.T if partition.transposed else self._total, None
        regions = (values[_slice_region(chunk, chunks[0].rows[0], chunks[0].columns[0])] for chunk in chunks)
        return [
            (chunk, encode_frame(region, self._run.magnitude_bits, chunk.id))
            for chunk, region in zip(chunks, regions, strict=True)
        ]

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

    def _finish_frames(self, frames: Frames) -> Frames:
        for chunk, frame in frames:
            write_header(frame, chunk.id)
            if self._run.is_bound_declared:
                values = decode_frame(frame, get_shape(chunk), chunk.item_size)
                check_value_range(int(values.min()), int(values.max()), self._run.magnitude_bits)
        return frames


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
