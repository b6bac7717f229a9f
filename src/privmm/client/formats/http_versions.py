"""A Zarr store behind HTTP. Its URL may have a password or a query, and a cache may hold another version."""

import hashlib
import re
from collections.abc import Mapping
from dataclasses import dataclass, field
from email.utils import parsedate
from http import HTTPStatus
from typing import Any

from aiohttp import ClientResponse
from fsspec.implementations.http import HTTPFileSystem
from zarr.storage import FsspecStore

_EMPTY_BODY_ETAGS = {hashlib.new(name, usedforsecurity=False).hexdigest() for name in ("md5", "sha1")}
"""A framework that hashes each body, as Tornado does, sends one of these with every HEAD."""


@dataclass(frozen=True)
class HttpVersion:
    """The check that the GET of a chunk has the version of its HEAD.

    `info` is fsspec's summary of that HEAD. It is not compared, because its URL may have a new signature.
    """

    version: str
    info: Mapping[str, Any] = field(compare=False, repr=False)
    _headers_by_url: dict[str, Mapping[str, Any]] = field(default_factory=dict, compare=False, repr=False)

    async def fetch_bytes(self, file_system: Any, url: str, **options: Any) -> Any:
        """Call `cat_file` with `options`. Raise OSError if the response has another version."""
        responses: list[ClientResponse] = []

        async def record_response(response: ClientResponse) -> None:
            responses.append(response)  # Its `history` is not set yet.

        if isinstance(file_system, HTTPFileSystem):
            # As in the HEAD: a compressed representation has an ETag of its own.
            headers = {**file_system.kwargs.get("headers", {}), "Accept-Encoding": "identity"}
            options |= {"headers": headers, "raise_for_status": record_response}
        data = await file_system._cat_file(url, **options)
        for response in responses:
            self._check_response(response)
        return data

    def _check_response(self, response: ClientResponse) -> None:
        expected, head_url = self.info, _remove_credentials(self.info.get("url"))
        # The URL that answered HEAD may redirect GET to a store, whose validators compare only to its own.
        if head_url in (_remove_credentials(item.url) for item in response.history):
            expected = self._headers_by_url.setdefault(
                _remove_credentials(response.url), response.headers.copy()
            )
        if _has_other_version(response, expected):
            raise ConnectionError(
                "it changed while it was read, or a cache or a mirror holds another version: the ETag or "
                "Last-Modified of its responses differ. Wait for its writer, or for the cache to expire."
            )


def _has_other_version(response: ClientResponse, expected: Mapping[str, Any]) -> bool:
    """One equal validator suffices: the servers of a cluster may each have their own ETag for one file."""
    etag, expected_etag = _parse_etag(response.headers), _parse_etag(expected)
    if etag and etag == expected_etag:
        return False
    date, expected_date = (parsedate(item.get("Last-Modified")) for item in (response.headers, expected))
    if date and expected_date:
        return date != expected_date
    # A range's weak ETag may be a hash of that range. A server may ignore Accept-Encoding.
    is_weak = response.headers.get("ETag", "").startswith("W/")
    is_encoded = response.headers.get("Content-Encoding", "") not in ("", "identity")
    if is_encoded or (is_weak and response.status == HTTPStatus.PARTIAL_CONTENT):
        return False
    return bool(etag and expected_etag)


def _parse_etag(headers: Mapping[str, Any]) -> str:
    """Return the opaque tag of RFC 9110's weak comparison, or an empty string."""
    etag: str = headers.get("ETag", "").removeprefix("W/").strip('"')
    return "" if etag in _EMPTY_BODY_ETAGS else etag


def _remove_credentials(url: object) -> str:
    return re.sub(r"://[^/]*@", "://", str(url).partition("?")[0])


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
