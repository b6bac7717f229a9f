"""Evidence that the first row or the first column of a sample holds labels that are plain numbers.

The evidence only refuses a file, and never chooses its layout.
"""

import itertools
import re
from collections.abc import Sequence

from privmm.errors import InvalidInputError

_MIN_CONSECUTIVE_COUNT = 5
_MIN_INCREASING_COUNT = 8
_MIN_LONG_ID_COUNT = 5
_MIN_CODE = 100
"""Years and codes start here. Smaller numbers are often consecutive by chance."""
_INTEGER_PATTERN = re.compile(r"[0-9]{1,40}")
_CODE_PATTERN = re.compile(r"[0-9]{3,}([.,][0-9]+)?")
_YEAR_PATTERN = re.compile(r"(19|20)[0-9]{2}")
_LONG_ID_PATTERN = re.compile(r"[0-9]{5,}")


def check_first_column(description: str, index: int, values: list[list[str]]) -> None:
    cells, other_cells = [row[0] for row in values], [cell for row in values for cell in row[1:]]
    has_long_ids = len(cells) >= _MIN_LONG_ID_COUNT and len(set(map(len, cells))) == 1
    if _counts_up(cells, [row[1] for row in values]) or (
        has_long_ids and _stands_out(cells, _LONG_ID_PATTERN, other_cells, 1)
    ):
        raise InvalidInputError(
            f"{description}: the numbers of column {index} (zero-based) look like row IDs. "
            f"Set id_column={index} if they are, or id_column=False if they are values."
        )


def check_first_row(
    description: str, line_number: int, values: list[list[str]], has_header: bool, has_ids: bool
) -> None:
    other_cells = [cell for row in values[1:] for cell in row]
    margin = 1 if len(values[0]) > 2 and not has_header else 2
    has_codes = len(values[0]) > 1 and _stands_out(values[0], _CODE_PATTERN, other_cells, margin)
    has_years = all(map(_YEAR_PATTERN.fullmatch, values[0])) and not any(
        map(_YEAR_PATTERN.fullmatch, other_cells)
    )
    # Among labelled weights, one feature's are often far above the others'.
    if ((has_codes or has_years) and not (has_header and has_ids)) or _counts_up(values[0], values[1]):
        skip_advice = f" and skip_rows={line_number - 1}" if has_header else ""
        raise InvalidInputError(
            f"{description}: the numbers of line {line_number} look like a header of years or codes. Set "
            f"header=True{skip_advice} if they are the column names, or header={has_header} if they are data."
            " If they are neither, remove the line."
        )


def _counts_up(cells: Sequence[str], next_cells: Sequence[str] = ()) -> bool:
    """Return whether a row or a column counts up, and the next one does not."""
    if len(cells) < 2 or not all(map(_INTEGER_PATTERN.fullmatch, cells)) or _counts_up(next_cells):
        return False
    steps = {int(second) - int(first) for first, second in itertools.pairwise(cells)}
    if steps == {1}:
        return len(cells) >= _MIN_CONSECUTIVE_COUNT or int(cells[0]) >= _MIN_CODE
    return len(cells) >= _MIN_INCREASING_COUNT and min(steps) > 0


def _stands_out(cells: list[str], pattern: re.Pattern[str], other_cells: list[str], digit_count: int) -> bool:
    """Return whether `cells` are distinct, and each has `digit_count` more digits than any other."""
    if len(set(cells)) < len(cells) or not all(map(pattern.fullmatch, cells)):
        return False
    return min(map(_count_digits, cells)) >= max(map(_count_digits, other_cells)) + digit_count


def _count_digits(cell: str) -> int:
    """Count those before the decimal mark. A number with an exponent counts with its whole length."""
    match = re.fullmatch(r"\D?([0-9]*)([.,][0-9]*)?", cell)
    return len(match[1]) if match else len(cell)
