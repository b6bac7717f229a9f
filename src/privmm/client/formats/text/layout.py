"""Recognition of a text table's delimiter, header, row IDs and number format from its first lines."""

import io
import re
from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass

from privmm.client.formats.columns import ColumnSelection, select_columns
from privmm.client.formats.names import format_names
from privmm.client.formats.options import ReadSettings
from privmm.client.formats.text.delimiter import check_decimal_commas, detect_delimiter
from privmm.client.formats.text.header import Record, split_header
from privmm.client.formats.text.numbers import (
    QUANTITY_PATTERN,
    ZERO_PADDED_PATTERN,
    NumberFormat,
    detect_number_format,
    is_label,
)
from privmm.client.formats.text.numeric_labels import (
    check_first_column,
    check_first_row,
    check_short_labels,
    may_be_header,
)
from privmm.client.formats.text.quoting import convert_escapes, create_parser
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
    may_hide_header: bool
    """Whether a first row with an ID may be a header of numbers, such as `mrn_sha256,48,50`."""


def detect_layout(
    description: str, lines: Sequence[str], first_line: int, options: ReadSettings
) -> TextLayout:
    """Return the layout of a file, given a sample of its lines that starts at line first_line."""
    given_delimiter = options.get("delimiter")
    if lines and (declaration := re.fullmatch(r'"?sep=(.)"?\n?', lines[0])):
        given_delimiter, lines, first_line = given_delimiter or declaration[1], lines[1:], first_line + 1
    delimiter = given_delimiter or detect_delimiter(lines, options)
    records = _parse_records(lines, first_line, delimiter)
    names, rows = split_header(description, records, delimiter, options)
    filled_rows = [row for row in rows if any(row.cells)]
    field_count = len(names or rows[0].cells)
    if names:
        unnamed_columns = [index for index, name in enumerate(names) if not name and rows]
    else:  # A delimiter may end every line.
        unnamed_columns = [field_count - 1] if len(rows) > 1 else []
    empty_columns = [index for index in unnamed_columns if not any(row.get_cell(index) for row in rows)]
    selection = select_columns(
        description,
        names or [f"#{index}" for index in range(field_count)],
        lambda index: _has_labels(description, filled_rows, index),
        options if names else {**options, "used_columns": None},
        empty_columns=empty_columns,
        has_only_text=lambda index: _has_only_text(filled_rows, index, options),
    )
    indexes = selection.value_indexes[:_SAMPLE_COLUMN_COUNT]
    values = [[row.get_cell(index) for index in indexes] for row in filled_rows]
    if names and options.get("header") is None:
        skip_count = filled_rows[0].line_number - 1 if filled_rows else first_line
        _check_single_header(description, selection.value_names, skip_count)
    if filled_rows and not given_delimiter and delimiter == ",":
        data_lines = [row.first_line for row in filled_rows]
        if not names and len(indexes) == 2:
            check_decimal_commas(description, data_lines, options)
        elif names and any(", " in line for line in lines[: rows[0].line_number - first_line][-1:]):
            # The header may be one name, such as `risk, 10 years`, which a space would also split.
            check_decimal_commas(description, data_lines, {}, "delimiter=';'")
    if names and filled_rows and field_count == 1 and not given_delimiter:
        data_lines = [lines[row.line_number - first_line] for row in filled_rows]
        _check_final_spaces(description, names[0], data_lines)
    may_hide_ids = selection.may_hide_ids and selection.id_index is None and len(indexes) > 1
    if len(values) > 1 and may_hide_ids:
        check_first_column(description, indexes[0], values)
    if len(values) > 1 and len(indexes) >= (2 if names else 1) and options.get("header") is None:
        location = description, filled_rows[0].line_number
        check_first_row(*location, values, names is not None, selection.id_index is not None)
        if not names and not options.get("is_weights"):  # A row too many in weights fails the alignment.
            check_short_labels(*location, values)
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
    may_hide_header = False
    if not names and selection.id_index is not None and options.get("header") is None:
        may_hide_header = may_be_header([row.get_cell(selection.id_index) for row in filled_rows])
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
        may_hide_header,
    )


def _parse_records(lines: Sequence[str], first_line: int, delimiter: str) -> list[Record]:
    """Return the records that follow any leading blank lines."""
    parser = create_parser(
        io.StringIO(convert_escapes("".join(lines), delimiter)), delimiter, is_strict=False
    )
    records: list[Record] = []
    line_number = first_line
    for cells in parser:
        raw_line = lines[line_number - first_line]
        line, indent_length = raw_line.strip(" \n"), len(raw_line) - len(raw_line.lstrip(" "))
        space_count = "".join(raw_line.split('"')[::2]).count(" ") if delimiter == " " else 0
        if delimiter == " " and line.startswith("# "):  # The mark of a comment is no cell.
            cells = [f"# {cells[1]}", *cells[2:]]
        if records or line:
            records.append(
                Record(line_number, [cell.strip() for cell in cells], line, space_count, indent_length)
            )
        line_number = first_line + parser.line_num
    return records


def _check_single_header(description: str, value_names: list[str], skip_count: int) -> None:
    """The upper row of a two-level header repeats a name, or leaves it out, above each group of columns."""
    if names := [name for name, count in Counter(value_names).items() if count > 1 or not name]:
        raise InvalidInputError(
            f"{description} has duplicate or empty column names ({format_names(names)}), as a title or a "
            f"header of two rows does. Set skip_rows={skip_count} for a title, and also header=True if the "
            "next row holds the names. Or set only header=True to keep these names."
        )


def _check_final_spaces(description: str, name: str, lines: list[str]) -> None:
    """Refuse one column whose `lines` each end in as many spaces as its `name` has."""
    if {len(line.rstrip("\n")) - len(line.rstrip(" \n")) for line in lines} == {name.count(" ") or None}:
        raise InvalidInputError(
            f"{description}: {name!r} is one name, or several above empty cells that spaces separate. "
            "Set delimiter=',' if it is one, or else delimiter=' '."
        )


def _has_only_text(rows: list[Record], index: int, options: ReadSettings) -> bool:
    if options.get("omits_empty_columns") and not any(row.get_cell(index) for row in rows):
        return True
    has_number = any(QUANTITY_PATTERN.fullmatch(row.get_cell(index)) for row in rows)
    return not has_number and any(is_label(row.get_cell(index)) for row in rows)


def _has_labels(description: str, rows: list[Record], index: int) -> bool:
    """Return whether a column holds row IDs, judging by its cells."""
    padded_rows = [row for row in rows if ZERO_PADDED_PATTERN.match(row.get_cell(index))]
    label_rows = [row for row in rows if is_label(row.get_cell(index))]
    if padded_rows:
        other_cells = (cell for row in rows for cell in row.cells[index + 1 : _SAMPLE_COLUMN_COUNT])
        if not any(map(ZERO_PADDED_PATTERN.match, other_cells)):
            return True
    elif not label_rows or not any(QUANTITY_PATTERN.fullmatch(row.get_cell(index)) for row in rows):
        return bool(label_rows)
    row = (padded_rows or label_rows)[0]
    raise InvalidInputError(
        f"{description}, line {row.line_number}: {row.cells[index]!r} is not a plain number, but other cells "
        f"may be. Set id_column={index} if its column holds row IDs, id_column=False if it holds values, "
        "or skip_rows if a title precedes the header."
    )
