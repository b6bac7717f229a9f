"""The members around an open Zarr array, in a store that denies some requests or listings."""

import posixpath
from collections.abc import Iterable
from contextlib import suppress
from pathlib import PurePosixPath
from typing import Any

from privmm.client.formats.extras import import_extra
from privmm.client.formats.zarr_stores import allow_unlisted


class ReadableMembers:
    """Opens each member separately, so that one denial does not discard the others."""

    def __init__(self, store: Any, zarr_format: int, root: Any) -> None:
        """`root` is the root group of `store`, or None if it cannot be opened."""
        self.members: dict[str, Any] = {}
        self.has_unlisted_group = False
        """Whether a group that contains the array has neither a listing nor consolidated metadata."""
        self._zarr, self._store, self._zarr_format = import_extra("zarr", "zarr"), store, zarr_format
        self._listed_paths = set[str]() if root is None else _get_consolidated_paths(root)
        self._denied_paths = set[str]()

    def open_members(self, array_path: str, path: str = "") -> None:
        """Open the node at `path` and all nodes below it."""
        self._open_node(path)
        is_ancestor = PurePosixPath(path) in PurePosixPath(array_path).parents
        is_group = isinstance(self.members.get(path), self._zarr.Group)
        if not is_group and not (is_ancestor and path in self._denied_paths):
            if is_ancestor:  # A plain directory is not listed: it may be a bucket of unrelated stores.
                next_path = _get_next_path(path, array_path)
                self._read_consolidated_paths(next_path)
                self.open_members(array_path, next_path)
            return
        self._listed_paths.update(posixpath.join(path, name) for name in self._list_directory(path))
        child_paths = {item for item in self._listed_paths if posixpath.dirname(item) == path}
        if is_ancestor:
            next_path = _get_next_path(path, array_path)
            self.has_unlisted_group |= next_path not in child_paths
            child_paths.add(next_path)
        for child_path in sorted(child_paths):
            self.open_members(array_path, child_path)

    def open_coordinates(self, array_path: str, names: Iterable[str]) -> None:
        """Open the vectors with `names` in the group of the array and in each ancestor."""
        for path in (str(group / name) for name in names for group in PurePosixPath(array_path).parents):
            self._try_open(self._zarr.open_array, path)

    def find_denied_paths(self) -> list[str]:
        """Return the denied members that exist. Without the right to list, S3 also denies an absent key."""
        paths = sorted(self._denied_paths - self.members.keys())
        return [path for path in paths if path in self._listed_paths or self._reports_absence(path)]

    def _read_consolidated_paths(self, path: str) -> None:
        with allow_unlisted(), suppress(ValueError):  # `path` need not be a group.
            location = self._zarr.storage.StorePath(self._store, path)
            group = self._zarr.open_group(location, mode="r", zarr_format=self._zarr_format)
            self._listed_paths |= _get_consolidated_paths(group)

    def _reports_absence(self, path: str) -> bool:
        absent_path = posixpath.join(posixpath.dirname(path), "privmm-absent-member")
        self._try_open(self._zarr.open_array, absent_path)
        return absent_path not in self._denied_paths

    def _open_node(self, path: str) -> None:
        """Zarr raises ValueError for the other node type, and for a link in a listing that is no node."""
        with suppress(ValueError):
            self._try_open(self._zarr.open_array, path)
        with suppress(ValueError):
            self._try_open(self._zarr.open_group, path, use_consolidated=False)

    def _try_open(self, open_node: Any, path: str, **arguments: Any) -> None:
        if path in self.members:
            return
        with allow_unlisted():
            with suppress(FileNotFoundError):
                location = self._zarr.storage.StorePath(self._store, path)
                self.members[path] = open_node(location, mode="r", zarr_format=self._zarr_format, **arguments)
            return
        self._denied_paths.add(path)

    def _list_directory(self, path: str) -> list[str]:
        from zarr.core.sync import collect_aiterator

        with allow_unlisted():
            names = (name.rstrip("/") for name in collect_aiterator(self._store.list_dir(path)))
            return [name for name in names if name and "/" not in name and not name.startswith((".", "?"))]
        return []


def _get_next_path(ancestor_path: str, array_path: str) -> str:
    return posixpath.join(ancestor_path, PurePosixPath(array_path).relative_to(ancestor_path).parts[0])


def _get_consolidated_paths(group: Any) -> set[str]:
    metadata = group.metadata.consolidated_metadata
    return {posixpath.join(group.path, path) for path in (metadata.flattened_metadata if metadata else ())}
