"""Digests of the content of a batch's inputs and outputs."""

import contextlib
from collections.abc import Mapping
from typing import NamedTuple

import numpy as np
import xxhash

from privmm.client.formats import FileStatus, Location
from privmm.client.formats.extras import import_extra
from privmm.client.formats.locations import LocalLocation
from privmm.client.formats.source import ReadError, regroup_rows, translate_read_errors
from privmm.client.formats.suffixes import HDF5_SUFFIXES, get_suffix
from privmm.client.scoring.factors import Factor, iterate_blocks
from privmm.errors import InvalidInputError
from privmm.protocol.api import MatrixSizeError

_READ_SIZE_BYTES = 1 << 20
_MAX_EXACT_INTEGER = 2.0**53
_TILE_COLUMN_BYTES = 4096
"""Tiles halve the time of a transposition."""


class ColumnDigests(NamedTuple):
    labels: bytes
    refusals: bytes
    """They depend on the models."""
    columns: dict[str, bytes]
    """By name, for the columns that a model lists."""


def hash_files(files: Mapping[str, FileStatus]) -> bytes:
    """Hash the bytes, sizes and relative paths of `files`, whose keys start with the input's own name."""
    digest = xxhash.xxh3_128()
    for name, status in files.items():
        digest.update(ascii((name.partition("/")[2], status.size_bytes)).encode())
        with status.location.open_input(status) as file:
            for _ in range(0, status.size_bytes, _READ_SIZE_BYTES):
                digest.update(file.read(_READ_SIZE_BYTES))
    return digest.digest()


def check_size(factor: Factor) -> None:
    """Raise MatrixSizeError if the input's shape is beyond the limits. Its upload reports other errors."""
    try:
        factor.open_source().close()
    except InvalidInputError as error:
        if isinstance(error, MatrixSizeError):
            raise


def hash_matrix(factor: Factor) -> tuple[object, ...] | None:
    """Describe the values and labels that the reader returns. Return None if the input is invalid.

    A ReadError is raised, because a description that lacks one pass would differ from the next one.
    """
    description: tuple[object, ...] = ()
    for as_float in (False, True):
        try:
            with factor.open_source(as_float) as source:
                digest = xxhash.xxh3_128()
                for block in iterate_blocks(source):
                    digest.update(block.data)
                digest.update(ascii([source.row_ids, source.row_id_name, source.column_names]).encode())
                digest.update(ascii([source.has_default_index, source.refusals]).encode())
                shape = (source.row_count, source.column_count)
                description += (*shape, source.value_bits, as_float, digest.hexdigest())
                # The error bound and the tolerance also depend on what the rounding to integers removes.
                if as_float or not source.max_rounding_error:
                    return description
        except MatrixSizeError:
            return None
        except ReadError:
            raise
        except InvalidInputError:
            continue
    return None


def _has_narrow_integers(factor: Factor) -> bool:
    """Return whether a read as integers gives the float64 values. A function is not called for that."""
    names = ("value_bits", "fractional_bits", "fill_missing")
    if callable(factor.source) or any(factor.options.get(name) is not None for name in names):
        return False
    with factor.open_source() as source:
        return source.dtype.itemsize <= 4


def hash_columns(factor: Factor) -> ColumnDigests | None:
    """Describe features whose unlisted columns are read as 0, with digests that depend on no model.

    Return None if they are invalid or have no names, or if float64 may hide a change of their integers.
    """
    try:
        with factor.open_source(as_float=not _has_narrow_integers(factor)) as source:
            names, used_columns = source.get_feature_axis().labels or (), factor.used_columns or ()
            indexes = [index for index, name in enumerate(names) if name in used_columns]
            if not indexes or len(set(names)) < len(names):
                return None
            digests = [xxhash.xxh3_128() for _ in indexes]
            for block in regroup_rows(iterate_blocks(source), _TILE_COLUMN_BYTES // source.dtype.itemsize):
                columns = np.ascontiguousarray(block.T[indexes])
                if np.abs(columns).max() >= _MAX_EXACT_INTEGER:
                    return None
                for digest, column in zip(digests, columns, strict=True):
                    digest.update(column.astype(float, copy=False).data)
            if source.max_rounding_error and factor.options["fractional_bits"] is not None:
                return None
            labels = ascii([source.row_count, source.row_ids, source.row_id_name, source.column_names])
    except ReadError:
        raise
    except InvalidInputError:
        return None
    return ColumnDigests(
        xxhash.xxh3_128_digest(labels.encode()),
        xxhash.xxh3_128_digest(ascii([source.has_default_index, source.refusals]).encode()),
        {names[index]: digest.digest() for index, digest in zip(indexes, digests, strict=True)},
    )


def is_content_in_files(location: Location, files: Mapping[str, FileStatus]) -> bool:
    """Return whether the content of `files` determines what a reader returns."""
    if not files:
        return False
    is_zarr_node = any(f"{location.name}/{name}" in files for name in (".zarray", "zarr.json"))
    if is_zarr_node and not location.resolve().name.endswith(".zarr"):
        return False  # The groups above it hold its labels.
    if isinstance(location, LocalLocation):
        return get_suffix(location) not in HDF5_SUFFIXES or not _refers_to_other_files(location)
    # An HTTP server need not list all chunks of an array.
    return not (str(location).startswith("http") and get_suffix(location) == ".zarr")


def _refers_to_other_files(location: LocalLocation) -> bool:
    with contextlib.suppress(InvalidInputError), translate_read_errors(str(location)):
        h5py = import_extra("h5py", "hdf5")

        def find_reference(name: str, link: object) -> bool | None:
            member = file[name] if isinstance(link, h5py.HardLink) else None
            has_other_storage = isinstance(member, h5py.Dataset) and (member.is_virtual or member.external)
            return bool(has_other_storage) or isinstance(link, h5py.ExternalLink) or None

        with h5py.File(location.path, "r") as file:
            return bool(file.visititems_links(find_reference))
    return True
