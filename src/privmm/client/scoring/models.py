"""The alignment of a model's weights with features, with an intercept and weights that are not listed."""

from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from privmm.client.formats.alignment import check_unique_names, get_row_order
from privmm.client.hidden_labels import Operand, check_hidden_labels
from privmm.client.labels import Labels
from privmm.client.scoring.options import ScoringOptions
from privmm.errors import InvalidInputError
from privmm.protocol.api import check_inner_dimension


def create_operand(
    labels: Labels, shape: tuple[int, int], values: NDArray[Any], resolution: float
) -> Operand:
    """`values` holds the leading entries that will be read, in units of `resolution` unless that is 0."""

    def read_values(row_count: int, column_count: int) -> NDArray[np.float64]:
        return values[:row_count, :column_count].astype(np.float64) * (resolution or 1.0)

    return Operand(labels, shape, read_values, resolution)


def split_intercept(
    labels: Labels, values: NDArray[Any], scoring: ScoringOptions
) -> tuple[Labels, NDArray[Any], NDArray[Any]]:
    ids = labels.row_ids
    if ids is None or (scoring.intercept not in ids and scoring.missing_weights is None):
        raise InvalidInputError(
            f"the weights have no row with the ID {scoring.intercept!r}: add it, or change intercept"
        )
    check_unique_names(ids, "weight row ID")
    is_intercept = np.array([row_id == scoring.intercept for row_id in ids], bool)
    labels = msgspec.structs.replace(
        labels, row_ids=[row_id for row_id in ids if row_id != scoring.intercept]
    )
    return labels, values[~is_intercept], values[is_intercept].sum(axis=0, dtype=values.dtype)


def align_weights(
    features: Operand, labels: Labels, values: NDArray[Any], resolution: float, scoring: ScoringOptions
) -> NDArray[Any]:
    """Return a row for each feature in order, followed by the intercept's. It may be `values` itself."""
    intercepts = None
    if scoring.intercept is not None:
        labels, values, intercepts = split_intercept(labels, values, scoring)
    names, ids = features.labels.column_names, labels.row_ids
    if features.labels.has_default_column_names:
        names = list(map(str, range(features.shape[1])))
    if scoring.missing_weights == "zero" and names is not None and ids is not None:
        listed_names = set(ids)
        # Rows that match no feature stay an error, and counters of full length are matched by position.
        if listed_names <= set(names) or len(ids) != len(names):
            ids = ids + [name for name in names if name not in listed_names]
            values = np.pad(values, ((0, len(ids) - len(values)), (0, 0)))
    if (order := get_row_order(names, ids)) is not None:
        values = values[order]
    else:
        check_inner_dimension(features.shape[1], len(values))
        weights = create_operand(labels, (len(values), values.shape[1]), values, resolution)
        check_hidden_labels(features, weights)
    return values if intercepts is None else np.vstack([values, intercepts])
