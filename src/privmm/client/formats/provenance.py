"""What an output says about itself: in Parquet's metadata, or in a file beside a CSV."""

import json
import os
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from typing import Any, BinaryIO, NamedTuple
from urllib.parse import quote

from privmm.client.formats.locations import Location
from privmm.client.formats.options import ReadOptions
from privmm.errors import FailureKind, InvalidInputError

FORMAT_VERSION = "1"
FRACTIONAL_BITS_KEY = "privmm.fractional_bits"
METADATA_SUFFIX = "-metadata.json"
"""The name that the W3C's "CSV on the Web" gives to a table's metadata."""
MAX_FILE_NAME_BYTES = 255
_INCOMPLETE_KEY = "privmm.incomplete"
_INCOMPLETE_DESCRIPTION = "A save of this table has not finished, so its scale is unknown. Save it again."
_EMPTY_METADATA = b"{}\n"


class Provenance(NamedTuple):
    fractional_bits: int
    """Of the stored values, so 0 for floats."""
    cohort_name: str | None
    model_name: str | None
    error_bound: float | None

    def get_fields(self) -> dict[str, str]:
        fields = {
            "privmm.version": FORMAT_VERSION,
            FRACTIONAL_BITS_KEY: self.fractional_bits,
            "privmm.scale": 2.0**-self.fractional_bits,
            "privmm.cohort": self.cohort_name,
            "privmm.model": self.model_name,
            "privmm.error_bound": self.error_bound,
        }
        # A name from a file system may hold bytes that are not UTF-8.
        return {
            key: str(value).encode(errors="backslashreplace").decode()
            for key, value in fields.items()
            if value is not None
        }


class Declaration(NamedTuple):
    fractional_bits: int
    options: ReadOptions
    """The reader options that give the table as it was written."""


def _get_metadata_location(location: Location) -> Location | None:
    """Return None if the table's name leaves no room for METADATA_SUFFIX."""
    name = f"{location.name}{METADATA_SUFFIX}"
    is_too_long = not location.is_remote and len(os.fsencode(name)) > MAX_FILE_NAME_BYTES
    return None if is_too_long else location.get_sibling(name)


def _encode_metadata(location: Location, description: str, notes: dict[str, str], has_header: bool) -> bytes:
    metadata = {
        "@context": "http://www.w3.org/ns/csvw",
        "url": quote(location.name, errors="surrogateescape"),
        "dc:description": description,
        "dialect": {"header": has_header, "delimiter": "\t" if ".tsv" in location.name.lower()[-7:] else ","},
        "notes": [notes],
    }
    return f"{json.dumps(metadata, indent=2)}\n".encode()


def read_metadata(location: Location, requires_scale: bool = False) -> bytes | None:
    """Return the content of the metadata file of the table at `location`, if it has a readable one.

    A store may also deny the read of an absent file, so a denial counts only if a listing has the file.
    """
    if metadata_location := _get_metadata_location(location):
        with suppress(FileNotFoundError, PermissionError):
            try:
                return metadata_location.read_bytes()
            except PermissionError:
                may_list = not str(location).startswith(("http://", "https://"))
                if requires_scale and may_list and metadata_location.is_listed():
                    raise InvalidInputError(
                        f"{metadata_location} may declare a scale, and permission to read it is denied. "
                        "Make it readable, or set raw_values=True to read the table's numbers as they are."
                    ) from None
    return None


def read_declaration(location: Location, requires_scale: bool = True) -> Declaration | None:
    """Return what the metadata file of a text output declares, or None if the table has no such file.

    With `requires_scale`, raise InvalidInputError if that file exists and is unreadable.
    """
    metadata = read_metadata(location, requires_scale)
    if not metadata and (target := location.resolve()) != location:
        metadata = read_metadata(target, requires_scale)
    try:
        fields = json.loads(metadata or b"")
        notes = fields["notes"][0]
        if _INCOMPLETE_KEY not in notes:
            return Declaration(int(notes[FRACTIONAL_BITS_KEY]), _convert_dialect(fields.get("dialect", {})))
    except (ValueError, LookupError, TypeError):
        return None
    raise InvalidInputError(f"Cannot read {location}. {_INCOMPLETE_DESCRIPTION}", kind=FailureKind.UNREADABLE)


def _convert_dialect(dialect: dict[str, Any]) -> ReadOptions:
    if dialect.get("header") is False:  # The product has no labels.
        return {"header": False, "id_column": False, "delimiter": dialect.get("delimiter")}
    return {"header": dialect.get("header")}


@contextmanager
def open_text_output(
    location: Location, provenance: Provenance, has_header: bool, is_header_evident: bool
) -> Iterator[BinaryIO]:
    """Like `Location.open_output`, but also write the metadata file, or delete it if no reader needs it.

    Two files cannot be replaced atomically. So while a table is replaced, its metadata file declares no
    scale: a crash then never leaves a table with the scale of another.
    """
    if (metadata_location := _get_metadata_location(location)) is None and provenance.fractional_bits:
        raise InvalidInputError(
            f"The name of {location}{METADATA_SUFFIX} exceeds {MAX_FILE_NAME_BYTES} bytes. Shorten it.",
            kind=FailureKind.BLOCKED_OUTPUT,
        )
    description = "The scores are not scaled."
    if provenance.fractional_bits:
        description = f"The scores are scaled: divide each by 2^{provenance.fractional_bits}."
    metadata = _encode_metadata(location, description, provenance.get_fields(), has_header)
    marker = _encode_metadata(location, _INCOMPLETE_DESCRIPTION, {_INCOMPLETE_KEY: "true"}, has_header)
    old_metadata, is_unreadable = None, False
    try:
        old_metadata = metadata_location.read_bytes() if metadata_location else None
    except (FileNotFoundError, PermissionError) as error:
        is_unreadable = isinstance(error, PermissionError)
    if metadata_location is None or old_metadata == (metadata if provenance.fractional_bits else None):
        is_marked = False
        with location.open_output() as file:
            yield file
            if metadata_location and is_unreadable:  # It may exist, and declare a scale.
                file.flush()
                is_marked = _mark_unreadable_metadata(metadata_location, marker)
        if metadata_location and is_marked:
            metadata_location.write_bytes(metadata)
            _delete_metadata(metadata_location)
        if metadata_location and not (is_header_evident or provenance.fractional_bits):
            with suppress(PermissionError):  # Without the file, a read of the table needs the header option.
                metadata_location.write_bytes(metadata)
        return
    old_status, is_new_table = None, False
    with suppress(PermissionError):  # A credential may be allowed to write and not to read.
        old_status = location.get_status()
        is_new_table = old_status is None
    try:
        with ExitStack() as after_table, location.open_output() as file:
            yield file
            file.flush()
            if is_new_table:
                metadata_location.write_bytes(metadata)
            else:
                # The final content takes its disk space now, and appears after the table.
                staged_file = after_table.enter_context(metadata_location.open_output())
                staged_file.write(metadata)
                staged_file.flush()
                metadata_location.write_bytes(marker)
    except BaseException:
        with suppress(OSError):
            if location.get_status() == old_status and read_metadata(location) != old_metadata:
                if old_metadata is None and not location.has_write_check:
                    metadata_location.delete_file()
                else:
                    metadata_location.write_bytes(old_metadata or _EMPTY_METADATA)
        raise
    if is_header_evident and not provenance.fractional_bits:
        _delete_metadata(metadata_location)  # If it remains, it declares 0 fractional bits.


def _mark_unreadable_metadata(metadata_location: Location, marker: bytes) -> bool:
    """Return False if the write is denied too, and no listing shows the file."""
    with suppress(PermissionError):
        metadata_location.write_bytes(marker)
        return True
    with suppress(PermissionError, FileNotFoundError):
        if metadata_location.is_listed():
            raise InvalidInputError(
                f"{metadata_location} may declare the scale of an earlier table, and permission to read or "
                "replace it is denied. Delete it, or choose another output name.",
                kind=FailureKind.BLOCKED_OUTPUT,
            )
    return False


def _delete_metadata(metadata_location: Location) -> None:
    """A takeover cannot abort a deletion, which could remove the scale of the later run's table."""
    if not metadata_location.has_write_check:
        with suppress(PermissionError):
            metadata_location.delete_file()
