"""The index of an HDF5 file's members. It holds no handle, so it may outlive an upload."""

import posixpath
from contextlib import suppress
from dataclasses import dataclass, field
from types import SimpleNamespace
from typing import Any

import numpy as np

from privmm.client.formats.columns import is_id_name
from privmm.client.formats.extras import import_extra

_MAX_REFERENCE_COUNT = 8
"""Of the users of a dimension. To open all for each would take quadratic time."""


@dataclass
class Hdf5Index:
    members: dict[str, Any] = field(default_factory=dict)
    """By path, the `shape` of each dataset and the `attrs` of each group. The root's path is empty."""
    linked_members: dict[str, Any] = field(default_factory=dict)
    """Likewise, the members behind external links, and the other paths of vectors that have several."""
    external_links: list[str] = field(default_factory=list)
    broken_links: list[str] = field(default_factory=list)


_cached_index: tuple[object, Hdf5Index] | None = None
"""That of the last read-only file, with the number that HDF5 gives to each opening of a file."""


def get_index(file: Any) -> Hdf5Index:
    """Return the index of `file`. A read-only file is scanned once, however many datasets are uploaded."""
    global _cached_index
    cached_index, file_number = _cached_index, file.id.fileno
    if cached_index and cached_index[0] == file_number:
        return cached_index[1]
    index = build_index(file)
    if file.mode == "r" and not file.swmr_mode and not index.external_links:
        _cached_index = file_number, index
    return index


def build_index(file: Any) -> Hdf5Index:
    h5py = import_extra("h5py", "hdf5")
    index, link_names = Hdf5Index(_list_members(file, "")), list[bytes]()
    file.id.links.visit(link_names.append)
    for path in (name.decode(errors="surrogateescape") for name in link_names):
        if path in index.members:
            continue
        is_external = isinstance(file.get(path, getlink=True), h5py.ExternalLink)
        target = None if is_external and file.driver == "fileobj" else file.get(path)
        members = {} if target is None else _list_members(target, path)
        if is_external:
            index.external_links.append(path)
            index.broken_links += [path] if target is None else []
        else:  # Another path of a matrix is no other cohort.
            members = {name: item for name, item in members.items() if len(getattr(item, "shape", ())) == 1}
        index.linked_members |= members
    return index


def _list_members(root: Any, path: str) -> dict[str, Any]:
    """Return `root` and each object below it, under one of its paths."""
    names: list[str] = []
    if hasattr(root, "visit"):
        root.visit(names.append)
    members = {posixpath.join(path, name): _describe_member(root[name]) for name in names}
    return {path: _describe_member(root)} | members


def _holds_characters(member: Any) -> bool:
    """netCDF stores a vector of byte strings as a matrix of single characters.

    Unlike a matrix of letters such as allele calls, it has a second dimension that only characters use.
    """
    if len(getattr(member, "shape", None) or ()) != 2 or member.dtype != "S1" or not member.size:
        return False
    # A copy or a deletion leaves stale references.
    with suppress(KeyError, RuntimeError, ValueError, OSError):
        if len(scales := member.dims[1]):
            references = scales[0].attrs.get("REFERENCE_LIST", ())[:_MAX_REFERENCE_COUNT]
            return all(member.file[item[0]].dtype == "S1" for item in references)
    name = posixpath.basename(member.name).lower().removesuffix("s")
    return is_id_name(name) or name.endswith(("name", "label", "column"))


def _is_text_row_or_column(member: Any) -> bool:
    """MATLAB has no vectors, and saves labels with the shape (n, 1) or (1, n)."""
    shape = getattr(member, "shape", None) or ()
    return (
        len(shape) == 2 and 1 in shape and bool(import_extra("h5py", "hdf5").check_string_dtype(member.dtype))
    )


def join_characters(rows: Any) -> Any:
    return np.array([row.tobytes().partition(b"\0")[0].rstrip() for row in rows])


def flatten_text(dataset: Any) -> Any:
    """Return the strings of a vector of text that has 2 dimensions, or any other dataset unchanged."""
    if _holds_characters(dataset):
        return join_characters(dataset[:])
    return dataset[:].ravel() if _is_text_row_or_column(dataset) else dataset


def _describe_member(member: Any) -> SimpleNamespace:
    if _holds_characters(member):
        return SimpleNamespace(shape=member.shape[:1])
    if _is_text_row_or_column(member):
        return SimpleNamespace(shape=(member.size,))
    if hasattr(member, "shape"):
        return SimpleNamespace(shape=member.shape or ())
    return SimpleNamespace(attrs=dict(member.attrs))
