"""Reader of Parquet files."""

import io
import math
import os
import posixpath
from collections.abc import Generator, Iterator
from contextlib import ExitStack, contextmanager
from functools import partial
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from numpy.typing import NDArray

from privmm.client.formats.bands import assemble_rows
from privmm.client.formats.directories import parse_partition_keys
from privmm.client.formats.locations import FileStatus
from privmm.client.formats.options import ReadSettings
from privmm.client.formats.parallel import map_in_threads
from privmm.client.formats.source import MatrixReader
from privmm.client.formats.spools import Spool
from privmm.client.formats.tables import ArrowLayout, get_batch_values
from privmm.client.formats.values import IntegerBlock, ValueConverter
from privmm.errors import FailureKind, InvalidInputError

_LOCAL_BUFFER_BYTES = 1 << 14
_REMOTE_BAND_BYTES = 32 << 20
"""Arrow holds the bytes that it fetches for one call, and a much smaller request is mostly latency."""
_BAND_WIDTH = 128
_MIN_BAND_WIDTH = 16
_BAND_ENTRY_COUNT = 1 << 20
"""Arrow holds a page and the dictionary of each column that it reads, so a tall band is narrower."""
_BAND_BATCH_ROW_COUNT = 6000
"""The transposition of a power of two takes five times as long, because its columns share cache sets."""


class _ReaderPool:
    """Arrow readers of one file. One is not thread-safe, and opening one has a cost per column."""

    def __init__(self, status: FileStatus, resources: ExitStack) -> None:
        self._status, self._resources = status, resources
        self._footer_file = self._open_file(reads_ahead=False)
        self.footer = self._open_reader(self._footer_file, None)
        self._idle_readers = [] if status.location.is_remote else [self.footer]

    def _open_file(self, reads_ahead: bool) -> Any:
        if not self._status.location.is_remote:
            return self._resources.enter_context(pa.OSFile(os.fsencode(str(self._status.location))))
        file = self._status.location.open_input(self._status, reads_ahead=reads_ahead)
        if isinstance(file, io.BytesIO):
            return pa.py_buffer(file.getvalue())
        return pa.PythonFile(self._resources.enter_context(file), "r")

    def _open_reader(self, file: Any, metadata: Any) -> Any:
        reader = pq.ParquetReader()
        reader.open(
            file,
            metadata=metadata,
            # A local file is read by pages, and a remote one in a few requests for each call.
            buffer_size=0 if self._status.location.is_remote else _LOCAL_BUFFER_BYTES,
            pre_buffer=isinstance(file, pa.PythonFile),
            page_checksum_verification=True,
            arrow_extensions_enabled=True,  # Otherwise a UUID is read as 16 bytes.
        )
        return reader

    @contextmanager
    def acquire_reader(self, is_sequential: bool = False) -> Iterator[Any]:
        try:
            reader = self._idle_readers.pop()
        except IndexError:
            is_shared = not isinstance(self._footer_file, pa.PythonFile)  # Which serializes its reads.
            file = self._footer_file if is_shared else self._open_file(is_sequential)
            reader = self._open_reader(file, self.footer.metadata)
        yield reader
        self._idle_readers.append(reader)

    def read_column(self, group_index: int, index: int) -> Any:
        with self.acquire_reader() as reader:
            return reader.read_row_group(group_index, [index], use_threads=False).column(0)


def _choose_band_width(status: FileStatus, metadata: Any, value_count: int, field_count: int) -> int:
    """Return how many columns to read at once, or 0 to read whole row groups."""
    if metadata.num_columns != field_count:  # Arrow numbers the leaves of nested columns separately.
        return 0
    if not status.location.is_remote:
        width = _BAND_ENTRY_COUNT * metadata.num_row_groups // max(1, metadata.num_rows)
        return min(max(width, _MIN_BAND_WIDTH), _BAND_WIDTH) if value_count > 2 * _BAND_WIDTH else 0
    band_count = math.ceil(status.size_bytes / max(1, metadata.num_row_groups) / _REMOTE_BAND_BYTES)
    return min(_BAND_WIDTH, math.ceil(field_count / band_count)) if band_count > 1 else 0


def _lacks_partition_key(path: str, schema: Any) -> bool:
    """Return whether a column of the pandas frame was moved from the file to a key=value directory."""
    keys = set(parse_partition_keys(posixpath.dirname(path)))
    frame_columns = (schema.pandas_metadata or {}).get("columns", []) if keys else []
    return any(column["field_name"] in keys for column in frame_columns) and not keys <= set(schema.names)


def open_parquet(status: FileStatus, options: ReadSettings, resources: ExitStack) -> MatrixReader:
    try:
        readers = _ReaderPool(status, resources)
    except pa.ArrowInvalid as error:
        raise InvalidInputError(
            f"{status.location} is not Parquet, or is incomplete ({error}). "
            "Write it again as Parquet, or give it the suffix .csv or .tsv if it is text.",
            kind=FailureKind.UNREADABLE,
        ) from error
    metadata, schema = readers.footer.metadata, readers.footer.schema_arrow
    is_rewritten = options.get("is_only_part") or _lacks_partition_key(str(status.location), schema)
    layout = ArrowLayout(str(status.location), schema, metadata.num_rows, options, is_rewritten)
    reader, value_count = layout.reader, layout.reader.column_count
    band_width = 0 if options.get("long") else _choose_band_width(status, metadata, value_count, len(schema))

    def read_blocks(converter: ValueConverter, preferred_row_count: int) -> Generator[IntegerBlock]:
        rows = range(0)
        for index in range(metadata.num_row_groups):
            rows = range(rows.stop, rows.stop + metadata.row_group(index).num_rows)
            if rows and band_width:
                rows = rows[: reader.sample_row_count]
                yield from read_bands(converter, index, rows, preferred_row_count)
            elif rows:
                with readers.acquire_reader(is_sequential=True) as arrow_reader:
                    batches = arrow_reader.iter_batches(layout.batch_row_count, [index])
                    yield from layout.convert_batches(converter, batches, rows.start)

    def read_bands(
        converter: ValueConverter, group_index: int, rows: range, preferred_row_count: int
    ) -> Iterator[IntegerBlock]:
        def read_band(columns: range) -> Iterator[IntegerBlock]:
            row, indexes = rows.start, reader.value_indexes[columns.start : columns.stop]
            positions = {index: position for position, index in enumerate(indexes)}

            def get_values(batch: Any, indexes: list[int], dtype: np.dtype[Any]) -> NDArray[Any]:
                return get_batch_values(batch, [positions[index] for index in indexes], dtype)

            with readers.acquire_reader() as arrow_reader:
                height = min(len(rows), _BAND_BATCH_ROW_COUNT)
                for batch in arrow_reader.iter_batches(height, [group_index], indexes, use_threads=False):
                    batch_rows, row = range(row, row + batch.num_rows), row + batch.num_rows
                    block = layout.convert_rows(converter, batch_rows, partial(get_values, batch), columns)
                    yield block.astype(np.float32, copy=False) if is_narrow else block
                    if reader.sample_row_count and row >= rows.stop:
                        break

        # A row group is spooled whole, so float32 halves its memory or its temporary file.
        is_exact = all(np.can_cast(dtype, np.float32) for dtype in layout.groups) and not reader.substitutes
        is_narrow = is_exact and converter.dtype.kind == "f"
        layout.add_row_ids(rows, partial(readers.read_column, group_index))
        columns = range(reader.column_count)
        ranges = [columns[start : start + band_width] for start in columns[::band_width]]
        spool = Spool(options.get("memory_budget"))
        # Each thread opens a reader of its own, which a sample does not repay.
        map_bands = map if reader.sample_row_count else map_in_threads
        bands = list(map_bands(lambda band: list(map(spool.store_array, read_band(band))), ranges))
        return assemble_rows(bands, preferred_row_count, converter.dtype)

    return reader.set_pass(metadata.num_rows, read_blocks)
