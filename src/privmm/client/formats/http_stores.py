"""A Zarr store behind HTTP, whose URL may have a password or a query."""

from typing import Any

from fsspec.implementations.http import HTTPFileSystem
from zarr.storage import FsspecStore


def open_http_store(public_url: str, url: str) -> FsspecStore:
    """The store's path is `public_url`, which errors may quote. Each request gets the rest of `url`."""
    return FsspecStore(_SignedFileSystem(url), read_only=True, path=public_url)


class _SignedFileSystem(HTTPFileSystem):  # type: ignore[misc]
    cachable = False

    def __init__(self, url: str, **options: Any) -> None:
        """fsspec passes the user's configuration of the protocol as `options`."""
        super().__init__(**options | {"asynchronous": True, "use_listings_cache": False})
        self._root_url = super().encode_url(url)

    def encode_url(self, url: str) -> Any:
        return self._root_url.with_path(super().encode_url(url).raw_path, encoded=True, keep_query=True)

    async def set_session(self) -> Any:
        """Share the session of fsspec's cached instance, because nothing closes that of a store."""
        return await HTTPFileSystem(asynchronous=True, use_listings_cache=False).set_session()
