"""What the readers of a call's inputs learn from its other inputs and from its options."""

import threading
from collections.abc import Sequence

from privmm.client.formats.names import is_counter
from privmm.client.scoring.factors import Factor
from privmm.client.scoring.options import ScoringOptions
from privmm.errors import InvalidInputError


class UsedColumns:
    """The row IDs of all weights. It reads a further model only for a name that it has not yet seen."""

    def __init__(self, weights: Sequence[Factor], intercept: str | None) -> None:
        self._unread_weights, self._intercept = list(weights), intercept
        self._names: set[str] = set()
        self._has_array = self._has_unnamed_table = False
        self._lock = threading.Lock()

    def __contains__(self, name: object) -> bool:
        with self._lock:
            while not self._is_used(str(name)) and self._unread_weights:
                self._read_names(self._unread_weights[-1])
                self._unread_weights.pop()
            return self._is_used(str(name))

    def _is_used(self, name: str) -> bool:
        """An array meets any columns by position, and a table without names only numbered ones."""
        return name in self._names or self._has_array or (self._has_unnamed_table and name.isdecimal())

    def _read_names(self, weights: Factor) -> None:
        try:
            labels, _ = weights.read_source_labels()
        except InvalidInputError as error:
            weights.read_error = str(error)  # If a later read succeeded, its features would be 0.
            return
        self._has_array = labels.row_ids is None and not labels.may_hide_ids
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
