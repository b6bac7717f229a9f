"""The division of a text table's first records into titles, a header and data."""

import re
from itertools import pairwise
from typing import NamedTuple

from privmm.client.formats.columns import is_id_name
from privmm.client.formats.names import format_names, is_counter
from privmm.client.formats.options import ReadOptions
from privmm.client.formats.text.numbers import QUANTITY_PATTERN, ZERO_PADDED_PATTERN, is_label
from privmm.errors import InvalidInputError

_COMMENT_PATTERN = re.compile(r"#(\s|#|$)")
_SPLIT_NUMBER_PATTERN = re.compile(r"(.*\s)?[-+]?\d+,\d+|[-+]?\d{1,3} \d{3}([.,]\d+)?")


class Record(NamedTuple):
    line_number: int
    cells: list[str]
    first_line: str

    def get_cell(self, index: int) -> str:
        return self.cells[index] if index < len(self.cells) else ""


def split_header(
    description: str, records: list[Record], delimiter: str, options: ReadOptions
) -> tuple[list[str] | None, list[Record]]:
    """Return the column names, if any, and the data records."""
    if not any(cell for record in records for cell in record.cells):
        raise InvalidInputError(f"{description} holds no table. Export it again, or correct skip_rows.")
    has_header = options.get("header")
    if has_header is not False and options.get("skip_rows") is None:
        records = records[_count_title_records(records) :]
    first, rows = records[0], [row for row in records[1:] if any(row.cells)]
    omits_id_name = bool(rows) and _omits_id_name(first.cells, rows, delimiter)
    if has_header is None:
        # A title is a short row too, and spaces split it into cells.
        if (
            rows
            and not any(records[1].cells)
            and is_label(first.cells[0])
            and (omits_id_name or delimiter == " ")
        ):
            raise _create_header_error(description, first)
        has_r_names = _has_r_names(first, rows, delimiter, omits_id_name)
        has_header = has_r_names or _is_header(description, first, rows)
        omits_id_name &= has_r_names or len(first.cells) > 1 or delimiter.isspace()
    if not has_header:
        return None, records
    return [""] * omits_id_name + [first.cells[0].removeprefix("#").strip(), *first.cells[1:]], records[1:]


def _count_title_records(records: list[Record]) -> int:
    """Count the leading comments, and the titles (at most one filled cell) above a row of names."""
    comment_count = 0
    for index, (record, following) in enumerate(pairwise([*records, Record(0, [], "")])):
        filled_cells = [cell for cell in record.cells if cell]
        precedes_data = len(following.cells) == len(record.cells) and any(
            map(QUANTITY_PATTERN.fullmatch, following.cells[-1:])
        )
        # NumPy writes its header as a comment.
        if _COMMENT_PATTERN.match(record.get_cell(0)) and not (precedes_data and len(record.cells) > 1):
            comment_count = index + 1
        elif filled_cells and (precedes_data or any(record.cells[1:]) or not is_label(filled_cells[0])):
            has_names = _is_name(filled_cells[-1]) or _is_id_header(filled_cells[0])
            # In a single column, only an empty line distinguishes a title from a header above a bad value.
            is_distinct = len(record.cells) > 1 or not any(records[index - 1].cells)
            return index if has_names and is_distinct else comment_count
    return min(comment_count, len(records) - 1)


def _has_r_names(first: Record, rows: list[Record], delimiter: str, omits_id_name: bool) -> bool:
    """R's names may all be numbers, but it quotes them, or writes none above the IDs."""
    if first.first_line == delimiter.join(f'"{cell}"' for cell in first.cells):
        return bool(rows) and not rows[0].first_line.endswith('"') and "," not in first.cells[-1]
    is_short_row = _is_id(first.cells[0]) and not is_label(first.cells[-1])
    return omits_id_name and _is_id(rows[0].cells[0]) and not is_short_row


def _omits_id_name(names: list[str], rows: list[Record], delimiter: str) -> bool:
    """Return whether each row has an ID before its named cells, as R's write.table writes it."""
    if not all(len(row.cells) == len(names) + 1 and row.cells[-1] for row in rows):
        return False
    # The extra cell may also come from a decimal comma or from digit grouping.
    return rows[0].first_line.startswith('"') or not all(
        any(_SPLIT_NUMBER_PATTERN.fullmatch(delimiter.join(pair)) for pair in pairwise(row.cells))
        and (delimiter == " " or not is_label(row.cells[0].rpartition(" ")[2]))
        for row in rows
    )


def _is_header(description: str, first: Record, rows: list[Record]) -> bool:
    corner, next_id = first.cells[0], rows[0].cells[0] if rows else ""
    # Text above a column of text may be data.
    name_count = sum(
        _is_name(cell) and not (rows and all(is_label(row.get_cell(index)) for row in rows))
        for index, cell in enumerate(first.cells)
    )
    number_count = sum(QUANTITY_PATTERN.fullmatch(cell) is not None for cell in first.cells)
    if not corner:
        has_default_names = number_count and is_counter(first.cells[1:], [0])
        is_header = name_count or has_default_names or (number_count and _is_id(next_id))
        is_data = not number_count
    elif is_label(corner):
        is_header = name_count > number_count or (_is_id_header(corner) and not _is_id_header(next_id))
        has_id = any(map(str.isdigit, corner)) and (not rows or is_label(next_id))
        is_data = has_id and name_count <= (0 if rows else 1)  # In a single row, the ID counted as a name.
    else:
        is_header, is_data = False, not name_count and not is_counter(first.cells, [0])
    if not is_header and not is_data:
        raise _create_header_error(description, first)
    return bool(is_header)


def _create_header_error(description: str, first: Record) -> InvalidInputError:
    return InvalidInputError(
        f"{description}, line {first.line_number} ({format_names(first.cells)}) is ambiguous. "
        "Set header=True if it holds column names, header=False if it holds data, "
        "skip_rows if it is a title, or delimiter if its cells were not split."
    )


def _is_id_header(cell: str) -> bool:
    """Return whether a cell names the ID column, unlike the ID `ID_001`."""
    return is_id_name(cell.removeprefix("#").strip()) and not re.search(r"\d", cell)


def _is_id(cell: str) -> bool:
    return is_label(cell) or bool(ZERO_PADDED_PATTERN.match(cell))


def _is_name(cell: str) -> bool:
    return is_label(cell) and any(map(str.isalpha, cell))
