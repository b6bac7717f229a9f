"""The check, before a match by position, that no reader took labels for values."""

from collections.abc import Callable
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from privmm.client.formats.alignment import is_counter, parse_numbers
from privmm.client.formats.numeric_ids import holds_labels
from privmm.client.labels import Labels
from privmm.errors import InvalidInputError

_MAX_CHECKED_COLUMN_COUNT = 32


class Operand(NamedTuple):
    labels: Labels
    shape: tuple[int, int]
    read_values: Callable[[int, int], NDArray[np.float64]]
    """Returns the given numbers of leading rows and columns, in the units of the source."""
    resolution: float
    """The spacing to which those values were rounded."""


def check_hidden_labels(features: Operand, weights: Operand) -> None:
    if features.shape[1] != weights.shape[0] or 0 in (*features.shape, *weights.shape):
        return
    names, ids = features.labels.column_names, weights.labels.row_ids
    has_ids = ids is not None and not is_counter(ids)
    may_hide_ids = weights.labels.may_hide_ids and not has_ids
    if names and may_hide_ids:
        _check_implied_ids(names, weights.labels)
        _check_id_columns(names, weights)
    elif names is None and features.labels.may_hide_ids and not features.labels.has_default_column_names:
        if ids and has_ids:
            _check_first_row(features, parse_numbers(ids), features.resolution)
        elif may_hide_ids and weights.labels.column_names and weights.shape[1] > 1:
            first_column = set(weights.read_values(weights.shape[0], 1)[:, 0])
            _check_first_row(features, first_column, features.resolution + weights.resolution)


def _check_first_row(features: Operand, ids: set[float], resolution: float) -> None:
    if len(ids) > 1 and holds_labels(features.read_values(1, features.shape[1])[0], ids, resolution):
        raise InvalidInputError(
            "the first row of the features holds the weights' row IDs, but was read as values. For the "
            "features, set header=True to match by name, or header=False and id_column=False to keep it"
        )


def _check_implied_ids(names: list[str], weights: Labels) -> None:
    """The rows of a table without IDs are 0, 1, ... to pandas, and in a square one they mirror the header."""
    header = weights.column_names or []
    is_permuted_counter = set(names) == set(map(str, range(len(names)))) and not is_counter(names)
    if weights.row_ids is None and (is_permuted_counter or (names != header and set(names) == set(header))):
        raise InvalidInputError(
            "the weights have no row IDs, but the features' column names are their default index or their "
            "column names in another order. Give the weights an ID column or a named index to match by "
            "name, or set id_column=False to match by position"
        )


def _check_id_columns(names: list[str], weights: Operand) -> None:
    numbers, header = parse_numbers(names), weights.labels.column_names
    if len(numbers) < 2 or weights.shape[1] < 2 or (header is None and is_counter(names, [0])):
        return
    values = weights.read_values(weights.shape[0], min(weights.shape[1], _MAX_CHECKED_COLUMN_COUNT))
    for index, column in enumerate(values.T):
        if holds_labels(column, numbers, weights.resolution):
            subject = f"column {index} (zero-based)" if index else "the first column"
            choice = repr(header[index]) if header and weights.labels.row_ids else index
            raise InvalidInputError(
                f"{subject} of the weights holds the features' column names, but was read as values. For the "
                f"weights, set id_column={choice} to match rows by name, or id_column=False to keep it"
            )
