"""Refuses a pair with labels on one side only, if a match by position may misalign it.

The Python client aligns or refuses such pairs itself (client/matching.py). A record has digests only of the
labels that a reader recognized, so the other side is looked up in its label chunks.
"""

import asyncio
import math
import re
from collections.abc import Iterable
from typing import NamedTuple

import msgspec

from privmm.chunks.transfer import ChunkTransfer
from privmm.errors import InvalidInputError
from privmm.metadata.records import MatrixRecord

_NUMBER_PATTERN = re.compile(r"[-+]?[0-9.,]+")
_DEFAULT_NAME_PATTERN = re.compile(r"0|[1-9][0-9]{0,9}")
_POSITION_PATTERN = re.compile(r"[xXV]?([0-9]{1,10})")


class _Labels(msgspec.Struct, frozen=True):
    row_ids: msgspec.Raw = msgspec.Raw(msgspec.msgpack.encode(None))
    """There may be millions, and most checks need none."""
    column_names: list[str] | None = None
    may_hide_ids: bool = False
    has_id_like_column: bool = False
    has_default_column_names: bool = False
    default_column_names: list[str] | None = None
    is_headerless: bool = False
    may_hide_header: bool = False


def _is_counter(labels: list[str], starts: tuple[int, ...]) -> bool:
    return any(all(label == str(index) for index, label in enumerate(labels, start)) for start in starts)


def _are_unsorted_positions(labels: list[str]) -> bool:
    positions = [int(match[1]) for match in map(_POSITION_PATTERN.fullmatch, labels) if match]
    is_complete = len(positions) == len(labels) and _is_counter(
        [str(item) for item in sorted(positions)], (0, 1)
    )
    return is_complete and positions != sorted(positions)


class _Summary(NamedTuple):
    """What the check needs of a matrix's labels. A request can have thousands of matrices."""

    may_hide_ids: bool
    has_id_like_column: bool
    has_default_column_names: bool
    column_name_count: int | None
    column_counter_start: int | None
    """0 or 1, if the column names count up from that."""
    row_counter_start: int | None
    min_position: float
    """The smallest row ID that is a position, or infinity."""
    max_default_name: int
    names_hash: int
    """Of the weights' row IDs, or of the features' default_column_names."""
    has_numeric_ids: bool
    has_unsorted_ids: bool
    is_headerless: bool
    may_hide_header: bool


def _summarize_labels(labels: _Labels, column_count: int, needs_row_ids: bool) -> _Summary:
    """Its loops are in Python, so that its thread shares the GIL with the event loop."""

    def find_counter_start(names: list[str] | None) -> int | None:
        return next((start for start in (0, 1) if names and _is_counter(names, (start,))), None)

    row_ids = (needs_row_ids and msgspec.msgpack.decode(labels.row_ids, type=list[str] | None)) or []
    default_names = labels.default_column_names or []
    row_counter_start = find_counter_start(row_ids)
    has_numeric_ids = (
        bool(row_ids) and all(_NUMBER_PATTERN.fullmatch(item) for item in row_ids) and row_counter_start != 0
    )
    return _Summary(
        labels.may_hide_ids,
        labels.has_id_like_column,
        labels.has_default_column_names,
        None if labels.column_names is None else len(labels.column_names),
        find_counter_start(labels.column_names),
        row_counter_start,
        min((int(item) for item in row_ids if _DEFAULT_NAME_PATTERN.fullmatch(item)), default=math.inf),
        max(map(int, filter(_DEFAULT_NAME_PATTERN.fullmatch, default_names)), default=column_count - 1),
        hash(tuple(row_ids if needs_row_ids else default_names)),
        has_numeric_ids,
        _are_unsorted_positions(row_ids),
        labels.column_names is None and (labels.may_hide_ids or labels.is_headerless),
        labels.may_hide_ids or labels.may_hide_header,
    )


def _may_misalign(features: _Summary, weights: _Summary, match_by_position: bool) -> bool:
    if weights.has_id_like_column and not match_by_position:
        return True
    if features.column_name_count is not None:
        is_numbered = (features.column_counter_start == 0 or not features.column_name_count) and (
            (weights.column_name_count or 0) < 2 or weights.column_counter_start is not None
        )
        return weights.may_hide_ids and not is_numbered and not match_by_position
    if features.has_default_column_names:
        if weights.row_counter_start == 1 and features.names_hash not in (hash(()), weights.names_hash):
            return not match_by_position
        is_same_order = weights.row_counter_start is not None or weights.names_hash == features.names_hash
        return not is_same_order and weights.min_position <= features.max_default_name
    may_have_header = features.may_hide_header and weights.has_numeric_ids
    has_other_order = features.is_headerless and weights.has_unsorted_ids
    return (may_have_header or has_other_order) and not match_by_position


async def check_one_sided_labels(
    transfer: ChunkTransfer, pairs: Iterable[tuple[MatrixRecord, MatrixRecord, bool]]
) -> None:
    """Each pair comes with its job's `match_by_position`."""

    summaries: dict[tuple[str, bool], _Summary] = {}

    async def read_summary(matrix: MatrixRecord, needs_row_ids: bool) -> _Summary:
        if (key := (matrix.id, needs_row_ids)) not in summaries:
            labels = _Labels()
            if matrix.label_chunks:
                labels = msgspec.msgpack.decode(await transfer.read_bytes(matrix.label_chunks), type=_Labels)
            summaries[key] = await asyncio.to_thread(
                _summarize_labels, labels, matrix.shape[1], needs_row_ids
            )
        return summaries[key]

    for a, b, match_by_position in pairs:
        unlabelled = a if a.column_labels is None else b
        is_one_sided = (a.column_labels is None) != (b.row_labels is None) and unlabelled.label_chunks
        if not is_one_sided:
            is_named = a.column_labels and b.row_labels and not b.row_labels.is_counter
            if match_by_position or is_named or not b.column_labels:
                continue
            if not (await read_summary(b, False)).has_id_like_column:
                continue
        if match_by_position and unlabelled is b:
            continue
        features = await read_summary(a, False)
        needs_row_ids = features.column_name_count is None and (
            features.has_default_column_names or features.is_headerless
        )
        if _may_misalign(features, await read_summary(b, needs_row_ids), match_by_position):
            raise InvalidInputError(
                f"the columns of {a.name!r} and the rows of {b.name!r} have labels that a match by position "
                "would ignore: submit with the Python client, which aligns them by name or names the cause"
            )
