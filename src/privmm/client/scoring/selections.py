"""The check that a match by position does not contradict a vector such as `input_features`."""

from collections import defaultdict
from collections.abc import Sequence

from privmm.client.formats.names import is_counter
from privmm.client.matching import is_matched_by_name
from privmm.client.scoring.factors import Factor
from privmm.errors import InvalidInputError


def needs_order_check(features: Factor, weights: Factor) -> bool:
    """Return whether `check_selections` can refuse the pair. Both sources must have been opened."""
    may_hide_labels = features.may_hide_feature_labels or weights.may_hide_feature_labels
    has_reordered_labels = features.has_reordered_labels or weights.has_reordered_labels
    return may_hide_labels or has_reordered_labels or _find_reordered_name(features, weights) is not None


def check_selections(
    features: Factor, weights: Factor, names: Sequence[str] | None, row_ids: Sequence[str] | None
) -> None:
    """Refuse one name with the same values in two orders, unless `names` and `row_ids` align the sides.

    Also refuse a side whose labels may be inaccessible, unless the other has no labels to align with them.
    """
    if is_matched_by_name(names, row_ids) and not (is_counter(names or ()) and is_counter(row_ids or ())):
        return
    if (name := _find_reordered_name(features, weights)) is not None:
        raise InvalidInputError(
            f"The features and the weights hold the same values of {name!r} in two orders. If they "
            "are the features' codes, set column_names for the features and row_ids for the weights to "
            "that vector. If both matrices have the same order, set match_by_position=True."
        )
    for factor, other, other_labels, option_name in (
        (features, weights, row_ids, "column_names"),
        (weights, features, names, "row_ids"),
    ):
        # A model with only an intercept has no row IDs left, and no order.
        if factor.has_reordered_labels and row_ids != [] and not is_matched_by_name(names, row_ids):
            raise InvalidInputError(
                f"{option_name} lists the labels of the {factor.side} in another order, but does not reorder "
                f"them. Give the {other.side} those labels instead. "
                "If both matrices have the same order, set match_by_position=True."
            )
        may_have_labels = other.may_hide_feature_labels or not is_counter(other_labels or ())
        if factor.may_hide_feature_labels and may_have_labels:
            raise InvalidInputError(
                f"The {factor.side} may have labels in their Zarr group, which cannot be listed or denies a "
                f"member. Consolidate its metadata, get access, or set their {option_name} to the labels. "
                "If both matrices have the same order, set match_by_position=True."
            )


def _find_reordered_name(features: Factor, weights: Factor) -> str | None:
    orders_by_name = defaultdict[str, set[tuple[str, ...]]](set)
    for column in features.selections:
        orders_by_name[column.name].add(column.labels)
    for row in weights.selections:
        if any(order != row.labels and set(order) == set(row.labels) for order in orders_by_name[row.name]):
            return row.name
    return None
