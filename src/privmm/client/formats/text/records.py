"""The records of a text table's sample."""

import io
from collections.abc import Sequence
from typing import NamedTuple

from privmm.client.formats.text.quoting import convert_escapes, create_parser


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
