"""Requests to a Zarr store about the chunks of an array."""

import copy
import json
import time
from collections.abc import Awaitable, Callable, Iterable, Iterator
from contextlib import contextmanager
from functools import lru_cache
from typing import Any

import numpy as np

from privmm.client.formats.locations import LocalLocation
from privmm.errors import InvalidInputError

_DATE_RESOLUTION_S = 1.05
"""Last-Modified counts whole seconds, so it shows every later write only once this time has passed."""
_METADATA_NAMES = {2: [".zarray", ".zattrs"], 3: ["zarr.json"]}
_TRANSIENT_STATUSES = (408, 421, 423, 425, 429)
_DECODING_ATTRIBUTES = ("scale_factor", "add_offset", "_FillValue", "missing_value", "_ARRAY_DIMENSIONS")


@contextmanager
def allow_unlisted() -> Iterator[None]:
    """A server need not list a directory. The errors of HTTP have a status, and are no OSError."""
    try:
        yield
    except Exception as error:
        if not _is_denied_or_absent(error):
            raise


def _is_denied_or_absent(error: BaseException) -> bool:
    status = getattr(error, "status", 0)
    is_refused = 400 <= status < 500 and status not in _TRANSIENT_STATUSES
    return is_refused or isinstance(error, FileNotFoundError | PermissionError)


def is_transient_error(error: BaseException) -> bool:
    """Return whether `error` is a failed request that a retry may repair. s3fs wraps botocore's errors."""
    packages = {type(item).__module__.partition(".")[0] for item in (error, error.__cause__)}
    is_remote = not packages.isdisjoint({"aiohttp", "aiobotocore", "botocore"})
    return (is_remote or isinstance(error, ConnectionError | TimeoutError)) and not _is_denied_or_absent(
        error
    )


def clear_listings(store: Any) -> None:
    """The file system of a store that the user opened may cache a listing, which hides later files."""
    if hasattr(store, "fs"):
        store.fs.invalidate_cache()


def check_metadata(array: Any) -> Any:
    """Refuse an open `array` whose cached metadata would misread its store. Appended cells do not.

    Return the array with its current metadata, or `array` if the store denies that.
    """
    import zarr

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
    from zarr import config
    from zarr.core.common import concurrent_map
    from zarr.core.sync import sync

    arguments = [(key,) for key in _get_chunk_keys(array, indexes)]
    return sync(concurrent_map(arguments, send_request, config.get("async.concurrency")))


def get_grid_shape(shape: tuple[int, ...], chunk_shape: tuple[int, ...]) -> list[int]:
    return [-(-length // step) for length, step in zip(shape, chunk_shape, strict=True)]


async def _request_info(key: Any) -> Any:
    with allow_unlisted():
        try:
            return await key.store.fs._info(f"{key.store.path.rstrip('/')}/{key.path}")
        except FileNotFoundError as error:  # fsspec raises it from any failure, such as status 503.
            raise error.__cause__ or error from None
    return None


@lru_cache(maxsize=1 << 14)
def _get_first_seen_time(url: str, http_dates: frozenset[str]) -> float:
    return time.monotonic()


def read_chunk_versions(array: Any) -> list[object]:
    """Return the version of each chunk or shard, in row-major order, and None for an absent one.

    Return no versions if the store has none, or does not list them.
    """
    if not hasattr(array, "nchunks") or not array.size:
        return []
    from zarr.core.sync import sync
    from zarr.storage import FsspecStore, LocalStore

    store, indexes = array.store, np.ndindex(*get_grid_shape(array.shape, array.shards or array.chunks))
    if isinstance(store, LocalStore):
        statuses = (
            LocalLocation(store.root / key.path).get_status() for key in _get_chunk_keys(array, indexes)
        )
        return [status and status.version for status in statuses]
    if not isinstance(store, FsspecStore):
        return []
    from privmm.client.formats.http_versions import HttpVersion
    from privmm.client.formats.remote_locations import get_version

    root = store.path.rstrip("/")
    # fsspec lists an HTTP directory with serial requests for each file.
    if root.startswith(("http://", "https://")):
        responses = request_chunks(array, indexes, _request_info)
        if dates := frozenset(
            info["Last-Modified"] for info in responses if info and "Last-Modified" in info
        ):
            time.sleep(max(0, _get_first_seen_time(root, dates) + _DATE_RESOLUTION_S - time.monotonic()))
        return [info and HttpVersion(get_version(info), info) for info in responses]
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
    if not any(chunk_versions) or not hasattr(array.store, "fs"):
        return array
    import zarr

    keys = _get_chunk_keys(array, np.ndindex(*get_grid_shape(array.shape, array.shards or array.chunks)))
    store_path = _create_checked_path(array, keys, chunk_versions)
    return zarr.Array(zarr.AsyncArray(array.metadata, store_path, getattr(array, "config", None)))


def _create_checked_path(node: Any, keys: list[Any], versions: list[object]) -> Any:
    """Return a StorePath of `node` whose reads of `keys` must have `versions`."""
    import zarr

    store = copy.copy(node.store)
    paths = (f"{store.path.rstrip('/')}/{key.path}" for key in keys)
    store.fs = _CheckedFileSystem(store.fs, dict(zip(paths, versions, strict=True)), node.name)
    return zarr.storage.StorePath(store, node.path)


def _is_http(store: Any) -> bool:
    return hasattr(store, "fs") and store.path.startswith(("http://", "https://"))


def check_http_node(node: Any) -> None:
    """Refuse an HTTP array or group whose metadata came from a stale cache, or was rewritten since."""
    if not _is_http(node.store):
        return
    import zarr
    from zarr.core.sync import sync

    from privmm.client.formats.http_versions import HttpVersion
    from privmm.client.formats.remote_locations import get_version

    zarr_format = node.metadata.zarr_format
    keys = [node.store_path / name for name in _METADATA_NAMES[zarr_format]]
    infos = [sync(_request_info(key)) for key in keys]
    versions = [info and HttpVersion(get_version(info), info) for info in infos]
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
            "and open it again."
        )


class _CheckedFileSystem:
    """A proxy of the file system of an FsspecStore, which reads each chunk with `_cat_file`."""

    def __init__(self, file_system: Any, versions_by_path: dict[str, object], array_name: str) -> None:
        self._file_system, self._versions_by_path = file_system, versions_by_path
        self._array_name = array_name

    def __getattr__(self, name: str) -> Any:
        return getattr(self._file_system, name)

    async def _cat_file(self, path: str, **options: Any) -> Any:
        from privmm.client.formats.http_versions import HttpVersion

        version = self._versions_by_path.get(path)
        try:
            if isinstance(version, HttpVersion):
                return await version.fetch_bytes(self._file_system, path, **options)
            return await self._file_system._cat_file(path, **options)
        except FileNotFoundError as error:
            if version is None:
                raise
            raise OSError(
                f"the Zarr array {self._array_name!r} changed while it was read, or its server failed: "
                "a listed chunk was not found. Wait for its writer, and try again."
            ) from error
