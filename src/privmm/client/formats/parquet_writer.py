"""Writes a table of numbers, with optional row IDs, as uncompressed Parquet.

Each column chunk is one PLAIN data page, so a row group is the transposed scores with a fixed header before
each column. It is built in place and written with one call. Arrow's writer copies it three more times and
takes twice the CPU time: see journal/output-path.md. The field IDs are those of parquet.thrift, and the
encoding is Thrift's compact protocol.

The time to compress scores depends on their values, and would show in the pace of workers' tasks.
"""

from collections.abc import Iterable, Mapping, Sequence
from typing import Any, BinaryIO

import numpy as np
from numpy.typing import NDArray

_MAGIC = b"PAR1"
_I32, _I64, _BINARY, _LIST, _STRUCT = 5, 6, 8, 9, 12
_NUMBER_TYPES = {"int64": 2, "float32": 4, "float64": 5}
_BYTE_ARRAY = 6
_PLAIN, _RLE = 0, 3
_DATA_PAGE = _UNCOMPRESSED = _UTF8 = 0
_OPTIONAL = 1
_STOP = b"\0"
_MIN_TILE_ROW_COUNT, _TILE_CELL_COUNT = 64, 1 << 15
"""A transposition is several times faster in tiles that fit the cache."""

_Field = tuple[int, int, Any]
"""The ID, type and value. A struct is given encoded, and a list as its item type and its items."""


def _encode_varint(value: int) -> bytes:
    data = bytearray()
    while value >= 0x80:
        data.append(value & 0x7F | 0x80)
        value >>= 7
    data.append(value)
    return bytes(data)


def _encode_value(value_type: int, value: Any) -> bytes:
    if value_type == _STRUCT:
        return bytes(value)
    if value_type == _BINARY:
        data = str(value).encode()
        return _encode_varint(len(data)) + data
    if value_type == _LIST:
        item_type, items = value
        header = bytes([min(len(items), 15) << 4 | item_type])
        header += _encode_varint(len(items)) if len(items) >= 15 else b""
        return header + b"".join(_encode_value(item_type, item) for item in items)
    return _encode_varint(2 * value)  # The zigzag code of a value that is not negative.


def _encode_fields(*fields: _Field, previous_id: int = 0) -> bytes:
    """The IDs must ascend, in steps of at most 15."""
    data = b""
    for field_id, value_type, value in fields:
        data += bytes([field_id - previous_id << 4 | value_type]) + _encode_value(value_type, value)
        previous_id = field_id
    return data


def _encode_struct(*fields: _Field) -> bytes:
    return _encode_fields(*fields) + _STOP


def _encode_page_start(row_count: int, values_size_bytes: int) -> bytes:
    """Return the page's header and its definition levels, which are one run: no value is null."""
    run = _encode_varint(row_count << 1) + b"\1"
    levels = len(run).to_bytes(4, "little") + run
    size_bytes = len(levels) + values_size_bytes
    details = _encode_struct((1, _I32, row_count), (2, _I32, _PLAIN), (3, _I32, _RLE), (4, _I32, _RLE))
    header = _encode_struct(
        (1, _I32, _DATA_PAGE), (2, _I32, size_bytes), (3, _I32, size_bytes), (5, _STRUCT, details)
    )
    return header + levels


def _encode_column_templates(column_type: int) -> list[list[bytes]]:
    """Return a SchemaElement and the start of a ColumnChunk, each split where the column's name belongs."""
    name, annotation = "name", [(6, _I32, _UTF8)] if column_type == _BYTE_ARRAY else []
    element = _encode_struct((1, _I32, column_type), (3, _I32, _OPTIONAL), (4, _BINARY, name), *annotation)
    metadata = _encode_fields(
        (1, _I32, column_type),
        (2, _LIST, (_I32, [_PLAIN, _RLE])),
        (3, _LIST, (_BINARY, [name])),
        (4, _I32, _UNCOMPRESSED),
    )
    chunk_start = _encode_fields((2, _I64, 0), (3, _STRUCT, metadata))
    return [item.split(_encode_value(_BINARY, name)) for item in (element, chunk_start)]


def _encode_texts(texts: Sequence[str]) -> bytearray:
    """Return the UTF-8 of each text after its length, which takes four bytes."""
    joined = "\0\0\0\0".join(["", *texts])
    sizes = np.fromiter(map(len, texts if joined.isascii() else map(str.encode, texts)), np.int64, len(texts))
    data = bytearray(joined, "utf-8")
    np.ndarray(len(data) - 3, "<u4", data, strides=(1,))[np.cumsum(sizes + 4) - sizes - 4] = sizes
    return data


class ParquetWriter:
    """With `row_ids`, the first of `names` is theirs."""

    def __init__(
        self, file: BinaryIO, names: Sequence[str], dtype: np.dtype[Any], row_ids: Sequence[str] | None
    ) -> None:
        self._file, self._dtype, self._row_ids = file, dtype, row_ids
        self._column_count = len(names) - (row_ids is not None)
        types = [_BYTE_ARRAY] * (row_ids is not None) + [_NUMBER_TYPES[dtype.name]] * self._column_count
        self._schema = [_encode_struct((4, _BINARY, "schema"), (5, _I32, len(names)))]
        self._chunk_starts: list[bytes] = []
        """For each column, the fields of its ColumnChunk that are the same in all row groups."""
        templates = {column_type: _encode_column_templates(column_type) for column_type in set(types)}
        for name, column_type in zip(names, types, strict=True):
            element, chunk_start = (
                _encode_value(_BINARY, name).join(item) for item in templates[column_type]
            )
            self._schema.append(element)
            self._chunk_starts.append(chunk_start)
        self._row_groups: list[bytes] = []
        self._row_count, self._offset_bytes = 0, file.write(_MAGIC)

    def write_blocks(self, blocks: Iterable[NDArray[Any]], row_count: int, max_height: int) -> None:
        """Write the `row_count` rows of `blocks` in row groups of `max_height`."""
        tile_height = max(_MIN_TILE_ROW_COUNT, _TILE_CELL_COUNT // max(1, self._column_count))
        height = min(row_count, max_height)
        buffer = np.empty(self._column_count * self._get_page_size(height), np.uint8)
        filled_count = 0
        for block in blocks:
            while len(block):
                if not filled_count:
                    height = min(height, row_count - self._row_count)
                    pages, columns = self._lay_out_pages(buffer, height)
                tile = block[: min(tile_height, height - filled_count)]
                columns[:, filled_count : filled_count + len(tile)] = tile.T
                block, filled_count = block[len(tile) :], (filled_count + len(tile)) % height
                if not filled_count:
                    self._write_row_group(pages, height)

    def write_footer(self, metadata: Mapping[str, str]) -> None:
        pairs = [_encode_struct((1, _BINARY, key), (2, _BINARY, value)) for key, value in metadata.items()]
        footer = _encode_struct(
            (1, _I32, 1),
            (2, _LIST, (_STRUCT, self._schema)),
            (3, _I64, self._row_count),
            (4, _LIST, (_STRUCT, self._row_groups)),
            (5, _LIST, (_STRUCT, pairs)),
            (6, _BINARY, "privmm version 1.0.0"),
        )
        self._file.write(footer + len(footer).to_bytes(4, "little") + _MAGIC)

    def _get_page_size(self, height: int) -> int:
        size_bytes = height * self._dtype.itemsize
        return len(_encode_page_start(height, size_bytes)) + size_bytes

    def _lay_out_pages(self, buffer: NDArray[np.uint8], height: int) -> tuple[NDArray[Any], NDArray[Any]]:
        """Return a matrix with a page in each row, and a view of the pages' values."""
        start, page_bytes = (
            _encode_page_start(height, height * self._dtype.itemsize),
            self._get_page_size(height),
        )
        pages = buffer[: self._column_count * page_bytes].reshape(self._column_count, page_bytes)
        pages[:, : len(start)] = np.frombuffer(start, np.uint8)
        return pages, pages[:, len(start) :].view(self._dtype)

    def _write_row_group(self, pages: NDArray[np.uint8], height: int) -> None:
        sizes = [pages.shape[1]] * self._column_count
        if self._row_ids is not None:
            ids = _encode_texts(self._row_ids[self._row_count : self._row_count + height])
            sizes.insert(0, self._file.write(_encode_page_start(height, len(ids))) + self._file.write(ids))
        self._file.write(pages.reshape(-1).data)
        # The last field is data_page_offset. Its value differs for each column, and is added below.
        size_fields = {
            size: _encode_fields(
                (5, _I64, height), (6, _I64, size), (7, _I64, size), (9, _I64, 0), previous_id=4
            )[:-1]
            for size in set(sizes)
        }
        chunks = []
        for start, size in zip(self._chunk_starts, sizes, strict=True):
            chunks.append(start + size_fields[size] + _encode_varint(2 * self._offset_bytes) + 2 * _STOP)
            self._offset_bytes += size
        self._row_groups.append(
            _encode_struct((1, _LIST, (_STRUCT, chunks)), (2, _I64, sum(sizes)), (3, _I64, height))
        )
        self._row_count += height
