"""Evidence that the first row or the first column of a sample holds labels that are plain numbers.

The evidence only refuses a file, and never chooses its layout.
"""

import itertools
import re
from collections.abc import Sequence

import numpy as np

from privmm.client.formats.columns import is_id_name
from privmm.errors import InvalidInputError

_MIN_CONSECUTIVE_COUNT = 5
_MIN_INCREASING_COUNT = 8
_MIN_LONG_ID_COUNT = 5
_MIN_COMPARED_COUNT = 20
_MIN_CODE = 100
"""Years and codes start here. Smaller numbers are often consecutive by chance."""
_INTEGER_PATTERN = re.compile(r"[0-9]{1,40}")
_PLAIN_NUMBER_PATTERN = re.compile(r"[-+]?[0-9]{1,40}([.,][0-9]*)?([eE][-+]?[0-9]{1,2})?")
_CODE_PATTERN = re.compile(r"[0-9]{3,}([.,][0-9]+)?")
_YEAR_PATTERN = re.compile(r"(19|20)[0-9]{2}")
_HASH_NAME_PATTERN = re.compile(r"(md5|sha(1|224|256|384|512))(?![0-9])", re.IGNORECASE)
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


def check_short_labels(description: str, line_number: int, values: list[list[str]]) -> None:
    """Refuse a first line of distinct integers that differs in kind from the lines below it."""
    first, others = values[0], values[1:]
    if not 1 < len(set(first)) == len(first) or not all(map(_INTEGER_PATTERN.fullmatch, first)):
        return
    numbers = sorted(map(int, first))
    other_numbers = np.array([[_parse_number(cell) for cell in row] for row in others])
    is_above_fractions = len(others) > 1 and ((other_numbers % 1 != 0).mean(axis=0) > 0.5).all()
    is_largest = other_numbers.size >= _MIN_COMPARED_COUNT and numbers[0] > np.abs(other_numbers).max()
    has_positions = len(first) > 2 and numbers == list(range(1, len(first) + 1)) and len(others) > 1
    is_only_sequence = has_positions and not (np.diff(np.sort(other_numbers)) == 1).all(axis=1).any()
    if is_above_fractions or is_largest or is_only_sequence:
        raise InvalidInputError(
            f"{description}: the numbers of line {line_number} differ in kind from the others, as a header "
            "does. Set header=True if they are the column names, or header=False if they are data."
        )


def may_be_header(row_ids: Sequence[str]) -> bool:
    """Return whether the first ID has a word such as `mrn` or `md5`, and another form than the other IDs.

    The result must not depend on the values, because workers can see which products are refused.
    """
    if len(row_ids) < 2:
        return False
    first_pattern, second_pattern = (re.sub(r"\d+", "0", row_id) for row_id in row_ids[:2])
    if second_pattern.endswith("0") and first_pattern.startswith(second_pattern):
        suffix_words = re.split(r"[\W_]", first_pattern.removeprefix(second_pattern))
        if not any(map(is_id_name, suffix_words)) and not _HASH_NAME_PATTERN.search(row_ids[0]):
            return False  # The first ID only has a suffix, as patient_001a does above patient_002.
    letters, *other_letters = (re.sub(r"\d", "", row_id) for row_id in row_ids)
    form, *other_forms = (re.sub(r"\d+", "0", re.sub(r"[^\W\d_]+", "a", row_id)) for row_id in row_ids)
    # IDs such as patient_7 and control_12 differ only in their prefixes.
    has_id_word = any(map(is_id_name, re.split(r"[\W_]", letters))) and form not in other_forms
    if letters in other_letters or not (has_id_word or _HASH_NAME_PATTERN.search(row_ids[0])):
        return False
    if len(other_letters) > 1 and len(set(other_letters)) == 1:
        return True
    return len(row_ids[0]) not in map(len, row_ids[1:])  # Hashes share only their length.


def _parse_number(cell: str) -> float:
    return float(cell.replace(",", ".")) if _PLAIN_NUMBER_PATTERN.fullmatch(cell) else 0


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
