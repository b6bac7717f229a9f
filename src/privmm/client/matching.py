"""The rule that gives each feature its row of weights: by name, by position, or not at all."""

import re
from collections.abc import Sequence

from privmm.client.formats.names import (
    CODE_NAME_PATTERN,
    DefaultNames,
    check_unique_names,
    format_names,
    is_counter,
)
from privmm.client.labels import Labels
from privmm.errors import InvalidInputError

_INTERCEPT_PATTERN = re.compile(r"[\W_]*(intercept|const(ant)?|cons|bias)[\W_]*", re.IGNORECASE)
_NUMBER_PATTERN = re.compile(r"[-+]?[0-9.,]+")
_POSITION_PATTERN = re.compile(r"[xXV]?([0-9]{1,10})")
"""The labels that pandas, R and scikit-learn give to unnamed columns."""
_PARTITION_ADVICE = "List a key of key=value directories in partition_columns to make it a feature"


def get_feature_names(features: Labels, column_count: int) -> list[str] | None:
    if features.has_default_column_names:
        return DefaultNames(features.default_column_names or map(str, range(column_count)))
    return features.column_names


def is_matched_by_name(names: Sequence[str] | None, row_ids: Sequence[str] | None) -> bool:
    """Return whether the sides share a label, and are not merely pandas' counter and R's."""
    if not names or not row_ids or set(names).isdisjoint(row_ids):
        return False
    is_numbered = isinstance(names, DefaultNames) or is_counter(names)
    return names == row_ids or not (len(names) == len(row_ids) and is_numbered and is_counter(row_ids))


def check_partial_model(features: Labels, weights: Labels) -> None:
    """Refuse an unnamed index that selects other columns as pandas' default names than as positions."""
    names, row_ids = features.default_column_names or [], weights.row_ids or []
    names_by_position = {str(position): name for position, name in enumerate(names)}
    if weights.row_id_name or not set(row_ids) < names_by_position.keys():
        return
    if any(names_by_position[row_id] != row_id for row_id in row_ids):
        raise InvalidInputError(
            f"The weights' row IDs ({format_names(row_ids)}) may be the features' column labels "
            f"({format_names(names)}) or their positions. Give the features' columns names, and use "
            "those in the weights, or name the weights' index if it holds the labels."
        )


def get_row_order(
    features: Labels, weights: Labels, column_count: int, match_by_position: bool
) -> list[int] | None:
    """Return the index of each feature's weight row, or None if the rows are matched by position."""
    names, row_ids = get_feature_names(features, column_count), weights.row_ids
    is_by_name = is_matched_by_name(names, row_ids)
    problem = None if is_by_name else _find_position_problem(features, weights)
    # pandas and R add row numbers, which match features that are named by numbers.
    has_row_numbers = weights.has_id_like_column and _may_have_row_numbers(weights, column_count)
    if problem is None and weights.has_id_like_column and (has_row_numbers or not is_by_name):
        problem = (
            "A column of the weights' values may hold row IDs. Set id_column for the weights, "
            "to that column if it does, or to False if it is a model"
        )
    if problem and not match_by_position:
        raise _create_position_error(problem)
    return order_by_name(names, row_ids) if names and row_ids and is_by_name else None


def check_headerless_features(features: Labels, row_ids: Sequence[str] | None) -> None:
    """The part of `get_row_order` that can differ between features which share their aligned weights."""
    if features.is_headerless and (problem := _find_header_problem(features, row_ids)):
        raise _create_position_error(problem)


def _create_position_error(problem: str) -> InvalidInputError:
    return InvalidInputError(f"{problem}, or set match_by_position=True if both have the same order.")


def _may_have_row_numbers(weights: Labels, column_count: int) -> bool:
    """After a sort or a filter, only a column with a name of codes distinguishes them from small codes."""
    row_ids = weights.row_ids or []
    has_code_column = any(map(CODE_NAME_PATTERN.fullmatch, weights.column_names or []))
    numbers = (float(row_id) for row_id in row_ids if row_id.isdecimal())
    return is_counter(row_ids) or (has_code_column and all(number <= column_count for number in numbers))


def _are_unsorted_positions(labels: Sequence[str]) -> bool:
    positions = [int(match[1]) for match in map(_POSITION_PATTERN.fullmatch, labels) if match]
    is_complete = len(positions) == len(labels) and is_counter(list(map(str, sorted(positions))))
    return is_complete and positions != sorted(positions)


def _find_header_problem(features: Labels, row_ids: Sequence[str] | None) -> str | None:
    if not row_ids or features.column_names is not None or features.has_default_column_names:
        return None
    may_hide_header = features.may_hide_ids or features.may_hide_header
    if may_hide_header and all(map(_NUMBER_PATTERN.fullmatch, row_ids)) and not is_counter(row_ids, [0]):
        return (
            "The weights' row IDs are numbers, so the first row of the features may be a header. "
            "If it is, set header=True for the features"
        )
    if (may_hide_header or features.is_headerless) and _are_unsorted_positions(row_ids):
        return (
            f"The weights' row IDs ({format_names(row_ids)}) are positions in another order, and the "
            "features have no names. Sort the weights by position"
        )
    return None


def _find_position_problem(features: Labels, weights: Labels) -> str | None:
    """Return the evidence that a table has, or may hide, labels that a match by position would ignore."""
    names, row_ids, header = features.column_names, weights.row_ids, weights.column_names or []
    if names is None:
        if features.default_column_names and row_ids and is_counter(row_ids, [1]):
            return (
                f"The weights' row IDs ({format_names(row_ids)}) may be row numbers, or column labels that "
                f"differ from the features' ({format_names(features.default_column_names)}). "
                "Use the same labels in both"
            )
        return _find_header_problem(features, row_ids)
    if row_ids is None and not weights.may_hide_ids:
        return None  # A bare array.
    if is_counter(names, [0]):  # pandas' default names, in a file.
        has_no_labels = is_counter(row_ids) if row_ids else len(header) < 2 or is_counter(header)
        if has_no_labels:
            return None
    if not is_counter(header) and not set(names).isdisjoint(header):
        return "The weights have a column for each feature. Transpose them, to give each feature a row"
    if row_ids is None or is_counter(row_ids):
        return (
            f"The features have names ({format_names(names)}), but no row IDs of the weights hold them. "
            "Add a column of those names to the weights, set id_column if they have one"
        )
    return (
        f"The feature names ({format_names(names)}) and the weights' row IDs ({format_names(row_ids)}) "
        f"have nothing in common. {_PARTITION_ADVICE}. Use the same names in both"
    )


def order_by_name(names: Sequence[str], row_ids: Sequence[str]) -> list[int]:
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
    if len(unused_ids) < 2 and all(map(_INTERCEPT_PATTERN.fullmatch, unused_ids)):
        settings = [f"intercept={row_id!r}" for row_id in unused_ids]
        settings += ["missing_weights='zero' for a model of only some columns"] if missing_names else []
        advice += f". Or, in multiply or a batch, set {' and '.join(settings)}"
        advice += ". Name a column of row IDs in id_column" if missing_names else ""
    else:
        advice += f". {_PARTITION_ADVICE}"
    raise InvalidInputError(f"Feature names and weight row IDs differ; {'; '.join(problems)}. {advice}.")
