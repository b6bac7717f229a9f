"""Recognition of a text table's delimiter, header, row IDs and number format from its first lines."""

import csv
import re
from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass, replace
from itertools import pairwise
from typing import NamedTuple

from privmm.client.formats.columns import ColumnSelection, is_id_name, select_columns
from privmm.client.formats.names import format_names, is_counter
from privmm.client.formats.numeric_ids import describe_codes, describe_counting, describe_long_ids
from privmm.client.formats.options import ReadOptions
from privmm.client.formats.text_delimiter import detect_delimiter
from privmm.client.formats.text_numbers import (
    MISSING_PATTERN,
    QUANTITY_PATTERN,
    NumberFormat,
    create_ambiguous_mark_error,
    is_label,
)
from privmm.errors import InvalidInputError

ZERO_PADDED_PATTERN = re.compile(r"^\s*0[0-9]+\s*$")
_SAMPLE_COLUMN_COUNT = 200
_GROUPED_PATTERN = re.compile(r"[-+\u2212]?[1-9]\d{0,2}([.,'\s])\d{3}(?:\1\d{3})*(?:(?!\1)([.,])\d+)?")
_DECIMAL_PATTERN = re.compile(r"[-+\u2212]?\d*([.,])\d+(e[-+]?\d+)?", re.IGNORECASE)


class _Record(NamedTuple):
    line_number: int
    cells: list[str]
    first_line: str


@dataclass(frozen=True)
class TextLayout:
    delimiter: str
    first_data_line: int
    field_count: int
    names: list[str] | None
    selection: ColumnSelection
    empty_columns: list[int]
    number_format: NumberFormat
    is_id_column_detected: bool
    skips_empty_rows: bool
    """Without row IDs, a row of empty cells may be a row of missing values."""


def detect_layout(
    description: str, lines: Sequence[str], first_line: int, options: ReadOptions
) -> TextLayout:
    """Return the layout of a file, given a sample of its lines that starts at line first_line."""
    delimiter = options.get("delimiter")
    if lines and (declaration := re.fullmatch(r'"?sep=(.)"?\n?', lines[0])):
        delimiter, lines, first_line = delimiter or declaration[1], lines[1:], first_line + 1
    delimiter = delimiter or detect_delimiter(description, lines, options)
    records = _parse_records(lines, first_line, delimiter)
    names, rows = _split_header(description, records, delimiter, options)
    field_count = len(names or rows[0].cells)
    if names:
        unnamed_columns = [index for index, name in enumerate(names) if not name and rows]
    else:  # A delimiter may end every line.
        unnamed_columns = [field_count - 1] if len(rows) > 1 else []
    empty_columns = [index for index in unnamed_columns if not any(_get_cell(row, index) for row in rows)]
    filled_rows = [row for row in rows if any(row.cells)]
    selection = select_columns(
        description,
        names or [f"#{index}" for index in range(field_count)],
        lambda index: _has_labels(description, filled_rows, index),
        options,
        empty_columns=empty_columns,
    )
    if names and options.get("header") is None:
        _check_single_header(description, [names[index] for index in selection.value_indexes])
    values = [
        [_get_cell(row, i) for i in selection.value_indexes[:_SAMPLE_COLUMN_COUNT]] for row in filled_rows
    ]
    if len(values) > 1 and selection.may_hide_ids and selection.id_index is None and len(values[0]) > 1:
        _check_first_column(description, selection.value_indexes[0], values)
    if len(values) > 1 and options.get("header") is None:
        _check_first_row(description, filled_rows[0].line_number, values, names is not None)
    if names is None:
        selection = replace(selection, id_name=None)
    return TextLayout(
        delimiter,
        rows[0].line_number if rows else first_line + len(lines),
        field_count,
        names,
        selection,
        [index for index in empty_columns if index != selection.id_index],
        _detect_number_format(description, rows, selection.value_indexes, delimiter, options),
        options.get("id_column") is None,
        selection.id_index is not None or bool(options.get("skip_empty_rows")),
    )


def _check_first_column(description: str, index: int, values: list[list[str]]) -> None:
    cells, next_cells = [row[0] for row in values], [row[1] for row in values]
    other_cells = [cell for row in values for cell in row[1:]]
    if evidence := describe_counting(cells, next_cells) or describe_long_ids(cells, other_cells):
        raise InvalidInputError(
            f"{description}: column {index} (zero-based) holds {evidence}, as row IDs do. "
            f"Set id_column={index} if it holds row IDs, or id_column=False if it holds values."
        )


def _check_first_row(description: str, line_number: int, values: list[list[str]], has_header: bool) -> None:
    evidence = describe_counting(values[0], values[1])
    if evidence and has_header:
        raise InvalidInputError(
            f"{description}, line {line_number} holds {evidence}, as the second of two header rows does. "
            f"Set header=True if it holds data, or header=True and skip_rows={line_number - 1} if it holds "
            "the column names."
        )
    if not has_header and (
        evidence := evidence or describe_codes(values[0], [cell for row in values[1:] for cell in row])
    ):
        raise InvalidInputError(
            f"{description}, line {line_number} holds {evidence}, as a header of years or codes does. "
            "Set header=True if it holds column names, or header=False if it holds data."
        )


def _parse_records(lines: Sequence[str], first_line: int, delimiter: str) -> list[_Record]:
    """Return the records that follow any leading blank lines."""
    parser = csv.reader(lines, delimiter=delimiter, skipinitialspace=True)
    records: list[_Record] = []
    line_number = first_line
    for cells in parser:
        line = lines[line_number - first_line].strip(" \n")
        if records or line:
            records.append(_Record(line_number, [cell.strip() for cell in cells], line))
        line_number = first_line + parser.line_num
    return records


def _split_header(
    description: str, records: list[_Record], delimiter: str, options: ReadOptions
) -> tuple[list[str] | None, list[_Record]]:
    """Return the column names, if any, and the data records."""
    if not any(cell for record in records for cell in record.cells):
        raise InvalidInputError(f"{description} holds no table. Export it again, or correct skip_rows.")
    if options.get("header") is not False and options.get("skip_rows") is None:
        records = records[_count_title_records(records) :]
    first, rows = records[0], records[1:]
    filled_rows = [row for row in rows if any(row.cells)]
    has_header = options.get("header")
    if has_header is None:
        has_header = _has_numeric_names(first, filled_rows, delimiter) or _is_header(
            description, first, filled_rows
        )
    if not has_header:
        return None, records
    names = [first.cells[0].removeprefix("#").strip(), *first.cells[1:]]
    if filled_rows and _omits_id_name(names, filled_rows, delimiter):
        names.insert(0, "")
    return names, rows


def _omits_id_name(names: list[str], rows: list[_Record], delimiter: str) -> bool:
    """Return whether each row has an ID before its named cells, as R's write.table writes it."""
    if not all(len(row.cells) == len(names) + 1 and row.cells[-1] for row in rows):
        return False
    # The extra cell may also come from a decimal comma or from digit grouping.
    split_number = re.compile(r"(.*\s)?[-+]?\d+,\d+|[-+]?\d{1,3} \d{3}([.,]\d+)?")
    return rows[0].first_line.startswith('"') or not all(
        any(split_number.fullmatch(delimiter.join(pair)) for pair in pairwise(row.cells))
        and (delimiter == " " or not is_label(row.cells[0].rpartition(" ")[2]))
        for row in rows
    )


def _check_single_header(description: str, value_names: list[str]) -> None:
    """The upper row of a two-level header repeats a name, or leaves it out, above each group of columns."""
    if names := [name for name, count in Counter(value_names).items() if count > 1 or not name]:
        raise InvalidInputError(
            f"{description} has duplicate or empty column names ({format_names(names)}), as a header of two "
            "rows does. Set skip_rows=1 and header=True to use the second row, or header=True if it is data."
        )


def _count_title_records(records: list[_Record]) -> int:
    """Count the leading comments, and the titles (at most one filled cell) above a row of names."""
    comment_count = 0
    for index, record in enumerate(records):
        filled_cells = [cell for cell in record.cells if cell]
        following = records[index + 1].cells if index + 1 < len(records) else []
        precedes_data = len(following) == len(record.cells) and any(
            map(QUANTITY_PATTERN.fullmatch, following[-1:])
        )
        is_comment = record.cells and re.match(r"#(\s|#|$)", record.cells[0])
        if is_comment and not (precedes_data and len(record.cells) > 1):
            comment_count = index + 1
        elif filled_cells and (precedes_data or any(record.cells[1:]) or not is_label(filled_cells[0])):
            has_names = _is_name(filled_cells[-1]) or _is_id_header(filled_cells[0], records[index + 1 :])
            # In a single column, only an empty line distinguishes a title from a header above a bad value.
            is_distinct = len(record.cells) > 1 or not any(records[index - 1].cells)
            return index if has_names and is_distinct else comment_count
    return min(comment_count, len(records) - 1)


def _has_numeric_names(first: _Record, rows: list[_Record], delimiter: str) -> bool:
    """Return whether the first row is a header of R's, whose names may all be numbers."""
    if not rows or any(row.first_line.endswith('"') for row in rows) or "," in first.cells[-1]:
        return False
    if first.first_line == delimiter.join(f'"{cell}"' for cell in first.cells):
        return rows[0].first_line.startswith('"')
    return (
        not _is_id(first.cells[0])
        and _is_id(rows[0].cells[0])
        and _omits_id_name(first.cells, rows, delimiter)
    )


def _is_header(description: str, first: _Record, rows: list[_Record]) -> bool:
    corner, others = first.cells[0], first.cells[1:]
    if not MISSING_PATTERN.fullmatch(corner):
        corner = corner.removeprefix("#").strip()
    first_id = rows[0].cells[0] if rows else ""
    # Text above a column of text is no evidence of a header.
    name_count = sum(
        _is_name(cell) and not (rows and all(is_label(_get_cell(row, index)) for row in rows))
        for index, cell in enumerate(others, 1)
    )
    number_count = sum(QUANTITY_PATTERN.fullmatch(cell) is not None for cell in others)
    if _is_id_header(corner, rows) or (_is_name(corner) and not number_count and all(map(_is_name, others))):
        return True
    if (not corner and any(map(_is_name, others))) or (is_label(corner) and name_count > number_count):
        return True
    if not corner and others and (is_counter(others, [0]) or _is_id(first_id)):
        return True
    if name_count:
        cause = f"mixes numbers and text such as {next(filter(_is_name, others))!r}"
    elif not corner and number_count:
        cause = "starts with an empty cell, which is a missing value (row 0, column 0) or an unnamed column"
    elif is_label(corner):
        if re.search(r"\d", corner) and (not rows or is_label(first_id)):
            return False
        cause = f"starts with {corner!r}, which is a row ID or a column name"
    elif is_counter(first.cells, [0]):
        cause = "counts from 0, so it is data or the default column names of pandas"
    else:
        return False
    raise InvalidInputError(
        f"{description}, line {first.line_number} {cause}. "
        "Set header=True if it holds column names, header=False if it holds data, or skip_rows for a title."
    )


def _is_id_header(cell: str, rows: list[_Record]) -> bool:
    """Return whether a cell names the ID column, unlike the first of the IDs ID_001, ID_002 or id_a, id_b."""
    next_id = _get_cell(rows[0], 0) if rows else ""
    resembles_next_id = is_id_name(next_id) and (next_id[:3] == cell[:3] or next_id[-3:] == cell[-3:])
    return is_id_name(cell) and not re.search(r"\d", cell) and not resembles_next_id


def _has_labels(description: str, rows: list[_Record], index: int) -> bool:
    """Return whether a column holds row IDs, judging by its cells."""
    padded_rows = [row for row in rows if ZERO_PADDED_PATTERN.match(_get_cell(row, index))]
    label_rows = [row for row in rows if is_label(_get_cell(row, index))]
    if padded_rows:
        other_cells = (cell for row in rows for cell in row.cells[index + 1 : _SAMPLE_COLUMN_COUNT])
        if not any(map(ZERO_PADDED_PATTERN.match, other_cells)):
            return True
    elif not label_rows or not any(QUANTITY_PATTERN.fullmatch(_get_cell(row, index)) for row in rows):
        return bool(label_rows)
    row = (padded_rows or label_rows)[0]
    raise create_ambiguous_id_error(f"{description}, line {row.line_number}", row.cells[index], index)


def create_ambiguous_id_error(location: str, cell: str, index: int) -> InvalidInputError:
    return InvalidInputError(
        f"{location}: {cell!r} is not a plain number, but other cells of column {index} may be. "
        f"Set id_column={index} if the column holds row IDs, or id_column=False if it holds values."
    )


def _detect_number_format(
    description: str, rows: list[_Record], value_indexes: list[int], delimiter: str, options: ReadOptions
) -> NumberFormat:
    decimal, thousands = options.get("decimal"), options.get("thousands")
    if decimal or thousands:
        return NumberFormat(decimal or ("," if thousands == "." else "."), thousands)
    separators: dict[str, tuple[int, str]] = {}  # The first cell that each may group.
    for row in rows:
        for cell in (_get_cell(row, index) for index in value_indexes[:_SAMPLE_COLUMN_COUNT]):
            if match := _GROUPED_PATTERN.fullmatch(cell):
                separators.setdefault(match[1], (row.line_number, cell))
                decimal = decimal or match[2]
            elif match := _DECIMAL_PATTERN.fullmatch(cell):
                decimal = decimal or match[1]
    for separator, (line_number, cell) in separators.items():
        if decimal is None and (separator == "," or (separator == "." and delimiter == ";")):
            raise create_ambiguous_mark_error(f"{description}, line {line_number}", cell, separator)
    thousands = next((separator for separator in separators if separator != (decimal or ".")), None)
    return NumberFormat(decimal or ".", thousands, decimal is None and delimiter == ";")


def _get_cell(record: _Record, index: int) -> str:
    return record.cells[index] if index < len(record.cells) else ""


def _is_id(cell: str) -> bool:
    return is_label(cell) or bool(ZERO_PADDED_PATTERN.match(cell))


def _is_name(cell: str) -> bool:
    return is_label(cell) and any(map(str.isalpha, cell))
