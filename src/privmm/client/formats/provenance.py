"""What an output says about itself: in Parquet's metadata, or in a file beside a fixed-point CSV."""

import json
from contextlib import suppress
from typing import NamedTuple
from urllib.parse import quote

from privmm.client.formats.locations import Location

FORMAT_VERSION = "1"
FRACTIONAL_BITS_KEY = "privmm.fractional_bits"
METADATA_SUFFIX = "-metadata.json"
"""The name that the W3C's "CSV on the Web" gives to a table's metadata."""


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


def get_metadata_location(location: Location) -> Location:
    return location.parent / f"{location.name}{METADATA_SUFFIX}"


def write_metadata_file(location: Location, provenance: Provenance, has_header: bool) -> None:
    metadata = {
        "@context": "http://www.w3.org/ns/csvw",
        "url": quote(location.name, errors="surrogateescape"),
        "dc:description": f"The scores are scaled: divide each by 2^{provenance.fractional_bits}.",
        "dialect": {"header": has_header, "delimiter": "\t" if ".tsv" in location.name.lower()[-7:] else ","},
        "notes": [provenance.get_fields()],
    }
    get_metadata_location(location).write_bytes(f"{json.dumps(metadata, indent=2)}\n".encode())


def read_fractional_bits(location: Location) -> int:
    """Return the fractional bits that the metadata file of a text output declares, or else 0."""
    with suppress(FileNotFoundError, PermissionError, ValueError, LookupError, TypeError):
        metadata = json.loads(get_metadata_location(location).read_bytes())
        return int(metadata["notes"][0][FRACTIONAL_BITS_KEY])
    return 0
