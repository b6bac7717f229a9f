"""The division of a text table's first records into titles, a header and data."""

import re
from collections.abc import Container
from itertools import chain, pairwise
from typing import NamedTuple

from privmm.client.formats.columns import find_unused_names, is_id_name
from privmm.client.formats.names import FEATURE_ID_NAME_PATTERN, format_names, is_counter
from privmm.client.formats.options import ReadSettings, convert_to_list
from privmm.client.formats.text.numbers import (
    MISSING_PATTERN,
    QUANTITY_PATTERN,
    ZERO_PADDED_PATTERN,
    is_label,
)
from privmm.errors import InvalidInputError

_COMMENT_PATTERN = re.compile(r"#(\s|#|$)")
_YEAR_PATTERN = re.compile(r"(19|20)[0-9]{2}")
_WEIGHT_PATTERN = re.compile(r"[-+\u2212].*|0?[.,][0-9]+")
_SODIUM = "Na"
"""A name, although other spellings of it are missing values."""
_SPLIT_NUMBER_PATTERN = re.compile(r"(.*\s)?[-+]?\d+,\d+|[-+]?\d{1,3} \d{3}([.,]\d+)?")


class Record(NamedTuple):
    line_number: int
    cells: list[str]
    first_line: str
    space_count: int = 0
    """The spaces outside quotes in the first line, if they are the delimiter."""
    indent_length: int = 0

    def get_cell(self, index: int) -> str:
        return self.cells[index] if index < len(self.cells) else ""


def split_header(
    description: str, records: list[Record], delimiter: str, options: ReadSettings
) -> tuple[list[str] | None, list[Record]]:
    """Return the column names, if any, and the data records."""
    if not any(cell for record in records for cell in record.cells):
        raise InvalidInputError(f"{description} holds no table. Export it again, or correct skip_rows.")
    has_header = options.get("header")
    all_records = records
    if has_header is not False and options.get("skip_rows") is None:
        records = records[_count_title_records(description, records, delimiter, options) :]
        if not records[0].cells:
            raise InvalidInputError(
                f"{description}, line {records[0].line_number} is blank and follows a comment. Remove it, or "
                f"set skip_rows={records[0].line_number} if the comment holds no column names."
            )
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
        has_header = has_r_names or _is_header(description, first, rows, options)
        omits_id_name &= has_r_names or len(first.cells) > 1 or delimiter.isspace()
        if not has_header and options.get("skip_rows") is None:
            _check_titles(description, all_records, first, options)
    if not has_header:
        return None, records
    if (row_names := options.get("row_names")) is not None:
        omits_id_name = row_names
    elif delimiter == " " and _may_merge_empty_cells(first, rows):
        raise InvalidInputError(
            f"{description}, line {rows[0].line_number}: each row has one space more than the header, so "
            "consecutive spaces may enclose an empty cell after a row name, as in R's write.table with "
            "na=''. Export it with na='NA' or another delimiter, or set row_names=False if they are padding."
        )
    elif delimiter == " " and _may_merge_cells_of_pandas(first, rows):
        raise InvalidInputError(
            f"{description}, line {first.line_number}: the header starts with a space, as pandas writes it "
            "above an unnamed index, so other spaces may enclose an empty cell. Export it with na_rep='NA' "
            "or another delimiter, or set row_names=False if they are padding."
        )
    elif rows and not all(row.cells[-1] for row in rows):
        omits_id_name = _detect_row_names(description, first, rows, delimiter, options)
    first_name = _parse_first_name(first, omits_id_name, options)
    return [""] * omits_id_name + [first_name, *first.cells[1:]], records[1:]


def _get_weight_ids(options: ReadSettings) -> Container[object]:
    """Return the row IDs of the call's weights, if known. Those of an array contain every name."""
    return options.get("used_columns") or options.get("listed_columns") or ()


def _parse_first_name(header: Record, omits_id_name: bool, options: ReadSettings) -> str:
    """Remove the `#` that NumPy writes before a header, unless it belongs to a name such as `# meds`."""
    cell, weight_ids = header.cells[0], _get_weight_ids(options)
    name = cell.removeprefix("#").strip()
    if name == cell or (omits_id_name and (not name or header.first_line.startswith('"# '))):
        return cell
    return cell if name not in weight_ids and cell in weight_ids else name


def _is_table_record(
    description: str, record: Record, records: list[Record], delimiter: str, options: ReadSettings
) -> bool:
    """Return whether `record`, which starts with `#`, has a cell for each value of the `records` below it.

    The rows may also have a row name and final delimiters. A number counts as a row name only in R's
    quotes, or if the weights list the names: otherwise a comment would remove a column of values.
    """
    rows = [row for row in records if any(row.cells)]
    if not rows or not _is_data_row(rows[0], rows[1:]):
        return False
    if not rows[0].cells[0] and any(_is_id(row.cells[0]) for row in rows[1:2]):
        return False  # A header such as `,0,1` follows.
    cell_count = max(index + 1 for index, cell in enumerate(record.cells) if cell)
    is_quoted = record.first_line.startswith('"')
    is_split_by_spaces = delimiter == " " and not is_quoted
    max_cell_count = cell_count + 1 + is_split_by_spaces  # The parser joins the name `#` to the next one.
    if len(rows[0].cells) < cell_count or any(rows[0].cells[max_cell_count:]):
        return False
    may_be_prose = (
        is_split_by_spaces
        or (f"{delimiter} " in record.first_line and f"{delimiter} " not in rows[0].first_line)
        or re.search("[:=]", record.cells[0])
    )
    has_extra_cell = any(any(row.cells[cell_count:]) for row in rows)
    has_row_names = _is_id(rows[0].cells[0])
    line = rows[0].first_line  # R quotes the row names, and no numeric value.
    has_r_quotes = line.startswith('"') and line.count('"') < 2 * len(rows[0].cells)
    if cell_count > 1 and is_quoted and (not has_extra_cell or has_row_names or has_r_quotes):
        return True
    if is_quoted and options.get("header") and re.fullmatch(r'"[^"]+".[^"]+', rows[0].first_line):
        return True  # R's table of one column, whose first row would otherwise become the header.
    weight_ids = _get_weight_ids(options)
    names = [record.cells[0].removeprefix("#").strip(), *record.cells[1:cell_count]]
    is_listed = any(name in weight_ids for name in (record.cells[0], "#")) or (
        cell_count > 1 and all(_is_name(name) and name in weight_ids for name in names)
    )
    has_weight_ids = bool(weight_ids) and "" not in weight_ids  # Only an array's IDs contain the empty name.
    if has_weight_ids and is_listed:
        return True
    if cell_count == 1 or may_be_prose or (has_extra_cell and not has_row_names):
        return False
    if has_weight_ids:
        spellings = ((name, name.lower(), name.upper(), name.title()) for name in names if _is_name(name))
        return any(spelling in weight_ids for spelling in chain.from_iterable(spellings))
    if options.get("is_weights") or not _has_header_form(names):  # Weights are aligned by their rows.
        return False
    if options.get("header") and _is_numeric_header([cell for cell in rows[0].cells if cell]):
        return False
    if has_extra_cell and not any(map(str.isdigit, rows[0].cells[0])):  # `who,30,60` may be the header.
        if _is_numeric_header(rows[0].cells[1:]):
            return False
        raise InvalidInputError(
            f"{description}, line {record.line_number} ({format_names(record.cells)}) is ambiguous. Set "
            f"skip_rows={record.line_number - 1} if it holds column names, or "
            f"skip_rows={record.line_number} if it is a comment."
        )
    return True


def _is_numeric_header(cells: list[str]) -> bool:
    """Return whether `cells` are years, or pandas' default names 0, 1, ..."""
    return is_counter(cells, [0]) or all(map(_YEAR_PATTERN.fullmatch, cells))


def _has_header_form(cells: list[str]) -> bool:
    """Return whether most `cells` are names, and no delimiter splits `12,000` or `weights[row,column]`."""
    splits_number = re.search(r"\b\d{1,3},\d{3}\b", ",".join(cells))
    splits_brackets = re.search(r"[(\[{][^)\]}]*$", cells[0])
    return 2 * sum(map(_is_name, cells)) > len(cells) and not splits_number and not splits_brackets


def _check_titles(description: str, records: list[Record], first: Record, options: ReadSettings) -> None:
    """Without a header, a line such as `p1,,` is a title or a row of missing values."""
    is_filled = options.get("fill_missing") is not None
    for record in records[: records.index(first) + is_filled]:
        has_only_label = is_label(record.get_cell(0)) and not any(record.cells[1:])
        is_comment = _COMMENT_PATTERN.match(record.get_cell(0))
        if has_only_label and not is_comment and 1 < len(record.cells) == len(first.cells):
            raise _create_header_error(description, record)


def _detect_row_names(
    description: str, header: Record, rows: list[Record], delimiter: str, options: ReadSettings
) -> bool:
    """Return whether rows of one cell more than the header, some ending in an empty one, start with names.

    R writes them if its last column has missing values. Other writers end each row with a delimiter.
    """
    names, first_cells = header.cells, [row.cells[0] for row in rows]
    if any(len(row.cells) != len(names) + 1 for row in rows) or len(set(first_cells)) < len(rows):
        return False
    is_quoted = _is_quoted(header, delimiter) and all(row.first_line.startswith('"') for row in rows)
    has_last_cells, has_row_numbers = any(row.cells[-1] for row in rows), is_counter(first_cells, [1])
    if is_quoted and has_last_cells:
        return True
    may_be_names = all(cell.isdecimal() or is_label(cell) for cell in first_cells)
    may_be_empty = options.get("fill_missing") is not None or options.get("ignore_columns")
    if (
        is_quoted
        or has_last_cells
        or has_row_numbers
        or (names[0] and not is_id_name(names[0]) and all(map(_is_id, first_cells)))
        or (may_be_names and (may_be_empty or find_unused_names(names[-1:], options)))
    ):
        raise InvalidInputError(
            f"{description}, line {rows[0].line_number} has {len(names) + 1} fields, but the header has "
            f"{len(names)}. Set row_names=True if each row starts with its name, as R's write.table writes "
            "it, or row_names=False if each ends with a delimiter."
        )
    return False


def _may_merge_empty_cells(header: Record, rows: list[Record]) -> bool:
    """Return whether `rows` are R's, with row names, if each space is a delimiter. The parser merges runs."""
    name_count = len(header.cells)
    if header.space_count != name_count - 1 or any(row.space_count != name_count for row in rows):
        return False
    if all(len(row.cells) > name_count for row in rows) or any(row.indent_length for row in [header, *rows]):
        return False
    is_quoted = _is_quoted(header, " ") and all(row.first_line.startswith('"') for row in rows)
    is_aligned = all(
        len(row.first_line) == len(header.first_line)
        or row.first_line.rfind(" ") == header.first_line.rfind(" ")
        for row in rows
    )
    return is_quoted or (is_counter([row.cells[0] for row in rows], [1]) and not is_aligned)


def _may_merge_cells_of_pandas(header: Record, rows: list[Record]) -> bool:
    """Return whether each line has one space for each name, and the cells are not aligned to the right."""
    name_count = len(header.cells)
    if header.indent_length != 1 or any(row.space_count != name_count for row in [header, *rows]):
        return False
    name_ends = _find_cell_ends(header)
    return any(
        len(row.cells) <= name_count and not row.indent_length and _find_cell_ends(row) != name_ends
        for row in rows
    )


def _find_cell_ends(record: Record) -> list[int]:
    return [record.indent_length + match.end() for match in re.finditer(r"\S+", record.first_line)]


def _is_quoted(record: Record, delimiter: str) -> bool:
    return record.first_line == delimiter.join(f'"{cell}"' for cell in record.cells)


def _is_data_row(record: Record, rows: list[Record]) -> bool:
    """Return whether `record` has a number or a missing value, and no name above a number of `rows`."""
    corner = record.get_cell(0)
    if _COMMENT_PATTERN.match(corner) or _is_id_header(corner) or all(map(is_label, record.cells)):
        return False
    return not any(
        QUANTITY_PATTERN.fullmatch(row.get_cell(index))
        for index, cell in enumerate(record.cells)
        if _is_name(cell)
        for row in rows
    )


def _count_title_records(
    description: str, records: list[Record], delimiter: str, options: ReadSettings
) -> int:
    """Count the leading comments, and the titles (at most one filled cell) above a row of names."""
    comment_count, has_header = 0, options.get("header")
    for index, (record, following) in enumerate(pairwise([*records, Record(0, [], "")])):
        filled_cells = [cell for cell in record.cells if cell]
        precedes_data = len(following.cells) == len(record.cells) and any(
            map(QUANTITY_PATTERN.fullmatch, following.cells[-1:])
        )
        # NumPy writes its header as a comment.
        if _COMMENT_PATTERN.match(record.get_cell(0)):
            is_table_row = len(following.cells) == len(record.cells) and (has_header or len(record.cells) > 1)
            is_table_row = is_table_row and (precedes_data or _is_data_row(following, records[index + 2 :]))
            if is_table_row or _is_table_record(
                description, record, records[index + 1 :], delimiter, options
            ):
                # In `risk` above `# meds,10`, the first line is R's header of one column.
                is_named_row = len(record.cells) == 2 and not _is_name(record.cells[1])
                is_named_row &= _is_id(following.get_cell(0)) and not _is_id_header(record.cells[0])
                has_r_header = index == comment_count + 1 and len(records[comment_count].cells) == 1
                return index - (is_named_row and has_r_header)
            comment_count = index + 1
        elif filled_cells and (precedes_data or any(record.cells[1:]) or not is_label(filled_cells[0])):
            has_names = _is_name(filled_cells[-1]) or _is_id_header(filled_cells[0])
            # In a single column, only an empty line distinguishes a title from a header above a bad value.
            is_distinct = len(record.cells) > 1 or not any(records[index - 1].cells)
            return index if has_names and is_distinct else comment_count
    return min(comment_count, len(records) - 1)


def _has_r_names(first: Record, rows: list[Record], delimiter: str, omits_id_name: bool) -> bool:
    """R's names may all be numbers, but it quotes them, or writes none above the IDs."""
    if _is_quoted(first, delimiter):
        # Another writer quotes every cell but a null, so only a number without quotes shows R.
        last_cells = (row.first_line.rpartition('"')[2].split(delimiter) for row in rows)
        has_bare_number = any(QUANTITY_PATTERN.fullmatch(cell) for cells in last_cells for cell in cells)
        has_only_names = not any(map(QUANTITY_PATTERN.fullmatch, first.cells))
        is_last_bare = bool(rows) and not rows[0].first_line.endswith('"')
        return is_last_bare and (has_bare_number or has_only_names) and "," not in first.cells[-1]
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


def _is_header(description: str, first: Record, rows: list[Record], options: ReadSettings) -> bool:
    corner, next_id = first.cells[0], rows[0].cells[0] if rows else ""
    number_count = sum(QUANTITY_PATTERN.fullmatch(cell) is not None for cell in first.cells)
    is_only_row = number_count > 0 and not rows
    has_gap_after_id = any(map(str.isdigit, corner)) and any(map(MISSING_PATTERN.fullmatch, first.cells))
    may_be_data = number_count > 0 or has_gap_after_id
    has_labels = _has_increasing_numbers(first)
    ignored_indexes = set(map(str, convert_to_list(options.get("ignore_columns"))))
    # Text above a column of text may be data, and so may that of an ignored column in the only row.
    name_count = sum(
        _is_name(cell) and not _is_text_column(rows, index, allows_missing=may_be_data and not has_labels)
        for index, cell in enumerate(first.cells)
        if not (is_only_row and str(index) in ignored_indexes)
    )
    if not corner:
        has_default_names = number_count and is_counter(first.cells[1:], [0])
        is_header = name_count or has_default_names or (number_count and _is_id(next_id))
        is_data = not number_count
    elif corner == _SODIUM and not number_count:
        is_header, is_data = True, False
    elif is_label(corner):
        names_ids = (
            _is_id_header(corner) and not _is_id_header(next_id) and not _may_be_weight(first, options)
        )
        is_header = (name_count > number_count and not is_only_row) or names_ids
        has_id = any(map(str.isdigit, corner)) and (not rows or is_label(next_id))
        is_data = has_id and name_count <= (0 if rows else 1)  # In a single row, the ID counted as a name.
    else:
        is_header, is_data = False, not name_count and not is_counter(first.cells, [0])
        if has_labels and rows:
            # A writer that quotes every cell but a null may have written a header.
            is_data &= not (
                first.first_line.endswith('"') and number_count == len(first.cells) and not rows[0].cells[-1]
            )
            is_data &= not (corner == "0" and _has_name_above_categories(first, rows))
        is_data &= first.cells not in (["NA"], ["na"])  # Sodium, or a missing value.
    if not is_header and not is_data:
        raise _create_header_error(description, first)
    return bool(is_header)


def _has_increasing_numbers(record: Record) -> bool:
    """Return whether the cells that are no names are 3 or more increasing integers, as in `0,30,60,sex`."""
    cells = [cell for cell in record.cells if not _is_name(cell)]
    is_whole = len(cells) > 2 and all(map(str.isdecimal, cells))
    return is_whole and not _is_id(record.cells[0]) and all(float(a) < float(b) for a, b in pairwise(cells))


def _has_name_above_categories(record: Record, rows: list[Record]) -> bool:
    """Return whether a text cell of `record` is absent from its column, which repeats a few values."""
    columns = {
        cell: {row.get_cell(i) for row in rows} for i, cell in enumerate(record.cells) if _is_name(cell)
    }
    return any(name not in cells and 4 * len(cells) <= len(rows) for name, cells in columns.items())


def _is_text_column(rows: list[Record], index: int, allows_missing: bool) -> bool:
    cells = (row.get_cell(index) for row in rows)
    filled_cells = (cell for cell in cells if not (allows_missing and MISSING_PATTERN.fullmatch(cell)))
    return is_label(next(filled_cells, "")) and all(map(is_label, filled_cells))


def _may_be_weight(first: Record, options: ReadSettings) -> bool:
    """Return whether a first row such as `term,-1.25` may be that of a feature which is named like an ID."""
    corner, cells = first.cells[0], first.cells[1:]
    is_no_feature = FEATURE_ID_NAME_PATTERN.fullmatch(corner) or corner.lower() in ("id", "rsid")
    if is_no_feature or _COMMENT_PATTERN.match(corner) or not all(map(QUANTITY_PATTERN.fullmatch, cells)):
        return False
    if options.get("is_weights"):
        return not _is_numeric_header(cells)
    return any(map(_WEIGHT_PATTERN.fullmatch, cells))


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
