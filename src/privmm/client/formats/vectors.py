"""The vectors of a container that label the axes of one of its matrices."""

import posixpath
import re
from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from contextlib import nullcontext, suppress
from pathlib import PurePosixPath
from typing import Any, NamedTuple

import numpy as np

from privmm.client.formats.columns import is_id_name, is_person_id_name
from privmm.client.formats.datasets import read_vector
from privmm.client.formats.feature_coordinates import (
    are_distinct,
    are_distinct_text,
    create_coordinate,
    is_label_name,
    may_hold_features,
    select_feature_labels,
)
from privmm.client.formats.names import (
    FEATURE_ID_NAME_PATTERN,
    Coordinate,
    DefaultNames,
    check_label_count,
    check_text_ids,
    format_column_names,
    format_label,
    format_names,
    format_row_ids,
    is_counter,
    may_be_positions,
)
from privmm.client.formats.options import ReadSettings
from privmm.client.formats.source import MatrixReader
from privmm.client.formats.zarr_stores import allow_unlisted
from privmm.errors import InvalidInputError

_SELECTION_NAME_PATTERN = re.compile(
    r"(?!feature|col).+[\W_](feature|variable|covariate|predictor|term|item|column|index|position)s?",
    re.IGNORECASE,
)
"""Names such as `top_features`, of numbers that select or sort the features instead of labelling them."""
_SITE_NAME_PATTERN = re.compile(
    r".*(site|hospital|clinic|cent(er|re)|facility|ward|cohort|study|group).?name"
)


class Axis(NamedTuple):
    """A dimension of a stored matrix, with its own coordinate or None, and its other vectors by path."""

    name: str
    coordinate: Any
    auxiliary: Mapping[str, Any]
    """Those that the attribute `coordinates` lists."""
    others: Mapping[str, Any]


def get_shape(member: Any) -> tuple[int, ...]:
    return tuple(getattr(member, "shape", None) or ())


def _are_positions(labels: list[Any]) -> bool:
    return labels == list(range(len(labels)))


def _are_codes(path: str, labels: list[Any]) -> bool:
    is_whole = all(type(label) in (int, float) and label % 1 == 0 for label in labels)
    return is_whole and not _are_positions(labels) and create_coordinate(path, labels) is not None


def find_coordinate(description: str, coordinates: Mapping[str, list[Any]], option_name: str) -> str | None:
    """Return the one coordinate of distinct text or of IDs, for an axis of patients or of models."""
    paths = _find_label_coordinates(coordinates, holds_features=False)
    if not any(are_distinct_text(coordinates[path]) for path in paths):
        paths = [path for path in paths if is_person_id_name(posixpath.basename(path))] or paths
    if len(paths) > 1:
        raise InvalidInputError(
            f"{description} has several coordinates that may hold its {option_name}: {format_names(paths)}. "
            f"Set {option_name} to the name of one, or to False."
        )
    return paths[0] if paths else None


def _find_label_coordinates(coordinates: Mapping[str, list[Any]], holds_features: bool) -> list[str]:
    paths = [
        path
        for path, labels in coordinates.items()
        if are_distinct_text(labels)
        or (
            is_id_name(name := posixpath.basename(path)) and (is_person_id_name(name) or are_distinct(labels))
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
            (holds_patients and has_id_name and are_distinct(labels))
            or are_distinct_text(labels)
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
        elif choices[option_name] is not None and choices[option_name] is not False:
            length = shapes[path][axis]
            is_own_name = FEATURE_ID_NAME_PATTERN.fullmatch if axis else _is_row_label_name
            has_other_matrix = any(length in shape for name, shape in shapes.items() if name != path)
            owners = [path] if has_other_matrix else [path, posixpath.dirname(path)]
            own_vectors = [
                member
                for name, member in free_vectors.items()
                if get_shape(member) == (length,)
                and posixpath.dirname(name) in owners
                and is_own_name(posixpath.basename(name).removesuffix("s"))
            ]
            own_vectors += [] if coordinates[axis] is None else [coordinates[axis]]
            reader.replaced_labels[option_name] = _read_orders(reader.description, own_vectors, options)


def _is_row_label_name(name: str) -> bool:
    return is_person_id_name(name) or bool(FEATURE_ID_NAME_PATTERN.fullmatch(name))


def _read_orders(description: str, vectors: Sequence[Any], options: ReadSettings) -> list[list[str]]:
    orders = []
    for vector in vectors:
        with suppress(Exception):  # An option may replace a vector that is corrupt or denied.
            # HDF5 can crash on the creation properties of variable-length text that is open twice.
            is_text = vector.dtype.kind == "O"
            values = vector[:].tolist() if is_text else read_vector(vector, description, options)
            orders.append(list(map(format_label, values)))
    return orders


def check_replaced_labels(reader: MatrixReader, option_name: str, labels: list[str]) -> None:
    """Refuse an option's `labels` if the container has them, but only in another order."""
    orders = reader.replaced_labels.get(option_name, [])
    if labels not in orders and any(
        sorted(order) == sorted(labels) and not is_counter(order) for order in orders
    ):
        raise InvalidInputError(
            f"{option_name} lists the labels of {reader.description} in another order, but cannot rename. "
            "Omit it for this input, or set it to the name of their vector."
        )


def add_auxiliary_labels(reader: MatrixReader, axes: Sequence[Axis], options: ReadSettings) -> None:
    """Label patients that have no labels yet, and record all coordinates of the features."""
    option_names = ("row_ids",) if options.get("is_weights") else ("row_ids", "column_names")
    for index, option_name in enumerate(option_names):
        if options.get(option_name) is not None:
            continue
        axis, path, vectors = axes[index], None, dict[str, list[Any]]()
        is_numbered = axis.coordinate is None or axis.coordinate.dtype.kind in "iuf"
        if is_numbered and may_hold_features(index, [axis.name, *axis.auxiliary, *axis.others], options):
            path, vectors = _add_feature_coordinates(reader, index, axis, options)
        if option_name != option_names[-1]:
            vectors = {
                path: read_vector(vector, reader.description, options)
                for path, vector in axis.auxiliary.items()
                if reader.row_ids is None and is_id_name(posixpath.basename(path))
            }
            path = find_coordinate(reader.description, vectors, option_name)
        if path in axes[1 - index].auxiliary:
            raise InvalidInputError(
                f"{reader.description} is square, so {path!r} may label either axis. "
                f"Set {option_name} to the name of its labels, or to False."
            )
        if path:
            labels = format_axis_labels(reader.description, option_name, vectors[path], options)
            setattr(reader, option_name, labels)


def get_selection_axis(options: ReadSettings) -> int | None:
    """Return the features' axis, or None if the side is unknown or an option discards that axis's labels."""
    axis = 0 if options.get("is_weights") else 1
    is_compared = "is_weights" in options and options.get(("row_ids", "column_names")[axis]) is not False
    return axis if is_compared else None


def add_selections(
    reader: MatrixReader, axis: Axis, candidates: Mapping[str, Any], options: ReadSettings
) -> None:
    """Record the vectors of distinct whole numbers among `candidates` and those of the features' `axis`.

    Numbers up to the feature count may be an argsort, so they need a name such as `feature_ids`.
    """
    vectors, selections = {**candidates, **axis.others, **axis.auxiliary}, []
    if axis.coordinate is not None:
        vectors.setdefault(axis.name.lstrip("/"), axis.coordinate)
    for path, vector in vectors.items():
        name = posixpath.basename(path)
        is_required = path in axis.others and bool(_SELECTION_NAME_PATTERN.fullmatch(name))
        numbers = _read_whole_numbers(vector, reader.description, options, is_required)
        item = create_coordinate(path, numbers) if numbers else None
        has_id_name = FEATURE_ID_NAME_PATTERN.fullmatch(name.removesuffix("s"))
        if item and (has_id_name or not may_be_positions(item.labels, len(numbers))):
            selections.append(item)
    reader.selections = tuple(selections)


def _read_whole_numbers(vector: Any, description: str, options: ReadSettings, is_required: bool) -> list[int]:
    """Return no numbers for a vector that is undecodable or, unless `is_required`, corrupt or denied."""
    if vector.dtype.kind not in ("iufO" if isinstance(vector, np.ndarray) else "iuf"):
        return []
    values = []
    with nullcontext() if is_required else allow_unlisted():
        try:
            values = read_vector(vector, description, options)
        except Exception as error:  # Each codec has its own error type.
            if not isinstance(error, InvalidInputError) and (is_required or _is_request_error(error)):
                raise
    is_whole = all(type(value) in (int, float) and value % 1 == 0 for value in values)
    return list(map(int, values)) if is_whole else []


def _is_request_error(error: Exception) -> bool:
    """s3fs raises an OSError from the error of botocore."""
    packages = {type(item).__module__.partition(".")[0] for item in (error, error.__cause__)}
    is_remote = not packages.isdisjoint({"aiohttp", "aiobotocore", "botocore"})
    return is_remote or isinstance(error, ConnectionError | TimeoutError)


def _add_feature_coordinates(
    reader: MatrixReader, index: int, axis: Axis, options: ReadSettings
) -> tuple[str | None, dict[str, list[Any]]]:
    """Return the path of the vector that is to name the features, if any, and the values of each vector."""
    vectors = {
        path: read_vector(vector, reader.description, options)
        for path, vector in {**axis.others, **axis.auxiliary}.items()
        if not _is_same_vector(vector, axis.coordinate)
        if (
            is_label_name(path)
            and (path in axis.auxiliary or not _SELECTION_NAME_PATTERN.fullmatch(posixpath.basename(path)))
        )
        or vector.dtype.kind in ("iuOSTU" if path in axis.auxiliary else "OSTU")
    }
    own_path = None if axis.coordinate is None else f"//{posixpath.basename(axis.name)}"
    if own_path:
        vectors[own_path] = read_vector(axis.coordinate, reader.description, options)
    path, coordinates = select_feature_labels(vectors, own_path)
    other_names = {posixpath.basename(name) for name in vectors.keys() - {own_path, *axis.auxiliary}}
    # Small numbers that the file does not attach to the axis may be the result of an argsort.
    coordinates = coordinates and tuple(
        item._replace(is_declared=False)
        if item.name in other_names and may_be_positions(item.labels, len(item.labels))
        else item
        for item in coordinates
    )
    if not own_path and (labels := (reader.row_ids, reader.column_names)[index]):  # They are text.
        others = [item for item in coordinates or () if list(item.labels) != labels]
        path, coordinates = (
            None,
            (Coordinate("", tuple(labels)), *others) if others and are_distinct(labels) else None,
        )
    elif (
        not own_path
        and path not in axis.auxiliary
        and all(is_counter(item.labels) for item in coordinates or ())
    ):
        path = None
        if index and coordinates:
            reader.column_names = DefaultNames(coordinates[0].labels)
    setattr(reader, ("row_coordinates", "column_coordinates")[index], coordinates or None)
    return path, vectors


def find_other_vectors(
    path: str,
    shape: tuple[int, ...],
    members: Mapping[str, Any],
    axis: int,
    options: ReadSettings,
    includes_ambiguous: bool = False,
) -> dict[str, Any]:
    """Return the vectors that only their length and their group assign to `axis` of the matrix at `path`.

    `includes_ambiguous` adds those that may belong to either axis of a square matrix.
    """
    names = [name for name, member in members.items() if get_shape(member) == (shape[axis],)]
    if shape[0] == shape[1] and not includes_ambiguous:  # Only its name then assigns a vector to an axis.
        is_feature_axis = axis == (0 if options.get("is_weights") else 1)
        pattern = FEATURE_ID_NAME_PATTERN
        names = [
            name
            for name in names
            if is_feature_axis and pattern.fullmatch(posixpath.basename(name).removesuffix("s"))
        ]
    matrix_names = [
        name
        for name, member in members.items()
        if len(size := get_shape(member)) == 2 and shape[axis] in size
    ]
    owners = _find_owners(names, [path, *matrix_names])
    return {name: members[name] for name in names if path in owners[name]}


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
    if len(names) > 1 and holds_patients:  # Beside a person's ID, a name that repeats is a category.
        person_names = [name for name in names if is_person_id_name(posixpath.basename(name))]
        if person_names:
            names = [
                name for name in names if name in person_names or are_distinct(vectors[name][:].tolist())
            ]
    if not names:
        return text_names, bool(text_names)  # Another group's labels may be shared, or not.
    first_labels = list(vectors[names[0]][:]) if len(names) > 1 else None
    if any(list(vectors[name][:]) != first_labels for name in names[1:]) or shape[0] == shape[1]:
        return names, True
    if axis == 1:
        return names, False
    numeric_names = [name for name in id_names if name not in text_names]
    if holds_patients and numeric_names and not is_id_name(posixpath.basename(names[0])):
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
