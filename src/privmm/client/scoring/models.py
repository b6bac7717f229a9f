"""The alignment of a model's weights with features, with an intercept and weights that are not listed."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from privmm.chunks.labels import Axis, is_matched_by_name
from privmm.client.formats.names import check_unique_names
from privmm.client.matching import get_row_order
from privmm.client.scoring.options import ScoringOptions
from privmm.errors import InvalidInputError
from privmm.protocol.api import check_inner_dimension


def remove_intercept(rows: Axis, intercept: str | None) -> Axis:
    if rows.labels is None or intercept is None:
        return rows
    return rows._replace(labels=tuple(row_id for row_id in rows.labels if row_id != intercept))


def _find_intercept(rows: Axis, scoring: ScoringOptions) -> NDArray[np.bool_]:
    """Return the mask of the intercept's row."""
    if rows.labels is None or (scoring.intercept not in rows.labels and scoring.missing_weights is None):
        raise InvalidInputError(
            rows.undeclared
            or f"the weights have no row with the ID {scoring.intercept!r}: add it, or change intercept"
        )
    check_unique_names(rows.labels, "weight row ID")
    return np.array([row_id == scoring.intercept for row_id in rows.labels], bool)


def align_weights(
    columns: Axis, column_count: int, rows: Axis, values: NDArray[Any], scoring: ScoringOptions
) -> NDArray[Any]:
    """Return a row for each feature in order, followed by the intercept's. It may be `values` itself."""
    intercepts = None
    if scoring.intercept is not None:
        is_intercept = _find_intercept(rows, scoring)
        intercepts = values[is_intercept].sum(axis=0, dtype=values.dtype)
        rows, values = remove_intercept(rows, scoring.intercept), values[~is_intercept]
    is_by_name, row_ids = is_matched_by_name(columns, rows), rows.labels
    # A model that lists only its intercept shares no name with the features.
    if scoring.missing_weights and columns.labels and row_ids is not None and (is_by_name or not row_ids):
        listed_names = set(row_ids)
        row_ids += tuple(name for name in columns.labels if name not in listed_names)
        rows, values = Axis(row_ids), np.pad(values, ((0, len(row_ids) - len(values)), (0, 0)))
    if (order := get_row_order(columns, rows, scoring.match_by_position)) is not None:
        values = values[order]
    check_inner_dimension(column_count, len(values))
    return values if intercepts is None else np.vstack([values, intercepts])
