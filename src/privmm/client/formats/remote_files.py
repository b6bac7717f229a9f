"""Transfers of one remote file in bounded memory, overlapped with its parsing or formatting."""

import io
import tempfile
from collections.abc import Callable, Generator, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import contextmanager
from typing import Any, BinaryIO, cast

from privmm.client.formats.parallel import map_in_threads

RANGE_SIZE_BYTES = 16 << 20


class RemoteFile:
    """fetch_range(start, stop) is called on several threads. check_unchanged raises after a replacement."""

    def __init__(
        self, size_bytes: int, fetch_range: Callable[[int, int], bytes], check_unchanged: Callable[[], None]
    ) -> None:
        self.size_bytes = size_bytes
        self.fetch_range = fetch_range
        self._check_unchanged = check_unchanged

    def iterate_ranges(self, start: int, stop: int) -> Generator[bytes]:
        """Yield the consecutive pieces of a range. The last comes only if all are of one version."""
        starts = range(start, stop, RANGE_SIZE_BYTES)
        pieces = map_in_threads(
            lambda first: self.fetch_range(first, min(first + RANGE_SIZE_BYTES, stop)), starts
        )
        for index, piece in enumerate(pieces, 1):
            if index == len(starts):
                self._check_unchanged()
            yield piece

    def read_ranges(self, byte_ranges: list[tuple[int, int]]) -> list[bytes]:
        """Fetch each range in one request. All are of one version."""
        pieces = list(map_in_threads(lambda byte_range: self.fetch_range(*byte_range), byte_ranges))
        self._check_unchanged()
        return pieces

    def open_stream(self) -> BinaryIO:
        return io.BufferedReader(_PieceStream(self.iterate_ranges(0, self.size_bytes)))

    def download_range(self, start: int, stop: int) -> BinaryIO:
        """Return an unnamed, sparse temporary file that holds the range at its own offset."""
        file = tempfile.TemporaryFile()  # noqa: SIM115
        file.seek(start)
        file.writelines(self.iterate_ranges(start, stop))
        file.flush()
        file.seek(start)
        return file


class _PieceStream(io.RawIOBase):
    def __init__(self, pieces: Generator[bytes]) -> None:
        self._pieces = pieces
        self._piece = memoryview(b"")
        self._position = 0

    def readable(self) -> bool:
        return True

    def tell(self) -> int:
        return self._position

    def readinto(self, buffer: Any) -> int:
        piece = self._piece or memoryview(next(self._pieces, b""))
        size_bytes = min(len(buffer), len(piece))
        buffer[:size_bytes], self._piece = piece[:size_bytes], piece[size_bytes:]
        self._position += size_bytes
        return size_bytes

    def close(self) -> None:
        self._pieces.close()
        super().close()


class _BackgroundWriter(io.RawIOBase):
    def __init__(self, write_part: Callable[[bytes], None], executor: ThreadPoolExecutor) -> None:
        self._write_part, self._executor = write_part, executor
        self._buffer = io.BytesIO()
        self._pending: Future[None] | None = None

    def writable(self) -> bool:
        return True

    def write(self, data: Any) -> int:
        size_bytes = self._buffer.write(data)
        if self._buffer.tell() >= 4 * RANGE_SIZE_BYTES:
            self.send_buffer()
        return size_bytes

    def send_buffer(self) -> Future[None]:
        if self._pending:
            self._pending.result()
        self._pending = self._executor.submit(self._write_part, self._buffer.getvalue())
        self._buffer = io.BytesIO()
        return self._pending


@contextmanager
def write_in_background(write_part: Callable[[bytes], None]) -> Iterator[BinaryIO]:
    """Yield a stream that fills one buffer while a thread passes the preceding one to write_part."""
    with ThreadPoolExecutor(1, "privmm-write") as executor:
        stream = _BackgroundWriter(write_part, executor)
        yield cast(BinaryIO, stream)
        stream.send_buffer().result()
