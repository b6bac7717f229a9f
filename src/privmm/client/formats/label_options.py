"""The options column_names and row_ids, which label an axis of any format or make it bare."""

import io
import os
from functools import partial
from typing import Any

import numpy as np

from privmm.client.formats.locations import Location
from privmm.client.formats.names import (
    DefaultNames,
    check_label_count,
    check_ordered_labels,
    format_axis_labels,
)
from privmm.client.formats.options import ReadSettings
from privmm.client.formats.source import MatrixReader, translate_read_errors
from privmm.client.formats.suffixes import parse_location
from privmm.client.formats.text.decoding import decode_stream, read_option_file, remove_byte_order_marks
from privmm.errors import InvalidInputError


def apply_label_options(reader: MatrixReader, options: ReadSettings) -> None:
    """A container's reader has already applied an option that names one of its vectors."""
    for name in ("column_names", "row_ids"):
        value = options.get(name)
        if value is False:
            _check_no_own_labels(reader, name)
        elif value is not None and not (isinstance(value, str) and value in reader.vector_names):
            _set_labels(reader, name, _read_labels(name, value, options), options)

    def declare_rows() -> None:
        reader.undeclared_rows = reader.unproven_rows = None
        reader.has_default_index = False

    if options.get("column_names") is not None:
        reader.undeclared_columns = None
    if options.get("row_ids") is not None:
        declare_rows()
        reader.add_final_check(declare_rows)  # A table judges its row IDs at the end of its pass.


def _check_no_own_labels(reader: MatrixReader, name: str) -> None:
    """Refuse False for a table with labels, which versions up to 0.3.3 matched by name despite it."""
    own_labels = getattr(reader, name)
    if own_labels is not None and not isinstance(own_labels, DefaultNames):
        raise InvalidInputError(
            f"{name}=False is for containers, but {reader.description} is a table with labels. Remove it to "
            "keep them. To match by position, set id_column=False for the weights, with any column of "
            "labels in ignore_columns."
        )


def _read_lines(location: Location, encoding: str | None) -> list[str]:
    with location.open_input() as file, translate_read_errors(str(location)):
        text = remove_byte_order_marks(decode_stream(str(location), file, encoding).read())
    return [line.strip() for line in io.StringIO(text.strip())]


def _read_labels(name: str, value: Any, options: ReadSettings) -> list[str]:
    with translate_read_errors(f"{name}, which must be a sequence, a vector's name or a file"):
        if isinstance(value, str | os.PathLike):
            value = read_option_file(partial(_read_lines, parse_location(value)), options.get("encoding"))
        check_ordered_labels(name, value)
        is_vector, value = len(getattr(value, "shape", (0,))) == 1, list(value)
        if not is_vector or any(isinstance(label, list | np.ndarray) for label in value):
            raise TypeError("it does not have 1 dimension.")
        return format_axis_labels(name, name, value, options)


def _set_labels(reader: MatrixReader, name: str, labels: list[str], options: ReadSettings) -> None:
    own_labels = getattr(reader, name)
    count = reader.column_count if name == "column_names" else reader.row_count
    if count is not None and (own_labels is None or isinstance(own_labels, DefaultNames)):
        check_label_count(reader.description, name, labels, count)
        _check_vector_order(reader, name, labels)
        setattr(reader, name, labels)
    elif sorted(labels) != sorted(own_labels or ()):
        raise InvalidInputError(
            f"{name} is for arrays, but {reader.description} is a table or has others. "
            "It never renames: remove it, and give the other input the labels of this one."
        )
    elif labels != own_labels:
        refusal = (
            f"{name} lists the labels of {reader.description} in another order, but never reorders. "
            "Remove it, and give the other input those labels."
        )
        matched_name = {True: "row_ids", False: "column_names", None: None}[options.get("is_weights")]
        if name != matched_name:
            raise InvalidInputError(refusal)
        reader.reordered_labels = refusal


def _check_vector_order(reader: MatrixReader, name: str, labels: list[str]) -> None:
    vectors = reader.possible_labels.get(name, {})
    if labels in vectors.values():
        return
    other_axis_labels = reader.row_ids if name == "column_names" else reader.column_names
    for path, vector in vectors.items():
        if sorted(vector) == sorted(labels) and vector != list(other_axis_labels or ()):
            raise InvalidInputError(
                f"{name} lists {path!r} of {reader.description} in another order, but never reorders. "
                f"Set {name}={path!r}, or remove that vector if it does not label the matrix."
            )
