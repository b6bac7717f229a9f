"""Evidence that a text file was cut, although each of its lines can be parsed."""

import posixpath
import re
from collections.abc import Sequence
from typing import BinaryIO

from privmm.client.formats.locations import FileStatus
from privmm.client.formats.part_names import SPARK_PART_PATTERN
from privmm.errors import FailureKind, InvalidInputError

_MIN_COMPARED_ROW_COUNT = 100
"""A writer that omits final zeros gives this many cells the same decimals with a chance of 0.9**100."""
_NUMBER_PATTERN = re.compile(r"\s*[-+]?\d+((?:[.,]\d*)?(?:[eE][-+]?\d*)?)")
_BGZF_HEADER_PATTERN = re.compile(rb"\x1f\x8b\x08\x04.{8}BC\x02\x00", re.DOTALL)
_EMPTY_MEMBER_TRAILER = bytes(8)
"""The checksum and the length of no data."""
_SAVETXT_FORMAT = f"{0:.18e}"[1:]


def check_bgzf_end(status: FileStatus, file: BinaryIO) -> None:
    """Each block of BGZF is a whole gzip member, so only the empty block at the end shows a whole file."""
    if _BGZF_HEADER_PATTERN.match(file.read(16)):
        file.seek(status.size_bytes - len(_EMPTY_MEMBER_TRAILER))
        if file.read() != _EMPTY_MEMBER_TRAILER:
            raise InvalidInputError(
                f"{status.location} is truncated: it lacks the end-of-file block of BGZF. Compress it again.",
                kind=FailureKind.UNREADABLE,
            )
    file.seek(0)


def check_last_line(description: str, text: str, sample_lines: Sequence[str], delimiter: str) -> None:
    """`text` ends the file without a line break, and `sample_lines` are the first lines of data."""
    formats = [_get_cell_format(other[:-1], delimiter) for other in sample_lines if other.endswith("\n")]
    common_format = formats[0] if len(set(formats)) == 1 else None
    *preceding_lines, last_line = text.split("\n")

    def lacks_digits(line: str) -> bool:
        cell_format = _get_cell_format(line, delimiter)
        return bool(common_format and cell_format is not None and common_format[:-1].startswith(cell_format))

    if SPARK_PART_PATTERN.fullmatch(posixpath.basename(description)):
        evidence = "which Spark writes after every row"
    elif (
        (len(formats) >= _MIN_COMPARED_ROW_COUNT or common_format == _SAVETXT_FORMAT)
        and lacks_digits(last_line)
        and not any(map(lacks_digits, preceding_lines))  # The sample of a sorted file is not representative.
    ):
        evidence = "and its last number lacks digits that those above it have"
    else:
        return
    raise InvalidInputError(
        f"{description} seems to be truncated: it has no final line break, {evidence}. "
        "Copy it again, or add the line break if it is whole.",
        kind=FailureKind.UNREADABLE,
    )


def _get_cell_format(line: str, delimiter: str) -> str | None:
    """Return what follows the integer digits of the last cell, such as `.00e+00`, if that is a number."""
    match = _NUMBER_PATTERN.fullmatch(line.rpartition(delimiter)[2])
    return re.sub(r"\d", "0", match[1]).replace("-", "+") if match else None
