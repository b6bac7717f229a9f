"""File name suffixes of the supported formats."""

from pathlib import PurePath

from privmm.client.formats.locations import PathOrUrl, parse_location

_DELIMITED_SUFFIXES = (".csv", ".tsv", ".csv.gz", ".tsv.gz")
TEXT_SUFFIXES = (*_DELIMITED_SUFFIXES, ".txt", ".txt.gz")
PARQUET_SUFFIXES = (".parquet", ".pq")
HDF5_SUFFIXES = (".h5", ".hdf5")
OUTPUT_SUFFIXES = (".npy", *PARQUET_SUFFIXES, *_DELIMITED_SUFFIXES)
INPUT_SUFFIXES = (".npy", *PARQUET_SUFFIXES, *TEXT_SUFFIXES, ".npz", *HDF5_SUFFIXES, ".zarr")


def get_suffix(path: PathOrUrl) -> str:
    """Return the member of INPUT_SUFFIXES that ends the name, in any letter case, or ""."""
    name = parse_location(path).name.lower()
    return next((suffix for suffix in INPUT_SUFFIXES if name.endswith(suffix)), "")


def get_stem(path: PathOrUrl) -> str:
    """Return the file name without its format suffix: "a.v2" for "a.v2.csv.gz"."""
    name, suffix = parse_location(path).name, get_suffix(path)
    return name[: -len(suffix)] if suffix else PurePath(name).stem
