"""The bytes of a Parquet file's row groups, from a local or a remote file."""

import io
import threading
from collections.abc import Generator, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from typing import Any, NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from privmm.client.formats import remote_files
from privmm.client.formats.locations import FileStatus, RemoteLocation
from privmm.client.formats.remote_files import RemoteFile

MAX_MEMORY_BYTES = 192 << 20
"""A larger remote row group passes through an unnamed temporary file."""


class RowGroups(NamedTuple):
    source: Any
    """An Arrow file that holds at least these row groups."""
    indexes: range
    buffer_size_bytes: int = 1 << 14
    """For each column. With 0, Arrow reads a whole column chunk at once."""


def open_row_groups(status: FileStatus, resources: ExitStack) -> tuple[Any, Any, Iterator[RowGroups]]:
    """Return the metadata, the schema and the row groups. An item is valid until the next is requested."""
    if not isinstance(status.location, RemoteLocation):
        source = resources.enter_context(pa.OSFile(str(status.location)))
    elif (file := status.location.open_file(status)).size_bytes <= remote_files.RANGE_SIZE_BYTES:
        source = pa.BufferReader(b"".join(file.iterate_ranges(0, file.size_bytes)))
    else:
        footer = pq.ParquetFile(pa.PythonFile(_Window(file, 0, b""), "r"))
        spans = resources.enter_context(closing(_download_row_groups(file, footer.metadata)))
        return footer.metadata, footer.schema_arrow, spans
    footer = pq.ParquetFile(source)
    return footer.metadata, footer.schema_arrow, iter([RowGroups(source, range(footer.num_row_groups))])


class _Window(io.RawIOBase):
    """A remote file, of which `data` at offset `start` is in memory."""

    def __init__(self, file: RemoteFile, start: int, data: bytes | memoryview) -> None:
        self._file, self._start, self._data = file, start, memoryview(data)
        self._positions: dict[int, int] = {}
        """By thread. A reader that opens the file seeks to its end while others are between seek and read."""

    def readable(self) -> bool:
        return True

    def tell(self) -> int:
        return self._positions.get(threading.get_ident(), 0)

    def seek(self, offset: int, whence: int = 0) -> int:
        self._positions[threading.get_ident()] = offset + (0, self.tell(), self._file.size_bytes)[whence]
        return self.tell()

    def read_buffer(self, size_bytes: int) -> Any:
        start = self.tell()
        stop = self.seek(min(start + size_bytes, self._file.size_bytes))
        if self._start <= start and stop <= self._start + len(self._data):
            return self._data[start - self._start : stop - self._start]
        return self._file.fetch_range(start, stop)

    def read(self, size: int = -1) -> bytes:
        return bytes(self.read_buffer(size))


def _download_row_groups(file: RemoteFile, metadata: Any) -> Generator[RowGroups]:
    """Fetch each span of row groups in a few large requests, while the preceding one is decoded."""

    def download_span(span: tuple[range, int, int]) -> RowGroups:
        indexes, start, stop = span
        if stop - start > MAX_MEMORY_BYTES:
            with file.download_range(start, stop) as copy:
                return RowGroups(pa.OSFile(f"/dev/fd/{copy.fileno()}"), indexes)
        data, offset = np.empty(stop - start, np.uint8).data, 0
        for piece in file.iterate_ranges(start, stop):
            data[offset : offset + len(piece)] = piece
            offset += len(piece)
        return RowGroups(pa.PythonFile(_Window(file, start, data), "r"), indexes, 0)

    with ThreadPoolExecutor(1, "privmm-download") as executor:
        futures = (executor.submit(download_span, span) for span in _list_spans(metadata, file.size_bytes))
        future = next(futures, None)
        while future:
            row_groups, future = future.result(), next(futures, None)
            with row_groups.source:
                yield row_groups


def _list_spans(metadata: Any, file_size_bytes: int) -> Iterator[tuple[range, int, int]]:
    """Yield consecutive row groups, joined up to a few requests' worth of bytes, with their byte range."""
    first_index, start, stop = 0, file_size_bytes, 0
    for index in range(metadata.num_row_groups):
        group = metadata.row_group(index)
        for column in map(group.column, range(group.num_columns if group.num_rows else 0)):
            offset = min(column.dictionary_page_offset or file_size_bytes, column.data_page_offset)
            start, stop = min(start, offset), max(stop, offset + column.total_compressed_size)
        if stop - start >= 2 * remote_files.RANGE_SIZE_BYTES or index == metadata.num_row_groups - 1:
            # For old writers' files, Arrow reads up to 100 bytes past a column chunk.
            yield range(first_index, index + 1), start, min(stop + 100, file_size_bytes)
            first_index, start, stop = index + 1, file_size_bytes, 0
