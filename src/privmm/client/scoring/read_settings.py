"""What the readers of a call's inputs learn from its other inputs and from its options."""

import threading
from collections.abc import Sequence

from privmm.client.formats.names import has_ids, is_counter
from privmm.client.scoring.factors import Factor
from privmm.client.scoring.options import ScoringOptions
from privmm.errors import InvalidInputError


class UsedColumns:
    """The row IDs of all weights. It reads a further model only for a name that it has not yet seen."""

    def __init__(self, weights: Sequence[Factor], intercept: str | None) -> None:
        self._unread_weights, self._intercept = list(weights), intercept
        self._names: set[str] = set()
        self._has_array = self._has_unnamed_table = False
        self._numbers: set[str] = set()
        """The counters of models that also have IDs. Features with IDs are not matched by them."""
        self._lock = threading.Lock()

    def __contains__(self, name: object) -> bool:
        """`name` may be a tuple of all labels of a column, if its array has a coordinate of IDs."""
        with self._lock:
            while not self._is_used(name) and self._unread_weights:
                self._read_names(self._unread_weights[-1])
                self._unread_weights.pop()
            return self._is_used(name)

    def _is_used(self, name: object) -> bool:
        """An array meets any columns by position, and a table without names only numbered ones."""
        labels = name if isinstance(name, tuple) else (str(name),)
        if self._has_array or name in self._numbers:
            return True
        return any(
            label in self._names or (self._has_unnamed_table and label.isdecimal()) for label in labels
        )

    def _read_names(self, weights: Factor) -> None:
        try:
            labels, _ = weights.read_source_labels()
        except InvalidInputError as error:
            weights.read_error = str(error)  # If a later read succeeded, its features would be 0.
            return
        self._has_array = (labels.row_ids is None and not labels.may_hide_ids) or labels.row_coordinates == ()
        for item in (coordinates := labels.row_coordinates or ()):
            if is_counter(item.labels):  # One from 1 also meets one from 0.
                numbers = map(str, range(len(item.labels) + 1))
                (self._numbers if has_ids(coordinates, len(item.labels)) else self._names).update(numbers)
            else:
                self._names.update(item.labels)
        names = [name for name in labels.row_ids or [] if name != self._intercept]
        self._names.update(names)
        if labels.row_ids is None or (names and is_counter(names)):
            self._has_unnamed_table = True


def apply_read_settings(
    scoring: ScoringOptions, features: Sequence[Factor], weights: Sequence[Factor]
) -> None:
    """Call it before any read. With missing_weights, a column that no model lists is then read as 0."""
    for factor in (*features, *weights):
        factor.has_as_float = scoring.as_float
    # The zeros of public features would show workers which columns the private models use.
    if scoring.missing_weights and not (scoring.match_by_position or scoring.features_options["public"]):
        used_columns = UsedColumns(weights, scoring.intercept)
        for factor in features:
            factor.used_columns = used_columns
    elif not (scoring.missing_weights or scoring.match_by_position):
        listed_columns = UsedColumns(weights, scoring.intercept)
        for factor in features:
            factor.listed_columns = listed_columns
