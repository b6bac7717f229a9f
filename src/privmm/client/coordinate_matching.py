"""The choice among the coordinates of two arrays, which precedes the rule of matching.py."""

from collections.abc import Sequence
from itertools import product

import msgspec

from privmm.client.formats.feature_coordinates import is_label_name
from privmm.client.formats.names import Coordinate, has_ids, is_counter, may_be_positions
from privmm.client.labels import Labels
from privmm.client.matching import get_feature_names, order_by_name
from privmm.errors import InvalidInputError

_Pair = tuple[Coordinate, Coordinate]
"""A coordinate of the features, and one of the weights."""


def resolve_row_ids(features: Labels, weights: Labels, column_count: int) -> Labels:
    """Return `weights` with the features' names as row IDs, if the coordinates of both imply one order.

    Raise InvalidInputError if they imply two.
    """
    names = get_feature_names(features, column_count)
    if (
        not names
        or weights.row_ids == []
        or (features.column_coordinates, weights.row_coordinates) == (None, None)
    ):
        return weights
    columns = _get_coordinates(features.column_coordinates, names)
    rows = _get_coordinates(weights.row_coordinates, weights.row_ids)
    column_ids, row_ids = (
        [item for item in side if not may_be_positions(item.labels, column_count)] for side in (columns, rows)
    )
    is_identified = bool(column_ids and row_ids)
    pairs = _pair_ids(column_ids, row_ids) if is_identified else _pair_numbers(columns, rows)
    if is_identified and not pairs:
        if has_ids(columns, column_count) and has_ids(rows, column_count):
            return _resolve_differing_ids(weights, columns, rows, column_count)
        is_identified, pairs = False, _pair_numbers(columns, rows)
        pairs = [] if all(_are_counters(*pair) for pair in pairs) else pairs
    if not pairs:
        return _resolve_unpaired(weights, names, columns, row_ids)
    pairs_by_order = {_get_order(*pair): pair for pair in pairs}
    if len(pairs_by_order) > 1:
        raise _create_conflict_error(*list(pairs_by_order.values())[:2])
    order = next(iter(pairs_by_order))
    is_reordered = len(order) == column_count and order != tuple(range(column_count))
    if is_reordered and all(_may_fit_by_chance(*pair) for pair in pairs):
        raise _create_ambiguity_error(*pairs[0])
    # Row numbers of a table, or of a model that lists only some features, are no labels of its rows.
    is_partial_counter = len(order) < column_count and all(is_counter(row.labels) for _, row in pairs)
    is_unnamed_table = weights.row_coordinates is None and not weights.row_id_name
    if not is_identified and (
        is_partial_counter or weights.has_id_like_column or (column_ids and is_unnamed_table)
    ):
        return weights
    resolved_ids = [names[index] for index in order]
    return (
        weights if resolved_ids == weights.row_ids else msgspec.structs.replace(weights, row_ids=resolved_ids)
    )


def _get_coordinates(
    coordinates: Sequence[Coordinate] | None, labels: Sequence[str] | None
) -> Sequence[Coordinate]:
    if coordinates is None:
        return [Coordinate("", tuple(labels))] if labels else []
    return coordinates


def _pair_ids(columns: Sequence[Coordinate], rows: Sequence[Coordinate]) -> list[_Pair]:
    """Return the pairs in which each label of the weights is one of the features."""
    is_declared = all(any(item.is_declared for item in side) for side in (columns, rows))
    pairs = []
    for column, row in product(columns, rows):
        labels = set(column.labels)
        if not labels.issuperset(row.labels):
            if column.is_declared and row.is_declared and not labels.isdisjoint(row.labels):
                order_by_name(column.labels, row.labels)  # Its error names the labels that differ.
        elif column.is_declared or row.is_declared or not is_declared:
            pairs.append((column, row))
    return pairs


def _pair_numbers(columns: Sequence[Coordinate], rows: Sequence[Coordinate]) -> list[_Pair]:
    """Small numbers fit by chance, so a pair of one name excludes the undeclared pairs of two."""
    pairs = [
        (column, row)
        for column, row in product(columns, rows)
        if _are_counters(column, row) or set(row.labels) <= set(column.labels)
    ]
    if all(column.name != row.name for column, row in pairs):
        return pairs
    return [
        (column, row)
        for column, row in pairs
        if column.name == row.name or (column.is_declared and row.is_declared)
    ]


def _may_fit_by_chance(column: Coordinate, row: Coordinate) -> bool:
    """Any ordering of the features, such as by importance, has the labels of a counter and of any other."""
    if _may_be_argsort(column) or _may_be_argsort(row):
        return True
    has_counter = is_counter(column.labels) or is_counter(row.labels)
    return has_counter and column.name != row.name and not (column.is_declared and row.is_declared)


def _may_be_argsort(item: Coordinate) -> bool:
    """Return whether `item` holds unsorted positions that its file does not attach to the axis.

    A coordinate with a label's name is undeclared only if it is unattached and may hold positions.
    """
    return not item.is_declared and is_label_name(item.name) and not is_counter(item.labels)


def _are_counters(column: Coordinate, row: Coordinate) -> bool:
    return len(column.labels) == len(row.labels) and is_counter(column.labels) and is_counter(row.labels)


def _get_order(column: Coordinate, row: Coordinate) -> tuple[int, ...]:
    """Return the index of each weight row's feature."""
    labels = row.labels if _are_counters(column, row) else column.labels
    indexes = {label: index for index, label in enumerate(labels)}
    return tuple(indexes[label] for label in row.labels)


def _resolve_differing_ids(
    weights: Labels, columns: Sequence[Coordinate], rows: Sequence[Coordinate], column_count: int
) -> Labels:
    """Refuse IDs that overlap in part. Disjoint ones replace row numbers, so they need match_by_position."""
    column_ids, row_ids = (
        [item.labels for item in side if has_ids([item], column_count)] for side in (columns, rows)
    )
    for column_labels, row_labels in product(column_ids, row_ids):
        if not set(column_labels).isdisjoint(row_labels):
            order_by_name(column_labels, row_labels)
    if not may_be_positions(weights.row_ids or (), column_count):
        return weights
    return msgspec.structs.replace(weights, row_ids=list(row_ids[0]))


def _resolve_unpaired(
    weights: Labels, names: Sequence[str], columns: Sequence[Coordinate], row_ids: Sequence[Coordinate]
) -> Labels:
    """xarray numbers a dimension that has no coordinate. Those numbers must not meet an array's labels."""
    if (rows := weights.row_coordinates) is None:
        return weights
    if not columns and len(weights.row_ids or names) == len(names):
        _check_unpermuted(rows)
        return msgspec.structs.replace(weights, row_ids=None)
    own_ids = tuple(weights.row_ids or ())
    if not columns or not is_counter(own_ids, [0]) or any(row.labels == own_ids for row in rows):
        return weights
    _check_unpermuted(columns)
    labels = next((list(row.labels) for row in row_ids if own_ids or row.is_declared), None)
    return msgspec.structs.replace(weights, row_ids=labels)


def _check_unpermuted(coordinates: Sequence[Coordinate]) -> None:
    for name, labels, is_declared in coordinates:
        if is_declared and not is_counter(labels) and set(labels) == set(map(str, range(len(labels)))):
            raise InvalidInputError(
                f"The coordinate {name!r} holds positions in another order, and the other side has no such "
                "coordinate. Give it one, or pass it as a NumPy array if both have the same order."
            )


def _create_conflict_error(*pairs: _Pair) -> InvalidInputError:
    first, second = (
        f"{column.name or 'column_names'!r} with {row.name or 'row_ids'!r}" for column, row in pairs
    )
    return InvalidInputError(
        f"The coordinates of the features and the weights imply two orders: {first}, or {second}. "
        "Set column_names for the features and row_ids for the weights to the coordinate to match, "
        "or pass the weights as a NumPy array if both have the same order."
    )


def _create_ambiguity_error(column: Coordinate, row: Coordinate) -> InvalidInputError:
    return InvalidInputError(
        f"The features' {column.name or 'column_names'!r} and the weights' {row.name or 'row_ids'!r} hold "
        "the same numbers in two orders. They may be labels, or indexes such as the result of an argsort. "
        "If they are labels, set column_names for the features and row_ids for the weights to the vector "
        "to match. If both matrices have the same order, pass them as NumPy arrays."
    )
