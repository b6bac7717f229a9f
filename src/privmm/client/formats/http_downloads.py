"""The body of one HTTP response, which any number of readers can open."""

import functools
import io
import tempfile
import threading
import weakref
from typing import Any, BinaryIO, cast

import fsspec.asyn
from aiohttp import ClientTimeout

_MAX_MEMORY_BYTES = 1 << 20
"""A larger body is kept in an unnamed temporary file, which takes a file descriptor."""
_TIMEOUT = ClientTimeout(sock_connect=30, sock_read=300)
"""aiohttp's default limits the whole response to 300 s."""


class HttpDownload:
    def __init__(self, file_system: Any, url: str, size_bytes: int) -> None:
        self.size_bytes, self._lock = size_bytes, threading.Lock()
        self._file = tempfile.TemporaryFile() if size_bytes > _MAX_MEMORY_BYTES else io.BytesIO()  # noqa: SIM115
        weakref.finalize(self, self._file.close)
        headers = {**file_system.kwargs.get("headers", {}), "Accept-Encoding": "identity"}
        # The synchronous `get_file` would take `timeout` for its own.
        get_file = functools.partial(file_system._get_file, headers=headers, timeout=_TIMEOUT)
        fsspec.asyn.sync(file_system.loop, get_file, url, self._file)
        self._file.flush()
        if self._file.tell() != size_bytes:
            raise OSError(
                "it changed while it was read, or its transfer ended early: "
                f"received {self._file.tell()} of {size_bytes} bytes"
            )

    def open_input(self) -> BinaryIO:
        if isinstance(self._file, io.BytesIO):
            return io.BytesIO(self._file.getvalue())
        return cast(BinaryIO, _DownloadReader(self))

    def read_range(self, start: int, end: int) -> bytes:
        with self._lock:
            self._file.seek(start)
            return self._file.read(end - start)


class _DownloadReader(fsspec.spec.AbstractBufferedFile):  # type: ignore[misc]
    """It has a position of its own, and keeps `download` alive."""

    def __init__(self, download: HttpDownload) -> None:
        self._fetch_range = download.read_range
        super().__init__(None, "", size=download.size_bytes, cache_type="none")
