"""The vectors of a container that label the axes of one of its matrices."""

import posixpath
import re
from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from pathlib import PurePosixPath
from typing import Any

from privmm.client.formats.columns import is_id_name, is_person_id_name
from privmm.client.formats.datasets import read_vector
from privmm.client.formats.names import (
    CODE_NAME_PATTERN,
    check_label_count,
    check_text_ids,
    format_column_names,
    format_label,
    format_names,
    format_row_ids,
    is_counter,
)
from privmm.client.formats.options import ReadSettings
from privmm.client.formats.source import MatrixReader
from privmm.errors import InvalidInputError

_RANK_NAME_PATTERN = re.compile(r"(.*[\W_])?rank(ing)?s?([\W_].*)?", re.IGNORECASE)
_UNIT_NAME_PATTERN = re.compile(r"(.*[\W_])?(units?|uom)([\W_].*)?", re.IGNORECASE)
_SITE_NAME_PATTERN = re.compile(r"(site|hospital|clinic|cent(er|re)).?name")


def get_shape(member: Any) -> tuple[int, ...]:
    return tuple(getattr(member, "shape", None) or ())


def _are_distinct(labels: list[Any]) -> bool:
    return len({label for label in labels if label is not None and label == label}) == len(labels)


def _are_positions(labels: list[Any]) -> bool:
    return labels == list(range(len(labels)))


def find_counter_start(labels: Iterable[object]) -> int | None:
    """Return 0 or 1 if `labels` count from it, as integers or as floats."""
    texts = [str(label).removesuffix(".0") for label in labels]
    return next((start for start in (0, 1) if is_counter(texts, [start])), None)


def _are_codes(path: str, labels: list[Any]) -> bool:
    """Return whether `labels` are distinct integers other than ranks and the positions 0, 1, ...

    Floats may be statistics of the features, so they need a name of codes.
    """
    if _RANK_NAME_PATTERN.fullmatch(name := posixpath.basename(path)):
        return False
    types = (int, float) if CODE_NAME_PATTERN.fullmatch(name) else (int,)
    is_whole = all(type(label) in types and label % 1 == 0 for label in labels)
    return is_whole and len(labels) > 1 and _are_distinct(labels) and not _are_positions(labels)


def _are_distinct_text(labels: list[Any]) -> bool:
    return all(isinstance(label, str | bytes) for label in labels) and len(set(labels)) == len(labels) > 0


def find_coordinate(
    description: str, coordinates: Mapping[str, list[Any]], option_name: str, holds_features: bool
) -> str | None:
    """Return the one coordinate of distinct text or of IDs, or else, with `holds_features`, of codes."""
    paths = _find_label_coordinates(coordinates, holds_features)
    if not holds_features and not any(_are_distinct_text(coordinates[path]) for path in paths):
        paths = [path for path in paths if is_person_id_name(posixpath.basename(path))] or paths
    if len(paths) > 1:
        raise InvalidInputError(
            f"{description} has several coordinates that may hold its {option_name}: {format_names(paths)}. "
            f"Set {option_name} to the name of one, or to False."
        )
    return paths[0] if paths else None


def find_position_override(
    description: str, coordinates: Mapping[str, list[Any]], option_name: str, counter_start: int
) -> str | None:
    """Return the coordinate that replaces a dimension coordinate that counts the features.

    Labels that overlap the counter are refused, because they could meet the other side's counter. Any other
    choice agrees with the other side, leaves the match by position, or is refused at alignment.
    """
    paths = _find_label_coordinates(
        {
            path: labels
            for path, labels in sorted(coordinates.items())
            if _are_distinct(labels) and not _UNIT_NAME_PATTERN.fullmatch(posixpath.basename(path))
            if _has_label_name(path)
            or not any(set(labels) == set(range(start, start + len(labels))) for start in (0, 1))
            if find_counter_start(labels) != counter_start
        },
        holds_features=True,
    )
    if counter_start:  # 1, 2, ... may also be codes, so only the name of a label overrides them.
        paths = list(filter(_has_label_name, paths))
    if not paths:
        return None
    path = max(paths, key=lambda path: is_id_name(posixpath.basename(path)))
    if not set(coordinates[path]).isdisjoint(range(counter_start, counter_start + len(coordinates[path]))):
        raise InvalidInputError(
            f"{description} numbers its features differently in {path!r} and in their dimension coordinate. "
            f"Set {option_name} to the name of the one that the other side uses."
        )
    return path


def _has_label_name(path: str) -> bool:
    return is_id_name(name := posixpath.basename(path)) or bool(CODE_NAME_PATTERN.fullmatch(name))


def _find_label_coordinates(coordinates: Mapping[str, list[Any]], holds_features: bool) -> list[str]:
    paths = [
        path
        for path, labels in coordinates.items()
        if _are_distinct_text(labels)
        or (
            is_id_name(name := posixpath.basename(path))
            and (is_person_id_name(name) or holds_features or _are_distinct(labels))
        )
    ]
    if not paths and holds_features:
        return [path for path, labels in coordinates.items() if _are_codes(path, labels)]
    return paths


def select_scale(scales: Mapping[str, Any], holds_patients: bool) -> Any:
    """Return the one of an HDF5 axis's dimension `scales` that identifies its entries, or else the first."""

    def get_priority(path: str) -> tuple[bool, ...]:
        name, labels = posixpath.basename(path).removesuffix("s"), scales[path][:].ravel().tolist()
        # The name `row` or `index` does not make positions the patients' IDs.
        has_id_name = is_id_name(name) and (name.lower().endswith("id") or not _are_positions(labels))
        return (
            is_person_id_name(name),
            (holds_patients and has_id_name and _are_distinct(labels))
            or _are_distinct_text(labels)
            or _are_codes(path, labels),
        )

    return scales[max(scales, key=get_priority)] if len(scales) > 1 else next(iter(scales.values()), None)


def format_axis_labels(
    description: str, option_name: str, labels: Iterable[object], options: ReadSettings
) -> list[str]:
    if option_name == "column_names":
        return format_column_names(description, labels)
    row_ids = format_row_ids(description, labels)
    check_text_ids(row_ids, None, options, lambda row: f"{description}, row {row}")
    return row_ids


def add_labels(
    reader: MatrixReader,
    path: str,
    members: Mapping[str, Any],
    coordinates: Sequence[Any],
    options: ReadSettings,
) -> None:
    """Label each axis of the matrix at `path` with the vector that an option names, its coordinate, or text.

    `members` are the container's arrays and attributes, by their paths.
    """
    vectors = {name: member for name, member in members.items() if len(get_shape(member)) == 1}
    reader.vector_names = set(vectors)
    choices = {"row_ids": options.get("row_ids"), "column_names": options.get("column_names")}
    selected = [
        coordinate if choice is None else vectors.get(choice) if isinstance(choice, str) else None
        for choice, coordinate in zip(choices.values(), coordinates, strict=True)
    ]
    free_vectors = {
        name: vector
        for name, vector in vectors.items()
        if not any(_is_same_vector(vector, used) for used in selected)
    }
    shapes = {name: shape for name, member in members.items() if len(shape := get_shape(member)) == 2}
    shapes[path] = (reader.row_count or 0, reader.column_count)
    for axis, option_name in enumerate(choices):
        vector = selected[axis]
        if vector is None and choices[option_name] is None:
            names, is_ambiguous = _find_candidates(
                path, axis, free_vectors, shapes, axis == 0 and not options.get("is_weights")
            )
            if is_ambiguous:
                raise InvalidInputError(
                    f"{reader.description} holds text that may label axis {axis}: {format_names(names)}. "
                    f"Set {option_name} to the name of its labels, or to False."
                )
            vector = vectors[names[0]] if names else None
        if vector is not None:
            values = read_vector(vector, reader.description, options)
            labels = format_axis_labels(reader.description, option_name, values, options)
            check_label_count(reader.description, option_name, labels, shapes[path][axis])
            setattr(reader, option_name, labels)


def add_auxiliary_labels(
    reader: MatrixReader, coordinates_by_axis: Sequence[Mapping[str, Any]], options: ReadSettings
) -> None:
    """Label patients and features that have no labels yet. For features, a counter is none."""
    option_names = ("row_ids",) if options.get("is_weights") else ("row_ids", "column_names")
    for axis, option_name in enumerate(option_names):
        labels, holds_features = getattr(reader, option_name), option_name == option_names[-1]
        counter_start = find_counter_start(labels) if labels and holds_features else None
        if (labels is not None and counter_start is None) or options.get(option_name) is not None:
            continue
        coordinates = {
            path: read_vector(vector, reader.description, options)
            for path, vector in coordinates_by_axis[axis].items()
            if is_id_name(name := posixpath.basename(path))
            or (holds_features and (vector.dtype.kind != "f" or CODE_NAME_PATTERN.fullmatch(name)))
        }
        if counter_start is None:
            path = find_coordinate(reader.description, coordinates, option_name, holds_features)
        else:
            path = find_position_override(reader.description, coordinates, option_name, counter_start)
        if not path:
            continue
        if path in coordinates_by_axis[1 - axis]:
            raise InvalidInputError(
                f"{reader.description} is square, so {path!r} may label either axis. "
                f"Set {option_name} to the name of its labels, or to False."
            )
        setattr(
            reader,
            option_name,
            format_axis_labels(reader.description, option_name, coordinates[path], options),
        )


def check_inherited_labels(
    reader: MatrixReader, axis: int, own_vectors: Mapping[str, Any], options: ReadSettings
) -> None:
    """Refuse labels of an ancestor group if `own_vectors` hold others. Only a DataTree inherits them."""
    option_name, feature_axis = ("row_ids", "column_names")[axis], 0 if options.get("is_weights") else 1
    if options.get(option_name) is not None:
        return
    vectors = {path: read_vector(vector, reader.description, options) for path, vector in own_vectors.items()}
    paths = _find_label_coordinates(vectors, axis == feature_axis)
    if paths and getattr(reader, option_name) not in [
        list(map(format_label, vectors[path])) for path in paths
    ]:
        raise InvalidInputError(
            f"{reader.description} may have its {option_name} in {format_names(paths)}, or in the coordinate "
            f"of an ancestor group. Set {option_name} to the path of its labels, or to False."
        )


def _find_candidates(
    path: str,
    axis: int,
    vectors: Mapping[str, Any],
    shapes: Mapping[str, tuple[int, ...]],
    holds_patients: bool,
) -> tuple[list[str], bool]:
    """Return the vectors that may label `axis` of the matrix at `path`, and whether that is ambiguous."""
    shape = shapes[path]
    vector_names = [
        name for name, vector in vectors.items() if shape[axis] and vector.shape == (shape[axis],)
    ]
    owners = _find_owners(vector_names, [name for name in shapes if shape[axis] in shapes[name]])
    text_names = [name for name in owners if _holds_text(vectors[name])]
    id_names = [name for name in owners if path in owners[name] and is_id_name(posixpath.basename(name))]
    if holds_patients and set(id_names) <= set(text_names):
        text_names = [name for name in text_names if not _holds_categories(name, vectors[name])]
    names = [name for name in text_names if path in owners[name]]
    if len(names) > 1 and not holds_patients:
        names = [name for name in names if not _holds_categories(name, vectors[name])] or names
    if not names:
        return text_names, bool(text_names)  # Another group's labels may be shared, or not.
    first_labels = list(vectors[names[0]][:]) if len(names) > 1 else None
    if any(list(vectors[name][:]) != first_labels for name in names[1:]) or shape[0] == shape[1]:
        return names, True
    if axis == 1:
        return names, False
    numeric_names = [name for name in id_names if name not in text_names]
    if numeric_names and not is_id_name(posixpath.basename(names[0])):
        return names + numeric_names, True
    # Cohorts of one shape share their column names, but not their patients.
    return names, any(other != path and shapes[other] == shape for other in owners[names[0]])


def _find_owners(vector_names: Sequence[str], matrix_names: Sequence[str]) -> dict[str, set[str]]:
    """Return for each vector the matrices in the innermost group around it that has any."""
    matrices_by_group = defaultdict[PurePosixPath, set[str]](set)
    for name in matrix_names if vector_names else ():
        for group in (PurePosixPath(name), *PurePosixPath(name).parents):
            matrices_by_group[group].add(name)
    return {
        name: next(filter(None, map(matrices_by_group.get, PurePosixPath(name).parents)), set())
        for name in vector_names
    }


def _holds_categories(path: str, vector: Any) -> bool:
    """Return whether text repeats, like `sex` or `site_id`, under no name of patients or features."""
    name = posixpath.basename(path).lower().removesuffix("s")
    if name.endswith("name") and not _SITE_NAME_PATTERN.fullmatch(name):
        return False
    if is_person_id_name(name) or (is_id_name(name) and not name.endswith("_id")):
        return False
    labels = vector[:].tolist()
    return len(set(labels)) < len(labels)


def _holds_text(vector: Any) -> bool:
    return vector.dtype.kind in "OSTU" and isinstance(vector[:1].tolist()[0], str | bytes)


def _is_same_vector(first: Any, second: Any) -> bool:
    if hasattr(first, "id") and hasattr(second, "id"):  # An HDF5 dataset may have several names.
        return bool(first.id == second.id)
    return first is second or getattr(first, "name", 0) == getattr(second, "name", 1)
