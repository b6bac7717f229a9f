"""Evidence that the first row or the first column of a text table holds labels that are plain numbers.

The evidence only refuses a file, and never chooses its layout.
"""

import itertools
import re
from collections.abc import Sequence

_INTEGER_PATTERN = re.compile(r"[0-9]{1,40}")
_CODE_PATTERN = re.compile(r"[0-9]{3,}([.,][0-9]+)?")
_MIN_CONSECUTIVE_COUNT = 5
_MIN_INCREASING_COUNT = 8
_MIN_CODE = 100
"""Years and codes start here. Smaller numbers are often consecutive by chance."""
_MIN_LONG_ID_DIGIT_COUNT = 5
_MIN_LONG_ID_COUNT = 5


def describe_counting(cells: Sequence[str], next_cells: Sequence[str]) -> str | None:
    """Describe a row or a column that counts up, unless the next one does so too."""
    return None if _describe_steps(next_cells) else _describe_steps(cells)


def _describe_steps(cells: Sequence[str]) -> str | None:
    if len(cells) < 2 or not all(map(_INTEGER_PATTERN.fullmatch, cells)):
        return None
    steps = {int(second) - int(first) for first, second in itertools.pairwise(cells)}
    if steps == {1} and (len(cells) >= _MIN_CONSECUTIVE_COUNT or int(cells[0]) >= _MIN_CODE):
        return "consecutive integers"
    return "increasing integers" if len(cells) >= _MIN_INCREASING_COUNT and min(steps) > 0 else None


def describe_codes(cells: Sequence[str], other_cells: Sequence[str]) -> str | None:
    """Describe a row of distinct codes, each with two digits more than any other value."""
    if len(set(cells)) < max(2, len(cells)) or not all(map(_CODE_PATTERN.fullmatch, cells)):
        return None
    is_apart = min(map(_count_digits, cells)) >= max(map(_count_digits, other_cells), default=0) + 2
    return "numbers far above all others" if is_apart else None


def describe_long_ids(cells: Sequence[str], other_cells: Sequence[str]) -> str | None:
    """Describe a column of distinct integers of one length, which no other value reaches."""
    if len(set(cells)) < max(_MIN_LONG_ID_COUNT, len(cells)) or len(set(map(len, cells))) > 1:
        return None
    max_other_length = max(_MIN_LONG_ID_DIGIT_COUNT - 1, *map(_count_digits, other_cells))
    is_apart = all(map(_INTEGER_PATTERN.fullmatch, cells)) and len(cells[0]) > max_other_length
    return f"distinct integers of {len(cells[0])} digits" if is_apart else None


def _count_digits(cell: str) -> int:
    """Count those before the decimal mark. A number with an exponent may have any count."""
    match = re.fullmatch(r"\D?([0-9]*)([.,][0-9]*)?", cell)
    return len(match[1]) if match else len(cell)
