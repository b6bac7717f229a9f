"""File name suffixes of the supported formats."""

import os
from pathlib import Path

_DELIMITED_SUFFIXES = (".csv", ".tsv", ".csv.gz", ".tsv.gz")
TEXT_SUFFIXES = (*_DELIMITED_SUFFIXES, ".txt", ".txt.gz")
PARQUET_SUFFIXES = (".parquet", ".pq")
HDF5_SUFFIXES = (".h5", ".hdf5")
OUTPUT_SUFFIXES = (".npy", *PARQUET_SUFFIXES, *_DELIMITED_SUFFIXES)
INPUT_SUFFIXES = (".npy", *PARQUET_SUFFIXES, *TEXT_SUFFIXES, ".npz", *HDF5_SUFFIXES, ".zarr")


def get_suffix(path: str | os.PathLike[str]) -> str:
    """Return the member of INPUT_SUFFIXES that ends the name, in any letter case, or ""."""
    name = Path(path).name.lower()
    return next((suffix for suffix in INPUT_SUFFIXES if name.endswith(suffix)), "")


def get_stem(path: str | os.PathLike[str]) -> str:
    """Return the file name without its format suffix: "a.v2" for "a.v2.csv.gz"."""
    suffix = get_suffix(path)
    return Path(path).name[: -len(suffix)] if suffix else Path(path).stem
