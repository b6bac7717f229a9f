"""Refuses a pair with labels on one side only, if a match by position may misalign it.

The Python client aligns or refuses such pairs itself (client/matching.py). A record has digests only of the
labels that a reader recognized, so the other side is looked up in its label chunks.
"""

import re
from collections.abc import Iterable

import msgspec

from privmm.chunks.transfer import ChunkTransfer
from privmm.errors import InvalidInputError
from privmm.metadata.records import MatrixRecord

_NUMBER_PATTERN = re.compile(r"[-+]?[0-9.,]+")
_POSITION_PATTERN = re.compile(r"[xXV]?([0-9]{1,10})")


class _Labels(msgspec.Struct, frozen=True):
    row_ids: list[str] | None = None
    column_names: list[str] | None = None
    may_hide_ids: bool = False
    has_id_like_column: bool = False
    has_default_column_names: bool = False


def _is_counter(labels: list[str], starts: tuple[int, ...]) -> bool:
    return any(labels == list(map(str, range(start, start + len(labels)))) for start in starts)


def _are_unsorted_positions(labels: list[str]) -> bool:
    positions = [int(match[1]) for match in map(_POSITION_PATTERN.fullmatch, labels) if match]
    is_complete = len(positions) == len(labels) and _is_counter(list(map(str, sorted(positions))), (0, 1))
    return is_complete and positions != sorted(positions)


def _may_misalign(features: _Labels, weights: _Labels, match_by_position: bool) -> bool:
    is_named = features.has_default_column_names and _is_counter(weights.row_ids or [""], (0,))
    if weights.has_id_like_column and not (match_by_position or is_named):
        return True
    if features.column_names is not None:
        header = weights.column_names or []
        is_numbered = _is_counter(features.column_names, (0,)) and (
            len(header) < 2 or _is_counter(header, (0, 1))
        )
        return weights.may_hide_ids and not is_numbered and not match_by_position
    row_ids = weights.row_ids or []
    if features.has_default_column_names:
        return not (_is_counter(row_ids, (0, 1)) or set(row_ids).isdisjoint(map(str, range(len(row_ids)))))
    has_numeric_ids = (
        bool(row_ids) and all(map(_NUMBER_PATTERN.fullmatch, row_ids)) and not _is_counter(row_ids, (0,))
    )
    return (
        features.may_hide_ids
        and (has_numeric_ids or _are_unsorted_positions(row_ids))
        and not match_by_position
    )


async def check_one_sided_labels(
    transfer: ChunkTransfer, pairs: Iterable[tuple[MatrixRecord, MatrixRecord, bool]]
) -> None:
    """Each pair comes with its job's `match_by_position`."""

    async def read_labels(matrix: MatrixRecord) -> _Labels:
        if not matrix.label_chunks:
            return _Labels()
        return msgspec.msgpack.decode(await transfer.read_bytes(matrix.label_chunks), type=_Labels)

    features_by_id: dict[str, _Labels] = {}
    weights_by_id: dict[str, _Labels] = {}
    for a, b, match_by_position in sorted(pairs, key=lambda pair: pair[0].id):
        unlabelled = a if a.column_labels is None else b
        is_one_sided = (a.column_labels is None) != (b.row_labels is None) and unlabelled.label_chunks
        if not is_one_sided:
            if match_by_position or a.column_labels or not b.column_labels:
                continue
            if b.id not in weights_by_id:
                weights_by_id = {b.id: await read_labels(b)}
            if not weights_by_id[b.id].has_id_like_column:
                continue
        if match_by_position and unlabelled is b:
            continue
        if a.id not in features_by_id:  # One cohort's row IDs are in memory at a time.
            features_by_id = {a.id: await read_labels(a)}
        if b.id not in weights_by_id:
            weights_by_id = {b.id: await read_labels(b)}
        if _may_misalign(features_by_id[a.id], weights_by_id[b.id], match_by_position):
            raise InvalidInputError(
                f"the columns of {a.name!r} and the rows of {b.name!r} have labels that a match by position "
                "would ignore: submit with the Python client, which aligns them by name or names the cause"
            )
