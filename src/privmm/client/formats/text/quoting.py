"""Records from the csv module's parser, and the quoted cells that it does not read as their writers meant."""

import csv
import io
import math
import re
from collections.abc import Iterable, Sequence
from typing import Any, NamedTuple

MAX_LINE_LENGTH = 64 << 20
_ESCAPE_PATTERN = re.compile(r'\\([\\"])')
_QUOTED_CELL_PATTERN = re.compile(r'(?<![^\t;|, \n])"[^"]*+(?:""[^"]*+)*+(?:"|\Z)')

csv.field_size_limit(max(csv.field_size_limit(), MAX_LINE_LENGTH))  # The module has no limit per parser.


def create_parser(lines: Iterable[str], delimiter: str, *, is_strict: bool = True) -> Any:
    return csv.reader(lines, delimiter=delimiter, skipinitialspace=True, strict=is_strict)


def collapse_quoted_lines(text: str) -> str:
    """Replace each quoted cell of several lines with a word, so that every line is a record."""
    return _QUOTED_CELL_PATTERN.sub(lambda match: '"text"' if "\n" in match[0] else match[0], text)


def convert_escapes(text: str, delimiter: str) -> str:
    """Spark and R escape a quote with a backslash. Double it instead, if only that gives a regular table."""
    if '\\"' not in text:
        return text
    doubled = _ESCAPE_PATTERN.sub(lambda match: '""' if match[1] == '"' else match[0], text)
    return min(text, doubled, key=lambda version: _count_widths(version, delimiter))


def _count_widths(text: str, delimiter: str) -> float:
    try:
        return len(set(map(len, create_parser(io.StringIO(text), delimiter))))
    except csv.Error:
        return math.inf


class Record(NamedTuple):
    line_number: int
    cells: list[str]
    raw_line: str
    """The record's first line, without its line break."""

    @property
    def starts_with_quote(self) -> bool:
        return self.raw_line.lstrip(" ").startswith('"')

    def get_cell(self, index: int) -> str:
        return self.cells[index] if index < len(self.cells) else ""


def parse_records(lines: Sequence[str], first_line: int, delimiter: str) -> list[Record]:
    """Return the records that follow any leading blank lines. `lines` start at line `first_line`."""
    text = convert_escapes("".join(lines), delimiter)
    parser = create_parser(io.StringIO(text), delimiter, is_strict=False)
    records: list[Record] = []
    line_number = first_line
    for cells in parser:
        raw_line = lines[line_number - first_line].removesuffix("\n")
        if delimiter == " " and raw_line.strip(" ").startswith("# "):  # The mark of a comment is no cell.
            cells = [f"# {cells[1]}", *cells[2:]]
        if records or raw_line.strip(" "):
            records.append(Record(line_number, [cell.strip() for cell in cells], raw_line))
        line_number = first_line + parser.line_num
    return records
