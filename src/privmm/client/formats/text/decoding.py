"""The encoding of every text file: its byte order mark's, or else the option `encoding`, or else UTF-8."""

import codecs
import io
import json
from collections.abc import Callable
from typing import Any, TextIO, TypeVar

from privmm.errors import FailureKind, InvalidInputError

_Content = TypeVar("_Content")
_BUFFER_SIZE_BYTES = 1 << 20
_BYTE_ORDER_MARK = "\ufeff"
_ENCODED_MARKS = (codecs.BOM_UTF8, codecs.BOM_UTF16_LE, codecs.BOM_UTF16_BE, codecs.BOM_UTF32_BE)
"""UTF-32's little-endian mark starts with UTF-16's."""


def decode_stream(description: str, source: Any, encoding: str | None) -> TextIO:
    """`source` is a binary file. Pass what is read from the result through `remove_byte_order_marks`."""
    stream = io.BufferedReader(source, _BUFFER_SIZE_BYTES)
    prefix = stream.peek(len(codecs.BOM_UTF32))
    detected_encoding = json.detect_encoding(prefix)  # From a byte order mark, or else from zero bytes.
    if prefix.startswith(_ENCODED_MARKS):
        encoding = detected_encoding
    elif not encoding and detected_encoding != "utf-8":
        raise InvalidInputError(
            f"{description} has zero bytes at its start, and no byte order mark. Save it as UTF-8, or set "
            f"encoding={detected_encoding!r} if that is its encoding.",
            kind=FailureKind.UNREADABLE,
        )
    return io.TextIOWrapper(stream, encoding or "utf-8")


def read_option_file(read: Callable[[str | None], _Content], encoding: str | None) -> _Content:
    """A file that an option names is rarely from the input's writer, so UTF-8 precedes their `encoding`."""
    try:
        return read(None)
    except InvalidInputError as error:
        if not encoding or error.kind is not FailureKind.UNREADABLE:
            raise
    return read(encoding)


def remove_byte_order_marks(lines: str) -> str:
    """Each appended write or concatenated file may start with a mark of its own."""
    if _BYTE_ORDER_MARK not in lines:
        return lines
    return "\n".join(line.lstrip(_BYTE_ORDER_MARK) for line in lines.split("\n"))
