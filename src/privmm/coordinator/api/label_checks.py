"""Refuses a pair of stored matrices whose labels do not allow a product in their stored order.

The Python client reorders weights by name before it submits them (client/pairing.py). This check holds every
other client to the same contract.
"""

import asyncio
from collections.abc import Callable, Iterable

from privmm.chunks.labels import Axis, decode_feature_axis, decode_weight_axis, is_matched_by_name
from privmm.chunks.transfer import ChunkTransfer
from privmm.errors import FailureKind, InvalidInputError
from privmm.metadata.records import MatrixRecord

_AxisDecoder = Callable[[bytes, tuple[int, int]], Axis]


def _is_aligned(features: Axis, weights: Axis, match_by_position: bool) -> bool:
    is_by_name, names, row_ids = is_matched_by_name(features, weights), features.labels, weights.labels
    if names is None or row_ids is None or (match_by_position and not is_by_name):
        return True
    return names == row_ids and len(set(names)) == len(names)


async def check_labels(
    transfer: ChunkTransfer, pairs: Iterable[tuple[MatrixRecord, MatrixRecord, bool]]
) -> None:
    """Each pair comes with its job's `match_by_position`."""
    # A request can have thousands of matrices. Each distinct axis is held once, and compared once.
    distinct_axes: dict[Axis, Axis] = {}
    axes: dict[tuple[str, object, tuple[int, int]], Axis] = {}
    accepted: set[tuple[int, int, bool]] = set()

    async def read_axis(matrix: MatrixRecord, decode: _AxisDecoder, shape: tuple[int, int]) -> Axis:
        if (key := (matrix.id, decode, shape)) not in axes:
            axis = Axis()
            if matrix.label_chunks:
                data = await transfer.read_bytes(matrix.label_chunks)
                axis = await asyncio.to_thread(decode, data, shape)
            axes[key] = distinct_axes.setdefault(axis, axis)
        return axes[key]

    for a, b, match_by_position in pairs:
        # pandas' default labels are not stored, and may number billions. Unless they meet stored labels,
        # the first one gives the verdict of all.
        label_count = b.shape[0] if a.column_labels or b.row_labels else min(b.shape[0], 1)
        weights = await read_axis(b, decode_weight_axis, (label_count, b.shape[1]))
        digest = a.column_labels
        if digest and digest == b.row_labels and not (digest.has_duplicates or weights.undeclared):
            continue  # A complete match. The features' chunks, with all their row IDs, are not read.
        features = await read_axis(a, decode_feature_axis, (a.shape[0], label_count))
        if (key := (id(features), id(weights), match_by_position)) in accepted:
            continue
        if not await asyncio.to_thread(_is_aligned, features, weights, match_by_position):
            raise InvalidInputError(
                f"the column names of {a.name!r} and the row IDs of {b.name!r} differ or repeat: "
                "submit with the Python client, which aligns them by name, "
                "or set match_by_position if they share no label and have the same order",
                kind=FailureKind.DIFFERENT_NAMES,
            )
        accepted.add(key)
