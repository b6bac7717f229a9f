"""Digests of the content of a batch's inputs and outputs."""

import contextlib
from collections.abc import Mapping
from typing import NamedTuple

import xxhash

from privmm.client.formats import FileStatus, Location
from privmm.client.formats.extras import import_extra
from privmm.client.formats.locations import LocalLocation
from privmm.client.formats.source import translate_read_errors
from privmm.client.formats.suffixes import HDF5_SUFFIXES, get_suffix
from privmm.client.scoring.factors import Factor, iterate_blocks
from privmm.errors import InvalidInputError

PREFIX_BYTES = 1 << 20
_SAMPLE_COUNT, _SAMPLE_BYTES = 16, 1 << 16


class FileDigests(NamedTuple):
    prefix: bytes
    """Of the first PREFIX_BYTES of each file."""
    whole: bytes
    """Of all bytes, and of the files' sizes and paths below the input."""


def hash_files(files: Mapping[str, FileStatus]) -> FileDigests:
    """The keys of `files` are paths that start with the input's own name."""
    prefix, whole = xxhash.xxh3_128(), xxhash.xxh3_128()
    for name, status in files.items():
        whole.update(ascii((name.partition("/")[2], status.size_bytes)).encode())
        with status.location.open_input() as file:
            for offset in range(0, status.size_bytes, PREFIX_BYTES):
                whole.update(data := file.read(PREFIX_BYTES))
                if offset == 0:
                    prefix.update(data)
    return FileDigests(prefix.digest(), whole.digest())


def hash_samples(status: FileStatus) -> bytes:
    """Hash all of a file of up to 1 MiB, and 16 evenly spaced ranges of a larger one."""
    digest, last_offset = xxhash.xxh3_128(), max(0, status.size_bytes - _SAMPLE_BYTES)
    with status.location.open_input(status) as file:
        for offset in sorted({last_offset * index // (_SAMPLE_COUNT - 1) for index in range(_SAMPLE_COUNT)}):
            file.seek(offset)
            digest.update(file.read(_SAMPLE_BYTES))
    return digest.digest()


def hash_matrix(factor: Factor) -> tuple[object, ...] | None:
    """Describe the values and labels that the reader returns. Return None if the input is invalid."""
    description: tuple[object, ...] = ()
    for as_float in (False, True):
        with contextlib.suppress(InvalidInputError), factor.open_source(as_float) as source:
            digest = xxhash.xxh3_128()
            for block in iterate_blocks(source):
                digest.update(block.data)
            digest.update(ascii([source.row_ids, source.row_id_name, source.column_names]).encode())
            shape = (source.row_count, source.column_count)
            description += (*shape, source.value_bits, as_float, digest.hexdigest())
            # The error bound and the tolerance also depend on what the rounding to integers removes.
            if as_float or not source.max_rounding_error:
                return description
    return None


def is_version_known(location: Location, files: Mapping[str, FileStatus]) -> bool:
    """Return whether `location` and the content or versions of `files` determine what a reader returns."""
    if not files or any(status.version == ("None",) for status in files.values()):
        return False
    if isinstance(location, LocalLocation):
        return get_suffix(location) not in HDF5_SUFFIXES or not _refers_to_other_files(location)
    # An HTTP server need not list all chunks of an array, and a query may select the content.
    is_http = str(location).startswith("http")
    return not (is_http and (get_suffix(location) == ".zarr" or "?" in getattr(location, "path", "")))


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
