"""Recognition of a text table's delimiter, header, row IDs and number format from its first lines."""

import re
from collections import Counter
from collections.abc import Sequence

import pyarrow as pa

from privmm.client.formats.columns import is_id_name, select_columns
from privmm.client.formats.names import format_names, is_counter, is_feature_id_name
from privmm.client.formats.options import ReadSettings
from privmm.client.formats.text.delimiter import check_single_column, detect_delimiter
from privmm.client.formats.text.header import describe_second_header, find_header, get_rows, parse_names
from privmm.client.formats.text.numbers import (
    QUANTITY_PATTERN,
    ZERO_PADDED_PATTERN,
    NumberFormat,
    detect_number_format,
    has_decimal_commas,
    is_label,
)
from privmm.client.formats.text.quoting import Record, parse_records
from privmm.errors import InvalidInputError

_SAMPLE_COLUMN_COUNT = 200


class TextLayout:
    def __init__(
        self, description: str, lines: Sequence[str], first_line: int, options: ReadSettings
    ) -> None:
        """`lines` are a sample of the file that starts at line `first_line`."""
        given_delimiter = options.get("delimiter")
        if lines and (declaration := re.fullmatch(r'"?sep=(.)"?\n?', lines[0])):
            given_delimiter, lines, first_line = given_delimiter or declaration[1], lines[1:], first_line + 1
        delimiter = self.delimiter = given_delimiter or detect_delimiter(lines, options)
        records = parse_records(lines, first_line, delimiter)
        header = find_header(description, records, delimiter, options)
        rows = get_rows(records, header, options)
        filled_rows = [row for row in rows if any(row.cells)]
        names = parse_names(description, header.record, filled_rows, delimiter, options) if header else None
        field_count = len(names or rows[0].cells)
        self.names, self.field_count = names, field_count
        if names:
            unnamed_columns = [index for index, name in enumerate(names) if not name and rows]
        else:  # A delimiter may end every line.
            unnamed_columns = [field_count - 1] if len(rows) > 1 else []
        empty_columns = [index for index in unnamed_columns if not any(row.get_cell(index) for row in rows)]
        reader = self.reader = select_columns(
            description,
            names or [f"#{index}" for index in range(field_count)],
            lambda index: any(_is_text(row.get_cell(index)) for row in filled_rows),
            options if names else {**options, "used_columns": None, "listed_columns": None},
            empty_columns=empty_columns,
            has_only_text=lambda index: _has_only_text(filled_rows, index, options),
            counter_columns=[0] if is_counter([row.cells[0] for row in filled_rows]) else [],
        )
        if header and options.get("header") is None:
            _check_single_header(description, reader.column_names or [], header.record.line_number)
            reader.ambiguous_features = describe_second_header(filled_rows, reader)
        if filled_rows and not given_delimiter:
            header_line = header.record.raw_line if header else None
            data_lines = [row.raw_line for row in filled_rows]
            check_single_column(description, header_line, data_lines, delimiter, options)
        self._find_used_columns(filled_rows, options)
        # The codes decide which values of a long table are read, so its pass scans them first.
        indexes = [] if options.get("long") else self.used_indexes
        other_indexes = set(range(field_count)) - {*indexes, reader.id_index}
        other_cells = [row.cells[i] for row in rows for i in other_indexes if "," in row.get_cell(i)]
        has_commas = has_decimal_commas(pa.array(other_cells, pa.string()))
        cells = ((row.line_number, row.get_cell(i)) for row in rows for i in indexes[:_SAMPLE_COLUMN_COUNT])
        self.set_number_format(detect_number_format(description, cells, has_commas, delimiter, options))
        self._apply_header(header.ambiguity if header else None, options)
        self.empty_columns = [index for index in empty_columns if index != reader.id_index]
        self.skips_empty_rows = reader.id_index is not None or bool(options.get("skip_empty_rows"))
        """Without row IDs, a row of empty cells may be a row of missing values."""
        self.empty_space_row = (
            " " * (field_count - 1) + "\n" if delimiter == " " and field_count > 1 else None
        )
        """The line of such a row, if spaces delimit it. The parser merges them, as if the line were blank."""
        self.keeps_blank_lines = (
            field_count == 1
            and options.get("fill_missing") is not None
            and not options.get("skip_empty_rows")
        )
        """Whether blank lines at either end are rows, as the missing values of a single column are."""
        self.first_data_line = rows[0].line_number if rows else first_line + len(lines)
        if self.keeps_blank_lines and len(rows) == len(records):  # No header or title precedes the rows.
            self.first_data_line = first_line
        self.allows_extra_delimiters = (
            any(len(row.cells) != field_count for row in filled_rows[:1])
            or field_count - 1 in empty_columns
            or all(row.get_cell(field_count - 1) for row in filled_rows)
        )
        """False if the last column has empty cells, so that an extra one may mean that a row is shifted."""

    def _find_used_columns(self, rows: list[Record], options: ReadSettings) -> None:
        reader, names, has_default_id = self.reader, self.names, options.get("id_column") is None
        id_name, indexes = reader.row_id_name, reader.value_indexes
        is_declared = id_name is None or is_id_name(id_name) or is_feature_id_name(id_name)
        if has_default_id and reader.id_index is not None and not is_declared:
            _check_text_column(reader.description, rows, reader.id_index)
        self.used_indexes = [i for i in indexes if not names or names[i] not in reader.unused_names]
        may_hide_ids = has_default_id and reader.id_index is None and len(indexes) > 1
        self.possible_id_index = indexes[0] if may_hide_ids and indexes[0] in self.used_indexes[:1] else None
        """The first column, if only the sample shows that it holds values. A later line may refute that."""

    def set_number_format(self, number_format: NumberFormat) -> None:
        self.number_format = number_format
        self.reader.number_marks = {","} if number_format.has_decimal_commas else set()

    def _apply_header(self, ambiguity: str | None, options: ReadSettings) -> None:
        """Make the columns bare without a header, or record which match must prove an ambiguous one."""
        reader = self.reader
        if self.names is None:
            reader.column_names = reader.row_id_name = None
            reader.is_headerless_text = True
            # numpy.savetxt writes an array, and a single column has no room for IDs.
            if options.get("header") is None or self.field_count == 1:
                reader.unproven_rows = None
        elif ambiguity and options.get("is_weights") and all(map(is_label, self.names)):
            reader.unproven_rows = ambiguity  # As a comment, it would leave the same values.
        else:
            reader.unproven_columns = ambiguity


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
