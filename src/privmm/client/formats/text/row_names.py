"""Rows of one cell more than the header: R's row names, or a final delimiter."""

import re
from itertools import pairwise

from privmm.client.formats.text.numbers import is_label
from privmm.client.formats.text.quoting import Record
from privmm.errors import InvalidInputError

_SPLIT_NUMBER_PATTERN = re.compile(r"(.*\s)?[-+]?\d+,\d+|[-+]?\d{1,3} \d{3}([.,]\d+)?")


def detect_row_names(description: str, header: Record, rows: list[Record], delimiter: str) -> bool:
    """Return whether each of `rows` starts with a cell that `header` does not name."""
    if not rows:
        return False
    name_count = len(header.cells)
    if delimiter == " " and _may_merge_empty_cells(header, rows):
        raise InvalidInputError(
            f"{description}, line {rows[0].line_number}: consecutive spaces may enclose an empty cell after "
            "a row name. Set row_names=True if they do, or row_names=False if they are padding."
        )
    if any(len(row.cells) != name_count + 1 for row in rows):
        return False
    has_last_cells = [bool(row.cells[-1]) for row in rows]
    if header.starts_with_quote and all(row.starts_with_quote for row in rows) and any(has_last_cells):
        return True
    may_be_title = name_count == 1 and not (delimiter.isspace() or is_label(rows[0].cells[0]))
    if all(has_last_cells) and not may_be_title and not all(_may_split_number(r, delimiter) for r in rows):
        return True
    raise InvalidInputError(
        f"{description}, line {rows[0].line_number} has {name_count + 1} fields, but line "
        f"{header.line_number} has {name_count}. Set row_names=True if each row starts with its name, as "
        "R's write.table writes it, or row_names=False if each ends with a delimiter. "
        f"If line {header.line_number} is a title, set skip_rows={header.line_number} and header."
    )


def _may_merge_empty_cells(header: Record, rows: list[Record]) -> bool:
    """The parser merges a run of spaces. Return whether `rows` would otherwise have row names."""
    name_count = len(header.cells)
    if "  " in _remove_quoted_text(header) or all(len(row.cells) > name_count for row in rows):
        return False
    return all(
        _remove_quoted_text(row).count(" ") == name_count and not row.raw_line.startswith(" ") for row in rows
    )


def _remove_quoted_text(record: Record) -> str:
    return '""'.join(record.raw_line.split('"')[::2])


def _may_split_number(row: Record, delimiter: str) -> bool:
    """Return whether a delimiter in `row` may be a decimal comma or a thousands separator."""
    if row.starts_with_quote or (delimiter != " " and is_label(row.cells[0].rpartition(" ")[2])):
        return False
    return any(_SPLIT_NUMBER_PATTERN.fullmatch(delimiter.join(pair)) for pair in pairwise(row.cells))
