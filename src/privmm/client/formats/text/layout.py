"""Recognition of a text table's delimiter, header, row IDs and number format from its first lines."""

import re
from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass

from privmm.client.formats.columns import FEATURE_ID_NAME, ColumnSelection, is_id_name, select_columns
from privmm.client.formats.names import format_names, is_counter
from privmm.client.formats.options import ReadSettings
from privmm.client.formats.text.delimiter import check_single_column, detect_delimiter
from privmm.client.formats.text.header import describe_second_header, find_header, get_rows, parse_names
from privmm.client.formats.text.numbers import (
    QUANTITY_PATTERN,
    ZERO_PADDED_PATTERN,
    NumberFormat,
    detect_number_format,
    is_label,
)
from privmm.client.formats.text.records import Record, parse_records
from privmm.errors import InvalidInputError

_SAMPLE_COLUMN_COUNT = 200


@dataclass(frozen=True)
class TextLayout:
    delimiter: str
    first_data_line: int
    field_count: int
    names: list[str] | None
    selection: ColumnSelection
    empty_columns: list[int]
    possible_id_index: int | None
    """The first column, if only the sample shows that it holds values. A later line may contradict that."""
    number_format: NumberFormat
    skips_empty_rows: bool
    """Without row IDs, a row of empty cells may be a row of missing values."""
    keeps_blank_lines: bool
    """Whether blank lines at either end are rows, as the missing values of a single column are."""
    allows_extra_delimiters: bool
    """False if the last column has empty cells, so that an extra one may mean that a row is shifted."""
    header_ambiguity: str | None
    """That of Header."""


def detect_layout(
    description: str, lines: Sequence[str], first_line: int, options: ReadSettings
) -> TextLayout:
    """Return the layout of a file, given a sample of its lines that starts at line first_line."""
    given_delimiter = options.get("delimiter")
    if lines and (declaration := re.fullmatch(r'"?sep=(.)"?\n?', lines[0])):
        given_delimiter, lines, first_line = given_delimiter or declaration[1], lines[1:], first_line + 1
    delimiter = given_delimiter or detect_delimiter(lines, options)
    records = parse_records(lines, first_line, delimiter)
    header = find_header(description, records, delimiter, options)
    rows = get_rows(records, header, options)
    filled_rows = [row for row in rows if any(row.cells)]
    names = parse_names(description, header.record, filled_rows, delimiter, options) if header else None
    field_count = len(names or rows[0].cells)
    if names:
        unnamed_columns = [index for index, name in enumerate(names) if not name and rows]
    else:  # A delimiter may end every line.
        unnamed_columns = [field_count - 1] if len(rows) > 1 else []
    empty_columns = [index for index in unnamed_columns if not any(row.get_cell(index) for row in rows)]
    selection = select_columns(
        description,
        names or [f"#{index}" for index in range(field_count)],
        lambda index: any(_is_text(row.get_cell(index)) for row in filled_rows),
        options if names else {**options, "used_columns": None, "listed_columns": None},
        empty_columns=empty_columns,
        has_only_text=lambda index: _has_only_text(filled_rows, index, options),
        counter_columns=[0] if is_counter([row.cells[0] for row in filled_rows]) else [],
    )
    if header and options.get("header") is None:
        _check_single_header(description, selection.value_names, header.record.line_number)
        selection.ambiguous_features = describe_second_header(description, filled_rows, selection)
    if filled_rows and not given_delimiter:
        data_lines = [row.raw_line for row in filled_rows]
        check_single_column(
            description, header.record.raw_line if header else None, data_lines, delimiter, options
        )
    has_default_id = options.get("id_column") is None
    id_name = selection.id_name
    is_declared = id_name is None or is_id_name(id_name) or id_name.lower() == FEATURE_ID_NAME
    if has_default_id and selection.id_index is not None and not is_declared:
        _check_text_column(description, filled_rows, selection.id_index)
    indexes = selection.value_indexes
    may_hide_ids = has_default_id and selection.id_index is None and len(indexes) > 1
    used_indexes = [i for i in selection.value_indexes if not names or names[i] not in selection.unused_names]
    cells = ((row.line_number, row.get_cell(i)) for row in rows for i in used_indexes[:_SAMPLE_COLUMN_COUNT])
    read_indexes = {*used_indexes, selection.id_index}
    other_indexes = [index for index in range(field_count) if index not in read_indexes]
    other_cells = (row.get_cell(index) for row in rows for index in other_indexes)
    is_regular = all(len(row.cells) == field_count for row in filled_rows[:1])
    keeps_blank_lines = (
        field_count == 1 and options.get("fill_missing") is not None and not options.get("skip_empty_rows")
    )
    first_data_line = rows[0].line_number if rows else first_line + len(lines)
    if keeps_blank_lines and len(rows) == len(records):  # Neither a header nor a title precedes the rows.
        first_data_line = first_line
    return TextLayout(
        delimiter,
        first_data_line,
        field_count,
        names,
        selection,
        [index for index in empty_columns if index != selection.id_index],
        indexes[0] if may_hide_ids and indexes[0] in used_indexes[:1] else None,
        detect_number_format(description, cells, other_cells, delimiter, options),
        selection.id_index is not None or bool(options.get("skip_empty_rows")),
        keeps_blank_lines,
        not is_regular
        or field_count - 1 in empty_columns
        or all(row.get_cell(field_count - 1) for row in filled_rows),
        header.ambiguity if header else None,
    )


def _check_single_header(description: str, value_names: list[str], skip_count: int) -> None:
    """The upper row of a two-level header repeats a name, or leaves it out, above each group of columns."""
    if names := [name for name, count in Counter(value_names).items() if count > 1 or not name]:
        raise InvalidInputError(
            f"{description} has duplicate or empty column names ({format_names(names)}), as a title or a "
            f"header of two rows does. Set skip_rows={skip_count} for a title, and also header=True if the "
            "next row holds the names. Or set only header=True to keep these names."
        )


def _has_only_text(rows: list[Record], index: int, options: ReadSettings) -> bool:
    if options.get("omits_empty_columns") and not any(row.get_cell(index) for row in rows):
        return True
    has_number = any(QUANTITY_PATTERN.fullmatch(row.get_cell(index)) for row in rows)
    return not has_number and any(is_label(row.get_cell(index)) for row in rows)


def _is_text(cell: str) -> bool:
    return is_label(cell) or bool(ZERO_PADDED_PATTERN.match(cell))


def _check_text_column(description: str, rows: list[Record], index: int) -> None:
    """Refuse a column that holds row IDs only because of its text, if it may hold values instead."""
    if any(ZERO_PADDED_PATTERN.match(row.get_cell(index)) for row in rows):
        other_cells = (cell for row in rows for cell in row.cells[index + 1 : _SAMPLE_COLUMN_COUNT])
        may_hold_values = any(map(ZERO_PADDED_PATTERN.match, other_cells))
    else:
        may_hold_values = any(QUANTITY_PATTERN.fullmatch(row.get_cell(index)) for row in rows)
    if may_hold_values:
        row = next(row for row in rows if _is_text(row.get_cell(index)))
        raise InvalidInputError(
            f"{description}, line {row.line_number}: {row.cells[index]!r} is not a plain number, but other "
            f"cells may be. Set id_column={index} if its column holds row IDs, id_column=False if it holds "
            "values, or skip_rows if a title precedes the header."
        )
