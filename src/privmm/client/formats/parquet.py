"""Reader of Parquet files."""

from collections.abc import Generator, Iterator
from contextlib import ExitStack, contextmanager
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from privmm.client.formats.bands import Band, assemble_rows
from privmm.client.formats.options import ReadOptions
from privmm.client.formats.source import MatrixReader
from privmm.client.formats.tables import ArrowLayout, get_batch_values
from privmm.client.formats.values import IntegerBlock, ValueConverter

_BAND_WIDTH = 128
_BAND_BATCH_ROW_COUNT = 1 << 15
# Without buffer_size, Arrow reads whole row groups, which may be the whole file.
_PARQUET_OPTIONS = {"buffer_size": 1 << 14, "pre_buffer": False, "page_checksum_verification": True}


class _ReaderPool:
    """Arrow readers of one Parquet file. One is not thread-safe, and opening one has a cost per column."""

    def __init__(self, source: Any, metadata: Any) -> None:
        self._source, self._metadata = source, metadata
        self._idle_readers: list[Any] = []

    @contextmanager
    def acquire_reader(self) -> Iterator[Any]:
        try:
            reader = self._idle_readers.pop()
        except IndexError:
            reader = pq.ParquetReader()
            reader.open(self._source, metadata=self._metadata, **_PARQUET_OPTIONS)
        yield reader
        self._idle_readers.append(reader)


def open_parquet(path: Path, options: ReadOptions, resources: ExitStack) -> MatrixReader:
    source = resources.enter_context(pa.OSFile(str(path)))
    file = pq.ParquetFile(source, **_PARQUET_OPTIONS)
    readers = _ReaderPool(source, file.metadata)
    schema = file.schema_arrow
    layout = ArrowLayout(str(path), schema, file.metadata.num_rows, options)

    def read_batches(converter: ValueConverter, preferred_row_count: int) -> Generator[IntegerBlock]:
        batches = file.iter_batches(layout.batch_row_count) if file.num_row_groups else ()  # For Arrow 18.
        return layout.convert_batches(reader, converter, batches)

    def read_column(group_index: int, index: int | None) -> Any:
        return file.reader.read_row_group(group_index, [index]).column(0)

    def read_bands(converter: ValueConverter, preferred_row_count: int) -> Generator[IntegerBlock]:
        start = 0
        for group_index in range(file.num_row_groups):
            rows = range(start, start + file.metadata.row_group(group_index).num_rows)
            layout.add_row_ids(reader, rows, partial(read_column, group_index))
            bands = [
                Band(columns, partial(read_band, converter, group_index, start, columns, dtype))
                for dtype, group in layout.groups.items()
                for columns in (group[i : i + _BAND_WIDTH] for i in range(0, len(group), _BAND_WIDTH))
            ]
            yield from assemble_rows(
                (len(rows), reader.column_count), converter.dtype, bands, preferred_row_count
            )
            start = rows.stop

    def read_band(
        converter: ValueConverter, group_index: int, row: int, columns: list[int], dtype: np.dtype[Any]
    ) -> Iterator[IntegerBlock]:
        indexes = [layout.value_indexes[column] for column in columns]
        with readers.acquire_reader() as band_reader:
            for batch in band_reader.iter_batches(
                _BAND_BATCH_ROW_COUNT, [group_index], indexes, use_threads=False
            ):
                values = get_batch_values(batch, list(range(len(columns))), dtype)
                yield reader.convert_block(converter, values, row, columns)
                row += batch.num_rows

    # Arrow holds a page of every column that it reads. It numbers the leaves of nested columns separately.
    uses_bands = len(layout.value_indexes) > 2 * _BAND_WIDTH and file.metadata.num_columns == len(schema)

    reader = layout.create_reader(file.metadata.num_rows, read_bands if uses_bands else read_batches)
    return reader
