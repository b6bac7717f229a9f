"""The rule that gives each feature its row of weights: by name, by position, or not at all."""

import re
from collections.abc import Sequence

from privmm.chunks.labels import Axis, is_matched_by_name
from privmm.client.absent_names import check_unread_names
from privmm.client.formats.names import check_unique_names, format_names, is_counter
from privmm.errors import FailureKind, InvalidInputError

INTERCEPT_PATTERN = re.compile(r"(X[._]|b_)?[\W_]*(intercept|const(ant)?|cons|bias)[\W_]*", re.IGNORECASE)
"""Selects the advice of an error, and the rows that missing_features never drops.

R's make.names and brms add the prefixes.
"""
_POSITION_PATTERN = re.compile(r"[xXV]?([0-9]{1,10})")
"""The default names of pandas, scikit-learn and R."""


def get_row_order(features: Axis, weights: Axis, match_by_position: bool) -> list[int] | None:
    """Return the index of each feature's weight row, or None if the rows are matched by position."""
    is_by_name, names, row_ids = is_matched_by_name(features, weights), features.labels, weights.labels
    if features.is_headerless and row_ids and not match_by_position and _are_permuted_positions(row_ids):
        raise InvalidInputError(
            f"The weights' row IDs ({format_names(row_ids)}) are positions in another order, and the "
            "features have no names. Sort the weights by position, give the features column_names, or set "
            "match_by_position=True if both have the same order.",
            kind=FailureKind.DIFFERENT_NAMES,
        )
    if names is None or row_ids is None:
        return None
    if is_by_name or not match_by_position:
        check_unread_names(features, row_ids)
    if is_by_name:
        return _order_by_name(names, row_ids)
    if (names or row_ids) and not match_by_position:
        raise InvalidInputError(
            f"The feature names ({format_names(names)}) and the weights' row IDs ({format_names(row_ids)}) "
            "have nothing in common. Transpose weights that have a column for each feature. Use the same "
            "names in both, or set match_by_position=True if both have the same order.",
            kind=FailureKind.DIFFERENT_NAMES,
        )
    return None


def _are_permuted_positions(labels: Sequence[str]) -> bool:
    positions = [int(match[1]) for match in map(_POSITION_PATTERN.fullmatch, labels) if match]
    is_complete = len(positions) == len(labels) and is_counter(list(map(str, sorted(positions))))
    return is_complete and positions != sorted(positions)


def _order_by_name(names: Sequence[str], row_ids: Sequence[str]) -> list[int]:
    check_unique_names(names, "feature name")
    check_unique_names(row_ids, "weight row ID")
    index_by_id, name_set = {row_id: index for index, row_id in enumerate(row_ids)}, set(names)
    missing_names = [name for name in names if name not in index_by_id]
    unused_ids = [row_id for row_id in row_ids if row_id not in name_set]
    if not missing_names and not unused_ids:
        return [index_by_id[name] for name in names]
    problems = []
    if missing_names:
        problems.append(f"features with no weight row: {format_names(missing_names)}")
    if unused_ids:
        problems.append(f"weight rows with no feature: {format_names(unused_ids)}")
    advice = "Use the same names in both"
    # Any other row without a feature may be a misspelt one, whose weight both options would misapply.
    if len(unused_ids) < 2 and all(map(INTERCEPT_PATTERN.fullmatch, unused_ids)):
        settings = [f"intercept={row_id!r}" for row_id in unused_ids]
        settings += ["missing_weights='zero' for a model of only some columns"] if missing_names else []
        advice += f". Or, in multiply or a batch, set {' and '.join(settings)}"
    elif not missing_names:
        advice += ". Or, in multiply or a batch, set missing_features='zero' if the features lack them"
    advice += ". Name a column of row IDs in id_column" if missing_names else ""
    if all(map(str.isdecimal, row_ids)):
        advice += ". If the weights' row IDs are row numbers, set their id_column=False to match by position"
    raise InvalidInputError(
        f"Feature names and weight row IDs differ; {'; '.join(problems)}. {advice}.",
        kind=FailureKind.DIFFERENT_NAMES,
    )
