"""The alignment of a model's weights with features, with an intercept and weights that are not listed."""

from itertools import compress
from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from privmm.client.coordinate_matching import resolve_row_ids
from privmm.client.formats.names import check_unique_names
from privmm.client.labels import Labels
from privmm.client.matching import check_partial_model, get_feature_names, get_row_order, is_matched_by_name
from privmm.client.scoring.options import ScoringOptions
from privmm.errors import InvalidInputError
from privmm.protocol.api import check_inner_dimension


def remove_intercept(labels: Labels, intercept: str | None) -> Labels:
    is_feature = [row_id != intercept for row_id in labels.row_ids or ()]
    coordinates = labels.row_coordinates and tuple(
        item._replace(labels=tuple(compress(item.labels, is_feature))) for item in labels.row_coordinates
    )
    row_ids = list(compress(labels.row_ids or (), is_feature))
    return msgspec.structs.replace(labels, row_ids=row_ids, row_coordinates=coordinates)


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
    labels = remove_intercept(labels, scoring.intercept)
    return labels, values[~is_intercept], values[is_intercept].sum(axis=0, dtype=values.dtype)


def align_weights(
    features: Labels, column_count: int, labels: Labels, values: NDArray[Any], scoring: ScoringOptions
) -> NDArray[Any]:
    """Return a row for each feature in order, followed by the intercept's. It may be `values` itself."""
    intercepts = None
    if scoring.intercept is not None:
        labels, values, intercepts = split_intercept(labels, values, scoring)
    labels = resolve_row_ids(features, labels, column_count)
    names, ids = get_feature_names(features, column_count), labels.row_ids
    # A model that lists only its intercept shares no name with the features.
    if scoring.missing_weights and names and ids is not None and (not ids or is_matched_by_name(names, ids)):
        check_partial_model(features, labels)
        listed_names = set(ids)
        ids = ids + [name for name in names if name not in listed_names]
        values = np.pad(values, ((0, len(ids) - len(values)), (0, 0)))
        labels = msgspec.structs.replace(labels, row_ids=ids)
    if (order := get_row_order(features, labels, column_count, scoring.match_by_position)) is not None:
        values = values[order]
    check_inner_dimension(column_count, len(values))
    return values if intercepts is None else np.vstack([values, intercepts])
