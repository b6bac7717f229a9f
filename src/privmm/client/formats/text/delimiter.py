"""Recognition of a text table's delimiter from its first lines."""

import csv
import re
from collections.abc import Sequence
from functools import cache

from privmm.client.formats.options import ReadSettings
from privmm.client.formats.text.numbers import is_label
from privmm.client.formats.text.quoting import collapse_quoted_lines, convert_escapes, create_parser
from privmm.errors import InvalidInputError

_DELIMITERS = "\t;|, "  # In order of precedence: a later one may be part of a number or a name.
_NUMBER_PATTERN = re.compile(r"\s*[-+\u2212]?\d+([.,' ]\d+)*(e[-+]?\d+)?\s*", re.IGNORECASE)
_DECIMAL_COMMA_PATTERN = re.compile(r"-?(0|[1-9]\d*),\d+(e-\d+)?")
_ODD_PAIR_PATTERN = re.compile(r"-0,\d*[1-9]|-?\d+,0\d+")


def detect_delimiter(lines: Sequence[str], options: ReadSettings) -> str:
    """Return the delimiter that splits off a value in the most records. The header breaks a tie."""
    marks = {options.get("decimal"), options.get("thousands")}

    @cache
    def split_records(text: str) -> list[str]:
        return [line.strip(" \n") for line in collapse_quoted_lines(text).split("\n") if line.strip()]

    def split_line(line: str, delimiter: str) -> list[str]:
        if delimiter in marks and _NUMBER_PATTERN.fullmatch(line):
            return []
        try:
            cells = next(create_parser([line], delimiter))
        except csv.Error:
            return []
        return cells if len(cells) > 1 else []

    def compute_score(delimiter: str) -> tuple[int, bool, bool]:
        records = split_records(convert_escapes("".join(lines), delimiter))
        has_values = [
            delimiter in line and not all(map(is_label, split_line(line, delimiter))) for line in records
        ]
        header_index = has_values.index(True) - 1 if any(has_values) else len(records) - 1
        splits_header = header_index >= 0 and bool(split_line(records[header_index], delimiter))
        return (
            sum(has_values),
            splits_header and (any(has_values) or delimiter != " "),
            delimiter not in marks,
        )

    scores = {delimiter: compute_score(delimiter) for delimiter in _DELIMITERS}
    delimiter = max(scores, key=scores.__getitem__)
    if any(scores[delimiter][:2]):
        return delimiter
    return ";" if "," in marks else ","  # The table has one column.


def has_other_delimiter(description: str, lines: Sequence[str], options: ReadSettings) -> bool:
    """Return whether the `lines` of a .tsv file have no tab, and are not one column below a name."""
    rows = [line.strip() for line in lines if line.strip() and not line.startswith("#")]
    if not rows or any("\t" in line for line in lines):
        return False
    values = rows[1:]
    if values and "," in rows[0] and is_label(rows[0]) and all(map(_NUMBER_PATTERN.fullmatch, values)):
        has_one_comma = all(value.count(",") == 1 for value in values)
        # A writer that puts a space after its delimiter does so in every line.
        if has_one_comma and (", " in rows[0] or "," in (options.get("decimal"), options.get("thousands"))):
            return False
        if has_one_comma:
            _check_decimal_commas(description, values, options)
    return any(all(mark in row for row in rows) for mark in ",;|")


def check_single_column(
    description: str, header_line: str | None, lines: Sequence[str], delimiter: str, options: ReadSettings
) -> None:
    """Refuse `lines` of data that are valid both as one column and as several."""
    cells = [line.strip() for line in lines]
    if header_line is None:
        if delimiter == ",":
            _check_decimal_commas(description, cells, options)
    elif delimiter == "," and ", " in header_line and all(map(_DECIMAL_COMMA_PATTERN.fullmatch, cells)):
        raise InvalidInputError(
            f"{description}: the line {cells[0]!r} is one number or two. Set delimiter=';' or delimiter=','."
        )
    elif delimiter not in header_line:
        final_space_counts = {len(line) - len(line.rstrip(" ")) for line in lines}
        space_count = header_line.strip().count(" ")
        # The header need not name a column of row IDs. Padding would also follow the header.
        has_ids = final_space_counts == {space_count + 1} and not header_line.endswith(" ")
        if has_ids or final_space_counts == {space_count} != {0}:
            raise InvalidInputError(
                f"{description}: {header_line!r} names one column, or is above empty cells that spaces "
                "separate. Set delimiter=',' if it is one, or else delimiter=' '."
            )


def _check_decimal_commas(description: str, lines: Sequence[str], options: ReadSettings) -> None:
    """Refuse lines such as `1,5` if decimals are valid, or if one is unlike two integers, as `1,05` is."""
    may_be_decimals = options.get("expects_decimals") or any(map(_ODD_PAIR_PATTERN.fullmatch, lines))
    has_id_column = options.get("id_column") is not None and options["id_column"] is not False
    if may_be_decimals and not has_id_column and all(map(_DECIMAL_COMMA_PATTERN.fullmatch, lines)):
        raise InvalidInputError(
            f"{description}: the line {lines[0]!r} is one number or two. Set decimal=',' or delimiter=','."
        )
