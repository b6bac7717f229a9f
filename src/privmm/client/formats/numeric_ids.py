"""Evidence that a first column of plain numbers, which the default rules read as values, holds row IDs."""

import itertools
import re
from collections.abc import Iterator, Sequence

from privmm.errors import InvalidInputError

_ID_PATTERN = re.compile(r"[0-9]{1,40}")
_MIN_CONSECUTIVE_COUNT = 5
_MIN_INCREASING_COUNT = 8
_MIN_LONG_ID_DIGIT_COUNT = 5
_MIN_LONG_ID_COUNT = 5


def _find_id_pattern(cells: Sequence[str]) -> str | None:
    if not all(map(_ID_PATTERN.fullmatch, cells)) or len(set(cells)) < len(cells):
        return None
    steps = [int(second) - int(first) for first, second in itertools.pairwise(cells)]
    if len(cells) >= _MIN_CONSECUTIVE_COUNT and set(steps) == {1}:
        return "consecutive integers"
    if len(cells) >= _MIN_INCREASING_COUNT and min(steps) > 0:
        return "increasing integers"
    return None


def check_numeric_ids(description: str, index: int, columns: Iterator[Sequence[str]]) -> None:
    """Refuse a sample whose first column, number `index` of the file, has a pattern that the next lacks."""
    first, *others = columns
    pattern = _find_id_pattern(first)
    if pattern and _find_id_pattern(others[0]):
        pattern = None
    if pattern is None and _has_long_ids(first, others):
        pattern = f"distinct integers of {len(first[0])} digits"
    if pattern:
        raise InvalidInputError(
            f"{description}: column {index} (zero-based) holds {pattern}, as row IDs do. "
            f"Set id_column={index} if it holds row IDs, or id_column=False if it holds values."
        )


def _has_long_ids(first: Sequence[str], others: Sequence[Sequence[str]]) -> bool:
    """Return whether the first column holds distinct integers of one length, above all other values."""
    if len(first) < _MIN_LONG_ID_COUNT or len(set(first)) < len(first):
        return False
    digit_count = len(first[0])
    long_number = re.compile(rf"[-+]?[0-9]{{{digit_count}}}")
    return (
        digit_count >= _MIN_LONG_ID_DIGIT_COUNT
        and all(len(cell) == digit_count and _ID_PATTERN.fullmatch(cell) for cell in first)
        and not any(long_number.match(cell) for column in others for cell in column)
    )
