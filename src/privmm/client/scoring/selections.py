"""The check that a match by position does not contradict a vector such as `input_features`."""

from collections.abc import Sequence
from itertools import product

from privmm.client.formats.names import is_counter
from privmm.client.matching import is_matched_by_name
from privmm.client.scoring.factors import Factor
from privmm.errors import InvalidInputError


def check_selections(
    features: Factor, weights: Factor, names: Sequence[str] | None, row_ids: Sequence[str] | None
) -> None:
    """Refuse one name with the same values in two orders, unless `names` and `row_ids` align the sides."""
    if is_matched_by_name(names, row_ids) and not (is_counter(names or ()) and is_counter(row_ids or ())):
        return
    for column, row in product(features.selections, weights.selections):
        if column.name == row.name and column.labels != row.labels and set(column.labels) == set(row.labels):
            raise InvalidInputError(
                f"The features and the weights hold the same values of {row.name!r} in two orders. If they "
                "are the features' codes, set column_names for the features and row_ids for the weights to "
                "that vector. If both matrices have the same order, set match_by_position=True."
            )
