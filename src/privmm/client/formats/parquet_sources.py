"""The bytes of a Parquet file's row groups, from a local or a remote file."""

import io
import threading
from collections.abc import Callable, Generator, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager, ExitStack, closing, contextmanager, nullcontext
from typing import Any

import pyarrow as pa
import pyarrow.parquet as pq

from privmm.client.formats import remote_files
from privmm.client.formats.locations import FileStatus, RemoteLocation
from privmm.client.formats.remote_files import RemoteFile

MAX_MEMORY_BYTES = 192 << 20
"""A larger remote row group is fetched by bands of columns, or passes through an unnamed temporary file."""

ByteRange = tuple[int, int]


class RowGroups:
    """`source` is an Arrow file that holds at least the row groups `indexes`.

    `buffer_size_bytes` is for each column. With 0, Arrow reads a whole column chunk at once.
    """

    def __init__(self, source: Any, indexes: range, buffer_size_bytes: int = 1 << 14) -> None:
        self.source, self.indexes, self.buffer_size_bytes = source, indexes, buffer_size_bytes

    def split_columns(self, column_indexes: list[int], max_width: int) -> list[range]:
        """Return bands, as ranges of positions in `column_indexes`."""
        positions = range(len(column_indexes))
        return [positions[start : start + max_width] for start in positions[::max_width]]

    def load_columns(self, column_indexes: list[int]) -> AbstractContextManager[None]:
        """Prepare this thread's reads of one band."""
        return nullcontext()


SpanIterator = Callable[[bool], Iterator[RowGroups]]
"""Gets whether the columns will be read in bands. An item is valid until the next is requested."""


def open_row_groups(status: FileStatus, resources: ExitStack) -> tuple[Any, Any, SpanIterator]:
    """Return the metadata, the schema and the row groups."""
    if not isinstance(status.location, RemoteLocation):
        source = resources.enter_context(pa.OSFile(str(status.location)))
    elif (file := status.location.open_file(status)).size_bytes <= remote_files.RANGE_SIZE_BYTES:
        source = pa.BufferReader(b"".join(file.iterate_ranges(0, file.size_bytes)))
    else:
        footer = pq.ParquetFile(pa.PythonFile(_Window(file), "r"))

        def iterate_spans(uses_bands: bool) -> Iterator[RowGroups]:
            return resources.enter_context(closing(_download_row_groups(file, footer.metadata, uses_bands)))

        return footer.metadata, footer.schema_arrow, iterate_spans
    footer = pq.ParquetFile(source)
    row_groups = RowGroups(source, range(footer.num_row_groups))
    return footer.metadata, footer.schema_arrow, lambda uses_bands: iter([row_groups])


class _Window(io.RawIOBase):
    """A remote file, of which some ranges are in memory. Any other read is a request."""

    def __init__(self, file: RemoteFile) -> None:
        self._file = file
        self.loaded_ranges: dict[ByteRange, memoryview] = {}
        self._positions: dict[int, int] = {}
        """By thread. A reader that opens the file seeks to its end while others are between seek and read."""

    def load_ranges(self, byte_ranges: list[ByteRange]) -> None:
        pieces = self._file.read_ranges(byte_ranges)
        self.loaded_ranges.update(zip(byte_ranges, [memoryview(piece) for piece in pieces], strict=True))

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
        for (loaded_start, loaded_stop), data in self.loaded_ranges.copy().items():
            if loaded_start <= start and stop <= loaded_stop:
                return data[start - loaded_start : stop - loaded_start]
        return self._file.fetch_range(start, stop)

    def read(self, size: int = -1) -> bytes:
        return bytes(self.read_buffer(size))


class _BandedRowGroups(RowGroups):
    """Each band of columns is fetched by the thread that decodes it, so the row group is never held whole."""

    def __init__(self, file: RemoteFile, metadata: Any, index: int) -> None:
        self._window = _Window(file)
        self._byte_ranges = _list_byte_ranges(metadata.row_group(index), file.size_bytes)
        super().__init__(pa.PythonFile(self._window, "r"), range(index, index + 1), 0)

    def split_columns(self, column_indexes: list[int], max_width: int) -> list[range]:
        """A band is one request. It may be twice as wide as a local one, which halves the requests."""
        return _group_byte_ranges([self._byte_ranges[index] for index in column_indexes], 2 * max_width)

    @contextmanager
    def load_columns(self, column_indexes: list[int]) -> Iterator[None]:
        byte_range = _join_byte_ranges([self._byte_ranges[index] for index in column_indexes])
        self._window.load_ranges([byte_range])
        try:
            yield
        finally:
            self._window.loaded_ranges.pop(byte_range, None)


def _download_row_groups(file: RemoteFile, metadata: Any, uses_bands: bool) -> Generator[RowGroups]:
    """Fetch each span of row groups in a few large requests, while the preceding one is decoded."""

    def download_span(indexes: range, start: int, stop: int) -> RowGroups:
        # The first row group has no predecessor whose decoding its download could overlap.
        if uses_bands and len(indexes) == 1 and (stop - start > MAX_MEMORY_BYTES or indexes.start == 0):
            return _BandedRowGroups(file, metadata, indexes.start)
        if stop - start <= MAX_MEMORY_BYTES:
            window = _Window(file)
            groups = filter(lambda group: group.num_rows, map(metadata.row_group, indexes))
            chunks = [chunk for group in groups for chunk in _list_byte_ranges(group, file.size_bytes)]
            requests = _group_byte_ranges(chunks, len(chunks))
            window.load_ranges([_join_byte_ranges(chunks[item.start : item.stop]) for item in requests])
            return RowGroups(pa.PythonFile(window, "r"), indexes, 0)
        with file.download_range(start, stop) as copy:
            return RowGroups(pa.OSFile(f"/dev/fd/{copy.fileno()}"), indexes)

    with ThreadPoolExecutor(1, "privmm-download") as executor:
        futures = (executor.submit(download_span, *span) for span in _list_spans(metadata, file.size_bytes))
        future = next(futures, None)
        while future:
            row_groups, future = future.result(), next(futures, None)
            with row_groups.source:
                yield row_groups


def _list_byte_ranges(row_group: Any, file_size_bytes: int) -> list[ByteRange]:
    """Return those of the column chunks. For old writers' files, Arrow reads up to 100 bytes past one."""
    byte_ranges = []
    for column in map(row_group.column, range(row_group.num_columns)):
        start = min(column.dictionary_page_offset or file_size_bytes, column.data_page_offset)
        byte_ranges.append((start, min(start + column.total_compressed_size + 100, file_size_bytes)))
    return byte_ranges


def _join_byte_ranges(byte_ranges: list[ByteRange]) -> ByteRange:
    return min(start for start, _ in byte_ranges), max(stop for _, stop in byte_ranges)


def _group_byte_ranges(byte_ranges: list[ByteRange], max_count: int) -> list[range]:
    """Return the consecutive items that make one request. A larger item is a request of its own."""
    groups, first, joined = [], 0, byte_ranges[0]
    for index, byte_range in enumerate(byte_ranges[1:], 1):
        joined = _join_byte_ranges([joined, byte_range])
        if index - first == max_count or joined[1] - joined[0] > 2 * remote_files.RANGE_SIZE_BYTES:
            groups.append(range(first, index))
            first, joined = index, byte_range
    return [*groups, range(first, len(byte_ranges))]


def _list_spans(metadata: Any, file_size_bytes: int) -> Iterator[tuple[range, int, int]]:
    """Yield consecutive row groups, joined up to a few requests' worth of bytes, with their byte range."""
    span: tuple[range, int, int] | None = None
    for index in range(metadata.num_row_groups):
        group = metadata.row_group(index)
        if not (group.num_rows and group.num_columns):
            continue
        start, stop = _join_byte_ranges(_list_byte_ranges(group, file_size_bytes))
        if span:
            joined_start, joined_stop = _join_byte_ranges([span[1:], (start, stop)])
            if joined_stop - joined_start <= 4 * remote_files.RANGE_SIZE_BYTES:
                span = range(span[0].start, index + 1), joined_start, joined_stop
                continue
            yield span
        span = range(index, index + 1), start, stop
    if span:
        yield span
