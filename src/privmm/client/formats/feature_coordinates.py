"""The coordinates that may identify an array's features. client/coordinate_matching.py chooses among them."""

import posixpath
import re
from collections.abc import Iterable, Mapping, Sequence
from typing import Any

from privmm.client.formats.columns import is_id_name, is_person_id_name
from privmm.client.formats.names import (
    CODE_NAME_PATTERN,
    Coordinate,
    format_label,
    has_ids,
    is_counter,
    may_be_positions,
)
from privmm.client.formats.options import ReadSettings

_STATISTIC_NAME_PATTERN = re.compile(r"(.*[\W_])?(rank(ing)?s?|units?|uom)([\W_].*)?", re.IGNORECASE)


def are_distinct(labels: list[Any]) -> bool:
    return len({label for label in labels if label is not None and label == label}) == len(labels)


def are_distinct_text(labels: list[Any]) -> bool:
    return all(isinstance(label, str | bytes) for label in labels) and len(set(labels)) == len(labels) > 0


def find_counter_start(labels: Iterable[object]) -> int | None:
    """Return 0 or 1 if `labels` count from it, as integers or as floats."""
    texts = [str(label).removesuffix(".0") for label in labels]
    return next((start for start in (0, 1) if is_counter(texts, [start])), None)


def is_label_name(path: str) -> bool:
    name = posixpath.basename(path).removesuffix("s")
    return is_id_name(name) or bool(CODE_NAME_PATTERN.fullmatch(name))


def may_hold_features(axis: int, names: Iterable[object], options: ReadSettings) -> bool:
    """`upload` does not know the side, so its rows count too, unless one of their `names` is a person's."""
    if axis == 0 and "is_weights" not in options:
        return not any(is_person_id_name(posixpath.basename(str(name))) for name in names)
    return axis == (0 if options.get("is_weights") else 1)


def create_coordinate(path: str, values: list[Any], is_dimension: bool = False) -> Coordinate | None:
    """Return None unless `values` are distinct text or integers, or distinct and declared as labels."""
    name = posixpath.basename(path)
    is_id = is_dimension or is_id_name(name)
    is_declared = is_id or is_label_name(name)
    types = (int, float) if is_declared else (int,) if len(values) > 1 else ()
    is_valid = are_distinct_text(values) or all(type(value) in types and value % 1 == 0 for value in values)
    if not (is_id or (is_valid and not _STATISTIC_NAME_PATTERN.fullmatch(name))) or not are_distinct(values):
        return None
    numbers = tuple(str(value).removesuffix(".0") for value in values)
    is_numbered = not are_distinct_text(values) and may_be_positions(numbers, len(values))
    return Coordinate(name, numbers if is_numbered else tuple(map(format_label, values)), is_declared)


def select_feature_labels(
    vectors: Mapping[str, list[Any]], dimension: str | None
) -> tuple[str | None, tuple[Coordinate, ...] | None]:
    """Return the key of the vector that names the features in options and messages, and all coordinates.

    `dimension` is the key of the dimension's own coordinate, if it has one.
    """
    if dimension and not all(type(value) in (int, float) for value in vectors[dimension]):
        return dimension, None
    coordinates = {
        path: coordinate
        for path, values in sorted(vectors.items())
        if (coordinate := create_coordinate(path, values, path == dimension))
    }
    if dimension and dimension not in coordinates:
        return dimension, None

    def get_priority(path: str) -> tuple[bool, ...]:
        name, labels, is_declared = coordinates[path]
        is_identifying = not may_be_positions(labels, len(labels))
        return is_identifying, is_id_name(name), are_distinct_text(vectors[path]), is_declared

    paths = [path for path in coordinates if not is_counter(coordinates[path].labels)]
    if not dimension:  # IDs that repeat are kept, so that the alignment refuses them.
        paths = paths or [path for path in vectors if is_id_name(posixpath.basename(path))][:1]
        paths = paths or [path for path in coordinates if is_counter(coordinates[path].labels, [1])]
    elif (start := find_counter_start(vectors[dimension])) is None:
        paths = []
    else:  # 1, 2, ... may also be codes, so only a declared coordinate replaces them.
        paths = [
            path for path in paths if coordinates[path].is_declared or (not start and get_priority(path)[0])
        ]
    path = max(paths, key=get_priority) if len(paths) > 1 else next(iter(paths), dimension)
    return path, tuple(coordinates.values())


def resolve_used_columns(
    options: ReadSettings, names: Sequence[str], coordinates: Sequence[Coordinate] | None
) -> ReadSettings:
    """Return `options` with the `names` of the columns that a model lists under any of `coordinates`."""
    if (used_columns := options.get("used_columns")) is None or not coordinates:
        return options
    is_identified = has_ids(coordinates, len(names))
    used_names = {
        labels[0]
        for labels in zip(names, *(item.labels for item in coordinates), strict=True)
        if (labels in used_columns if is_identified else any(label in used_columns for label in labels))
    }
    return {**options, "used_columns": used_names}
