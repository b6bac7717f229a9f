"""The check that an input without names is matched by position with only one order of features."""

import functools
from collections.abc import Sequence

import msgspec

from privmm.client.batch.plan import BatchPlan
from privmm.client.connection import Connection
from privmm.client.coordinate_matching import resolve_row_ids
from privmm.client.formats.names import DefaultNames, is_counter
from privmm.client.labels import Labels
from privmm.client.matching import check_headerless_features, get_feature_names, is_matched_by_name
from privmm.client.scoring.factors import Factor
from privmm.client.scoring.models import remove_intercept
from privmm.client.scoring.selections import check_selections
from privmm.errors import InvalidInputError


class OrderChecker:
    """Compares all inputs of the batch, so that every part and every rerun decides alike."""

    def __init__(self, connection: Connection, plan: BatchPlan) -> None:
        self._connection, self._plan = connection, plan
        self._read_errors: dict[Factor, str] = {}
        self._labels: dict[Factor, tuple[Labels, int]] = {}
        self._get_names = functools.cache(self._read_names)
        self._get_conflict = functools.cache(self._find_conflict)

    def check_pair(self, features: Factor, weights: Factor) -> None:
        names, row_ids = self._get_names(features), self._get_names(weights)
        for factor in (features, weights):
            if factor in self._read_errors:  # The other pairs were checked without its order.
                raise InvalidInputError(f"{factor.side} {factor.name!r}: {self._read_errors[factor]}")
        (feature_labels, column_count), (labels, _) = self._labels[features], self._labels[weights]
        if self._plan.scoring.intercept in (labels.row_ids or ()):
            labels = remove_intercept(labels, self._plan.scoring.intercept)
        row_ids = resolve_row_ids(feature_labels, labels, column_count).row_ids
        if not self._plan.scoring.match_by_position:
            check_headerless_features(feature_labels, row_ids)
            check_selections(features, weights, names, row_ids)
        lists_only_intercept = row_ids == [] and names and self._plan.scoring.missing_weights
        if lists_only_intercept or is_matched_by_name(names, row_ids):
            return
        orders = {"features": names, "weights": row_ids}
        is_named = names is not None and not is_counter(names, [0]) and not isinstance(names, DefaultNames)
        for side in ["features"] if is_named else ["weights", "features"]:
            order = orders[side]
            is_default_order = side == "features" and not is_named
            if conflict := order and self._get_conflict(side, len(order), is_default_order):
                other_side = "weights" if side == "features" else "features"
                raise InvalidInputError(
                    f"the {other_side} are matched by position, but the {side} {conflict}. "
                    f"Save the {other_side} as a table with the features' names"
                )

    def _find_conflict(self, side: str, feature_count: int, is_default_order: bool) -> str | None:
        """Describe two inputs of `side` that one order of `feature_count` features cannot both fit.

        The default names 0, 1, ... conflict only with the same names in another order. With
        `is_default_order`, no other conflict counts.
        """
        factors_by_order: dict[tuple[str, ...], Factor] = {}
        factors: Sequence[Factor] = self._plan.features if side == "features" else self._plan.weights
        for factor in factors:
            names = self._get_names(factor)
            if names and len(names) == feature_count:
                factors_by_order.setdefault(tuple(names), factor)
        default_order = tuple(map(str, range(feature_count)))
        if default_factor := factors_by_order.pop(default_order, None):
            for order, factor in factors_by_order.items():
                if set(order) == set(default_order):
                    return f"{default_factor.name!r} and {factor.name!r} have the same numbers in two orders"
        if is_default_order:
            return None
        first_uses: dict[str, tuple[int, Factor]] = {}
        for order, factor in factors_by_order.items():
            for index, name in enumerate(order):
                first_index, first = first_uses.setdefault(name, (index, factor))
                if first_index != index and first is not factor:
                    return f"{first.name!r} and {factor.name!r} have {name!r} at different positions"
        if side == "features" and len(factors_by_order) > 1 and not self._plan.scoring.match_by_position:
            first, second, *_ = factors_by_order.values()
            return (
                f"{first.name!r} and {second.name!r} have different column names, "
                "and match_by_position=True does not declare that they mean the same"
            )
        return None

    def _read_names(self, factor: Factor) -> Sequence[str] | None:
        try:
            labels, column_count = factor.read_labels(self._connection)
        except InvalidInputError as error:
            self._read_errors[factor] = str(error)
            return None
        if factor.side == "features":
            labels = msgspec.structs.replace(labels, row_ids=None, row_coordinates=None)
        self._labels[factor] = msgspec.structs.replace(labels, residuals=None), column_count
        if factor.side == "features":
            return get_feature_names(labels, column_count)
        return labels.row_ids and [name for name in labels.row_ids if name != self._plan.scoring.intercept]
