"""Reader of Parquet files."""

from collections.abc import Generator, Iterator
from contextlib import ExitStack, contextmanager
from functools import partial
from typing import Any

import numpy as np
import pyarrow.parquet as pq
from numpy.typing import NDArray
from pyarrow import ArrowInvalid

from privmm.client.formats.bands import Band, assemble_rows
from privmm.client.formats.locations import FileStatus
from privmm.client.formats.options import ReadSettings
from privmm.client.formats.parquet_sources import RowGroups, open_row_groups
from privmm.client.formats.source import MatrixReader
from privmm.client.formats.tables import ArrowLayout, get_batch_values
from privmm.client.formats.values import IntegerBlock, ValueConverter
from privmm.errors import InvalidInputError

_BAND_WIDTH = 128
_BAND_BATCH_ROW_COUNT = 1 << 15


class _ReaderPool:
    """Arrow readers of one source. One is not thread-safe, and opening one has a cost per column."""

    def __init__(self, row_groups: RowGroups, metadata: Any) -> None:
        self.row_groups, self._metadata = row_groups, metadata
        self._idle_readers: list[Any] = []

    @contextmanager
    def acquire_reader(self) -> Iterator[Any]:
        try:
            reader = self._idle_readers.pop()
        except IndexError:
            reader = pq.ParquetReader()
            reader.open(
                self.row_groups.source,
                metadata=self._metadata,
                buffer_size=self.row_groups.buffer_size_bytes,
                pre_buffer=False,
                page_checksum_verification=True,
            )
        yield reader
        self._idle_readers.append(reader)

    def read_column(self, group_index: int, index: int) -> Any:
        with self.acquire_reader() as reader:
            return reader.read_row_group(group_index, [index], use_threads=False).column(0)


def open_parquet(status: FileStatus, options: ReadSettings, resources: ExitStack) -> MatrixReader:
    try:
        metadata, schema, iterate_spans = open_row_groups(status, resources)
    except ArrowInvalid as error:
        raise InvalidInputError(
            f"{status.location} is not Parquet, or is incomplete ({error}). "
            "Write it again as Parquet, or give it the suffix .csv or .tsv if it is text."
        ) from error
    layout = ArrowLayout(str(status.location), schema, metadata.num_rows, options)
    # Arrow holds a page of every column that it reads. It numbers the leaves of nested columns separately.
    uses_bands = len(layout.value_indexes) > 2 * _BAND_WIDTH and metadata.num_columns == len(schema)

    def read_blocks(converter: ValueConverter, preferred_row_count: int) -> Generator[IntegerBlock]:
        start = 0
        for span in iterate_spans(uses_bands):
            readers = _ReaderPool(span, metadata)
            row_counts = {index: metadata.row_group(index).num_rows for index in span.indexes}
            if not uses_bands and row_counts:
                with readers.acquire_reader() as arrow_reader:
                    batches = arrow_reader.iter_batches(layout.batch_row_count, list(row_counts))
                    yield from layout.convert_batches(reader, converter, batches, start)
            for index, row_count in row_counts.items():
                rows, start = range(start, start + row_count), start + row_count
                if uses_bands and rows:
                    yield from read_bands(readers, converter, index, rows, preferred_row_count)

    def read_bands(
        readers: _ReaderPool,
        converter: ValueConverter,
        group_index: int,
        rows: range,
        preferred_row_count: int,
    ) -> Iterator[IntegerBlock]:
        def read_band(columns: range) -> Iterator[IntegerBlock]:
            row, indexes = rows.start, layout.value_indexes[columns.start : columns.stop]
            positions = {index: position for position, index in enumerate(indexes)}

            def get_values(batch: Any, indexes: list[int], dtype: np.dtype[Any]) -> NDArray[Any]:
                return get_batch_values(batch, [positions[index] for index in indexes], dtype)

            with readers.row_groups.load_columns(indexes), readers.acquire_reader() as arrow_reader:
                for batch in arrow_reader.iter_batches(
                    _BAND_BATCH_ROW_COUNT, [group_index], indexes, use_threads=False
                ):
                    batch_rows, row = range(row, row + batch.num_rows), row + batch.num_rows
                    yield layout.convert_rows(
                        reader, converter, batch_rows, partial(get_values, batch), columns
                    )

        layout.add_row_ids(reader, rows, partial(readers.read_column, group_index))
        bands = [
            Band(columns, partial(read_band, columns))
            for columns in readers.row_groups.split_columns(layout.value_indexes, _BAND_WIDTH)
        ]
        return assemble_rows((len(rows), reader.column_count), converter.dtype, bands, preferred_row_count)

    reader = layout.create_reader(metadata.num_rows, read_blocks)
    return reader
