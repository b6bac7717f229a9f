"""Readers of Zarr stores and of open Zarr arrays."""

import posixpath
from contextlib import suppress
from functools import partial
from itertools import accumulate
from pathlib import PurePosixPath
from typing import Any, cast

import zarr
from zarr.core.sync import collect_aiterator
from zarr.storage import FsspecStore, LocalStore, StorePath

from privmm.client.formats.containers import (
    MAX_SIBLING_COUNT,
    Container,
    add_labels,
    find_anndata_index,
    get_attribute_lengths,
    get_vector_length,
    open_member_or_attribute,
    select_dataset,
)
from privmm.client.formats.http_versions import open_http_store
from privmm.client.formats.locations import Location
from privmm.client.formats.options import ReadSettings
from privmm.client.formats.parallel import map_in_threads
from privmm.client.formats.source import MatrixReader
from privmm.client.formats.stored_chunks import ZarrDecoder
from privmm.client.formats.zarr_stores import (
    allow_unlisted,
    check_http_node,
    check_metadata,
    clear_listings,
    prepare_zarr_loop,
)


def open_zarr(location: Location, options: ReadSettings) -> MatrixReader:
    description = str(location)
    prepare_zarr_loop()
    store: Any = description
    if description.startswith(("http://", "https://")):
        store = open_http_store(description, cast(Any, location).path)
    elif location.is_remote:
        # With a cached listing, a chunk that was written later is absent, and reads as the fill value.
        store = FsspecStore.from_url(description, {"use_listings_cache": False}, read_only=True)
    root: Any = zarr.open(store, mode="r")
    hierarchy = _Hierarchy(root.store, root.metadata.zarr_format)
    if isinstance(root, zarr.Group):
        is_listed = hierarchy.open_all_members(root)
        if dataset := options.get("dataset"):
            hierarchy.open_member(dataset.strip("/"))
        path = select_dataset(description, dict(sorted(hierarchy.members.items())), options)
    else:
        is_listed, path = True, ""
        hierarchy.members[path] = root
    # A symbolic link may lead into a larger hierarchy.
    is_root = _has_zarr_suffix(_get_parent_store(root.store)[1])
    if not is_root and not path:
        return open_zarr_array(root, options, description)
    reader = ZarrDecoder(hierarchy.members[path], description, options).open_matrix()
    return add_labels(reader, hierarchy.create_container(path, is_listed and is_root), options)


def open_zarr_array(array: Any, options: ReadSettings, description: str = "The array") -> MatrixReader:
    prepare_zarr_loop()
    clear_listings(array.store)
    store, path = _find_root_store(array)
    hierarchy = _Hierarchy(store, array.metadata.zarr_format)
    # The values are the store's current ones, so labels in an attribute must be too.
    hierarchy.members[path] = check_metadata(array)
    reader = ZarrDecoder(array, description, options).open_matrix()
    hierarchy.open_siblings(path)
    return add_labels(reader, hierarchy.create_container(path, is_fully_listed=False), options)


class _Hierarchy:
    """The nodes of a store. Each is opened from its own metadata, since a consolidated copy may be stale."""

    def __init__(self, store: Any, zarr_format: Any) -> None:
        self._store, self._zarr_format = store, zarr_format
        self.members: dict[str, Any] = {}
        """By path, each requested node, or None if it is absent or denied."""

    def open_member(self, path: str) -> Any:
        if path not in self.members:
            self.members[path] = None
            for open_node in (zarr.open_array, partial(zarr.open_group, use_consolidated=False)):
                # Zarr raises ValueError for the other node type, and for an invalid path.
                with allow_unlisted(), suppress(ValueError):
                    # Unlike a store, a StorePath is not reopened read-only.
                    location = StorePath(self._store, path)
                    self.members[path] = open_node(location, mode="r", zarr_format=self._zarr_format)
                    break
        return self.members[path]

    def open_all_members(self, root: Any) -> bool:
        """Return whether the store listed them all. Otherwise, add those that `root` has consolidated."""
        is_listed = self._open_descendants("")
        if not is_listed and root.metadata.consolidated_metadata:
            self._open_members(sorted(root.metadata.consolidated_metadata.flattened_metadata))
        return is_listed

    def open_siblings(self, path: str) -> None:
        if path:
            self._open_members(self._list_children(posixpath.dirname(path))[:MAX_SIBLING_COUNT])

    def _open_descendants(self, group_path: str) -> bool:
        """Return whether each group has a listing, and each entry of it is a readable node."""
        paths = self._list_children(group_path)
        self._open_members([group_path, *paths])
        is_listed = bool(paths) and self.members[group_path] is not None
        for path in paths:
            if not hasattr(self.members[path], "shape"):
                is_listed &= self.members[path] is not None and self._open_descendants(path)
        return is_listed

    def _open_members(self, paths: list[str]) -> None:
        list(map_in_threads(self.open_member, paths))

    def _list_children(self, group_path: str) -> list[str]:
        """Return no paths if the store denies the listing. That of an HTTP server also has other links."""
        names = set[str]()
        with allow_unlisted():
            names = {name.rstrip("/") for name in collect_aiterator(self._store.list_dir(group_path))}
        return [
            posixpath.join(group_path, name)
            for name in sorted(names - {"", "zarr.json"})
            if "/" not in name and not name.startswith((".", "?"))
        ]

    def create_container(self, matrix_path: str, is_fully_listed: bool) -> Container:
        coordinate_paths = [
            self._find_coordinate(matrix_path, axis)
            or find_anndata_index(self.open_member, matrix_path, axis)
            for axis in (0, 1)
        ]
        for group_path in accumulate(matrix_path.split("/")[:-1], posixpath.join, initial=""):
            self.open_member(group_path)
        lengths: dict[str, int | None] = {}
        for path, member in sorted(self.members.items()):
            if member is None:
                continue
            if not hasattr(member, "shape"):
                check_http_node(member)
            elif path != matrix_path:
                lengths[path] = get_vector_length(member)
            attributes = {name: value for name, value in member.attrs.items() if name != "_ARRAY_DIMENSIONS"}
            lengths |= get_attribute_lengths(path, attributes)
        open_vector = partial(open_member_or_attribute, self.open_member)
        return Container(
            lengths, open_vector, is_fully_listed, coordinate_paths, matrix_path, ZarrDecoder.read_vector
        )

    def _find_coordinate(self, matrix_path: str, axis: int) -> str | None:
        """Return the path of the sibling that has the name of the dimension, unless it lies along another."""
        if not (dimension := _get_dimension_name(self.members[matrix_path], axis)):
            return None
        path, *ancestor_paths = (
            str(group / dimension) for group in PurePosixPath(matrix_path or "_").parents
        )
        for ancestor_path in ancestor_paths:  # Only a DataTree inherits it, so it is only suggested.
            self.open_member(ancestor_path)
        vector = self.open_member(path)
        if get_vector_length(vector) is None or _get_dimension_name(vector, 0) not in (None, dimension):
            return None
        return path


def _get_dimension_name(array: Any, axis: int) -> str | None:
    names = array.attrs.get("_ARRAY_DIMENSIONS") or getattr(array.metadata, "dimension_names", None)
    return cast(str | None, names[axis]) if names else None


def _has_zarr_suffix(name: str) -> bool:
    return name.lower().endswith(".zarr")


def _find_root_store(array: Any) -> tuple[Any, str]:
    """Return the store of the hierarchy that holds `array`, and the path of `array` in it.

    An array that was opened by its own path is the root of its store. Its hierarchy is then the nearest
    directory named `*.zarr`, or else its parent directory.
    """
    store, path, parents = array.store, array.path, list[tuple[Any, str]]()
    while not array.path:
        parent_store, name = _get_parent_store(store)
        if _has_zarr_suffix(name):
            break
        if parent_store is None:
            return parents[0] if parents else (store, path)
        store, path = parent_store, posixpath.join(name, path).rstrip("/")
        parents.append((store, path))
    return store, path


def _get_parent_store(store: Any) -> tuple[Any, str]:
    """Return the store of the directory that holds `store`, or None, and the name of `store` in it."""
    if isinstance(store, LocalStore) and (root := store.root.resolve()).name:
        return LocalStore(root.parent, read_only=True), root.name
    if isinstance(store, FsspecStore):
        parent_path, _, name = store.path.rstrip("/").rpartition("/")
        if parent_path and not parent_path.endswith("/"):
            return FsspecStore(store.fs, read_only=True, path=parent_path), name
    return None, ""
