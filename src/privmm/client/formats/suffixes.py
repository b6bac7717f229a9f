"""The Location of a path or a URL as a user gives it, and the suffixes of the supported formats."""

import os
from pathlib import PurePath

from privmm.client.formats.locations import LocalLocation, Location
from privmm.paths import is_remote_url, parse_local_path

PathOrUrl = str | os.PathLike[str] | Location
_CODECS = {"": None, ".gz": "gzip", ".bgz": "gzip", ".bz2": "bz2", ".zst": "zstd"}
TEXT_SUFFIXES = tuple(
    suffix + compression for compression in _CODECS for suffix in (".csv", ".tsv", ".txt", ".raw")
)
PARQUET_SUFFIXES = (".parquet", ".pq", ".c000")
HDF5_SUFFIXES = (".h5", ".hdf5", ".nc")
OUTPUT_SUFFIXES = (".npy", ".parquet", ".pq", ".csv", ".tsv", ".csv.gz", ".tsv.gz")
INPUT_SUFFIXES = (".npy", *PARQUET_SUFFIXES, *TEXT_SUFFIXES, ".npz", *HDF5_SUFFIXES, ".zarr")


def get_suffix(path: PathOrUrl) -> str:
    """Return the member of INPUT_SUFFIXES that ends the name, in any letter case, or ""."""
    name = parse_location(path).name.lower()
    return next((suffix for suffix in INPUT_SUFFIXES if name.endswith(suffix)), "")


def get_codec(path: PathOrUrl) -> str | None:
    """Return Arrow's name for the compression of a text file."""
    return _CODECS.get(PurePath(parse_location(path).name.lower()).suffix)


def get_stem(path: PathOrUrl) -> str:
    """Return the file name without its format suffix: "a.v2" for "a.v2.csv.gz"."""
    name, suffix = parse_location(path).name, get_suffix(path)
    return name[: -len(suffix)] if suffix else PurePath(name).stem


def parse_location(path: PathOrUrl) -> Location:
    """Make no request. Raise InvalidInputError for a URL that no installed library serves."""
    if isinstance(path, Location):
        return path
    text = os.fspath(path)
    if not is_remote_url(text):
        return LocalLocation(parse_local_path(text))
    from privmm.client.formats.remote_locations import parse_url  # Imports fsspec.

    return parse_url(text)
