"""Requests to a Zarr store about the chunks of an array."""

import asyncio
import copy
import json
import time
from collections.abc import Awaitable, Callable, Iterable, Iterator
from contextlib import contextmanager
from functools import lru_cache
from typing import Any

import numpy as np
import xxhash
import zarr
from zarr.core.common import concurrent_map
from zarr.core.sync import sync
from zarr.storage import FsspecStore, LocalStore, StorePath

from privmm.client.formats.datasets import get_grid_shape
from privmm.client.formats.http_versions import HttpVersion
from privmm.client.formats.locations import LocalLocation
from privmm.client.formats.parallel import replace_default_executor
from privmm.client.formats.remote_locations import get_version
from privmm.errors import FailureKind, InvalidInputError, is_denied_or_absent

_DATE_RESOLUTION_S = 1.05
"""Last-Modified counts whole seconds, so it shows every later write only once this time has passed."""
_METADATA_NAMES = {2: [".zarray", ".zattrs"], 3: ["zarr.json"]}
_DECODING_ATTRIBUTES = ("scale_factor", "add_offset", "_FillValue", "missing_value", "_ARRAY_DIMENSIONS")


@contextmanager
def allow_unlisted() -> Iterator[None]:
    """A server need not list a directory."""
    try:
        yield
    except Exception as error:
        if not is_denied_or_absent(error):
            raise


def clear_listings(store: Any) -> None:
    """The file system of a store that the user opened may cache a listing, which hides later files."""
    if hasattr(store, "fs"):
        store.fs.invalidate_cache()


def check_metadata(array: Any) -> Any:
    """Refuse an open `array` whose cached metadata would misread its store. Appended cells do not.

    Return the array with its current metadata, or `array` if the store denies that.
    """

    def describe_encoding(node: Any) -> str:
        attributes = [node.attrs.get(name) for name in _DECODING_ATTRIBUTES]
        return json.dumps(
            node.metadata.to_dict() | {"shape": None, "attributes": attributes}, sort_keys=True, default=str
        )

    with allow_unlisted():
        current = zarr.open_array(array.store_path, mode="r", zarr_format=array.metadata.zarr_format)
        if (
            describe_encoding(current) != describe_encoding(array)
            or np.less(current.shape, array.shape).any()
        ):
            raise InvalidInputError(
                f"The Zarr array {array.name!r} was rewritten with another shape, codec or attribute since "
                "it was opened or its metadata was consolidated. Open it again, without consolidated "
                "metadata."
            )
        return current
    return array


def _get_chunk_keys(array: Any, indexes: Iterable[Iterable[int]]) -> list[Any]:
    return [array.store_path / array.metadata.encode_chunk_key(tuple(index)) for index in indexes]


def request_chunks(
    array: Any, indexes: Iterable[Iterable[int]], send_request: Callable[[Any], Awaitable[Any]]
) -> list[Any]:
    """Call `send_request` with the StorePath of each chunk, several at once."""
    arguments = [(key,) for key in _get_chunk_keys(array, indexes)]
    return sync(concurrent_map(arguments, send_request, zarr.config.get("async.concurrency")))


async def _request_http_version(key: Any) -> HttpVersion | None:
    with allow_unlisted():
        try:
            info = await key.store.fs._info(f"{key.store.path.rstrip('/')}/{key.path}")
            return HttpVersion(get_version(info), info)
        except FileNotFoundError as error:  # fsspec raises it from any failure, such as status 503.
            raise error.__cause__ or error from None
    return None


async def _hash_chunk(key: Any) -> bytes | None:
    """Zarr's interface of stores has no versions, so the content stands for one."""
    data = await key.get()
    return None if data is None else xxhash.xxh3_128_digest(data.to_bytes())


@lru_cache(maxsize=1 << 14)
def _get_first_seen_time(url: str, dates_hash: int) -> float:
    """`dates_hash` covers each chunk's date, so a write changes it even if another chunk has that date."""
    return time.monotonic()


def read_chunk_versions(array: Any) -> list[object]:
    """Return the version of each chunk or shard, in row-major order, and None for an absent one.

    Return no versions if the store does not list them.
    """
    if not array.size:
        return []
    store, indexes = array.store, np.ndindex(*get_grid_shape(array.shape, array.shards or array.chunks))
    if isinstance(store, LocalStore):
        statuses = (
            LocalLocation(store.root / key.path).get_status() for key in _get_chunk_keys(array, indexes)
        )
        return [status and status.version for status in statuses]
    if not isinstance(store, FsspecStore):
        return request_chunks(array, indexes, _hash_chunk)
    root = store.path.rstrip("/")
    # fsspec lists an HTTP directory with serial requests for each file.
    if root.startswith(("http://", "https://")):
        versions = request_chunks(array, indexes, _request_http_version)
        if any(dates := tuple(item and item.info.get("Last-Modified") for item in versions)):
            time.sleep(
                max(0, _get_first_seen_time(root, hash(dates)) + _DATE_RESOLUTION_S - time.monotonic())
            )
        return versions
    infos = {}
    clear_listings(store)
    with allow_unlisted():
        infos = sync(store.fs._find(f"{root}/{array.path}", detail=True))
    clear_listings(store)
    chunk_infos = [infos.get(f"{root}/{key.path}") for key in _get_chunk_keys(array, indexes)]
    return [info and get_version(info) for info in chunk_infos] if any(chunk_infos) else []


def add_chunk_checks(array: Any, chunk_versions: list[object]) -> Any:
    """Return a copy of a remote `array` whose reads fail if a chunk in `chunk_versions` is absent or stale.

    Zarr reads an absent chunk as the fill value, and a chunk that is written again may have its old ETag.
    """
    if not hasattr(array.store, "fs"):
        return array
    keys = _get_chunk_keys(array, np.ndindex(*get_grid_shape(array.shape, array.shards or array.chunks)))
    store_path = _create_checked_path(array, keys, chunk_versions)
    return zarr.Array(zarr.AsyncArray(array.metadata, store_path, getattr(array, "config", None)))


def _create_checked_path(node: Any, keys: list[Any], versions: list[object]) -> Any:
    """Return a StorePath of `node` whose reads of `keys` must have `versions`."""
    store = copy.copy(node.store)
    paths = (f"{store.path.rstrip('/')}/{key.path}" for key in keys)
    store.fs = _CheckedFileSystem(store.fs, dict(zip(paths, versions, strict=True)), node.name)
    return StorePath(store, node.path)


def check_http_node(node: Any) -> None:
    """Refuse an HTTP array or group whose metadata came from a stale cache, or was rewritten since."""
    if not (hasattr(node.store, "fs") and node.store.path.startswith(("http://", "https://"))):
        return
    zarr_format = node.metadata.zarr_format
    keys = [node.store_path / name for name in _METADATA_NAMES[zarr_format]]
    versions: list[object] = [sync(_request_http_version(key)) for key in keys]
    store_path, current = _create_checked_path(node, keys, versions), node
    if isinstance(node, zarr.Array):
        current = check_metadata(zarr.Array(zarr.AsyncArray(node.metadata, store_path)))
    else:
        with allow_unlisted():
            current = zarr.open_group(store_path, mode="r", zarr_format=zarr_format, use_consolidated=False)
    # They are compared as JSON, because NaN differs from itself.
    if len({json.dumps(item.attrs.asdict(), sort_keys=True) for item in (node, current)}) > 1:
        raise InvalidInputError(
            f"The attributes of the Zarr node {node.name!r} changed while it was read. Wait for its writer, "
            "and open it again.",
            kind=FailureKind.CHANGED_INPUT,
        )


class _CheckedFileSystem:
    """A proxy of the file system of an FsspecStore, which reads each chunk with `_cat_file`."""

    def __init__(self, file_system: Any, versions_by_path: dict[str, object], array_name: str) -> None:
        self._file_system, self._versions_by_path = file_system, versions_by_path
        self._array_name = array_name

    def __getattr__(self, name: str) -> Any:
        return getattr(self._file_system, name)

    async def _cat_file(self, path: str, **options: Any) -> Any:
        version = self._versions_by_path.get(path)
        try:
            if isinstance(version, HttpVersion):
                return await version.fetch_bytes(self._file_system, path, **options)
            return await self._file_system._cat_file(path, **options)
        except FileNotFoundError as error:
            if version is None:
                raise
            raise ConnectionError(
                f"the Zarr array {self._array_name!r} changed while it was read, or its server failed: "
                "a listed chunk was not found. Wait for its writer, and try again."
            ) from error


def prepare_zarr_loop() -> None:
    async def get_loop() -> asyncio.AbstractEventLoop:
        return asyncio.get_running_loop()

    replace_default_executor(sync(get_loop()), zarr.config.get("threading.max_workers", None))
