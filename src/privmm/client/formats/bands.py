"""Assembly of row blocks from bands of columns that are each read top to bottom, in bounded memory."""

import itertools
import os
import tempfile
from collections.abc import Callable, Generator, Iterator, Sequence
from contextlib import contextmanager
from typing import Any, NamedTuple

import numpy as np

from privmm.client.formats.parallel import map_in_threads
from privmm.client.formats.source import READ_SIZE_BYTES
from privmm.client.formats.values import IntegerBlock
from privmm.errors import PrivmmError

MAX_MEMORY_BYTES = 256 << 20
"""A larger matrix passes through an unnamed temporary file."""


class Band(NamedTuple):
    columns: range
    read_blocks: Callable[[], Iterator[IntegerBlock]]


def assemble_rows(
    shape: tuple[int, int], dtype: np.dtype[Any], bands: Sequence[Band], preferred_row_count: int
) -> Generator[IntegerBlock]:
    """Yield the rows of the matrix that `bands` partition. Several bands are read at once, on threads."""
    if shape[0] * shape[1] * dtype.itemsize > MAX_MEMORY_BYTES:
        yield from _assemble_through_file(shape, dtype, bands, preferred_row_count)
        return
    matrix = np.empty(shape, dtype)

    def copy_band(band: Band) -> None:
        row = 0
        for block in band.read_blocks():
            matrix[row : row + len(block), band.columns.start : band.columns.stop] = block
            row += len(block)

    list(map_in_threads(copy_band, bands))
    yield matrix


def _assemble_through_file(
    shape: tuple[int, int], dtype: np.dtype[Any], bands: Sequence[Band], preferred_row_count: int
) -> Generator[IntegerBlock]:
    """Each band is stored contiguously and row-major, so a range of its rows is one read."""
    row_count, column_count = shape
    offsets = [0, *itertools.accumulate(row_count * len(band.columns) * dtype.itemsize for band in bands)]
    height = min(preferred_row_count, 1 + READ_SIZE_BYTES // (column_count * dtype.itemsize))
    with tempfile.TemporaryFile() as file:

        def write_band(index: int) -> None:
            offset = offsets[index]
            for block in bands[index].read_blocks():
                _write_block(file.fileno(), block, offset, offsets[-1])
                offset += block.nbytes

        def read_rows(first_row: int) -> IntegerBlock:
            block = np.empty((min(height, row_count - first_row), column_count), dtype)
            for offset, (columns, _) in zip(offsets, bands, strict=False):
                row_bytes = len(columns) * dtype.itemsize
                data = os.pread(file.fileno(), len(block) * row_bytes, offset + first_row * row_bytes)
                block[:, columns.start : columns.stop] = np.frombuffer(data, dtype).reshape(
                    len(block), len(columns)
                )
            return block

        list(map_in_threads(write_band, range(len(bands))))
        yield from map_in_threads(read_rows, range(0, row_count, height))


def _write_block(descriptor: int, block: IntegerBlock, offset: int, file_bytes: int) -> None:
    data, written_bytes = block.data.cast("B"), 0
    with translate_temporary_file_errors(file_bytes, "use smaller Parquet row groups or shorter chunks"):
        while written_bytes < len(data):
            written_bytes += os.pwrite(descriptor, data[written_bytes:], offset + written_bytes)


@contextmanager
def translate_temporary_file_errors(file_bytes: int, advice: str) -> Iterator[None]:
    try:
        yield
    except OSError as error:
        raise PrivmmError(
            f"cannot write a temporary file of {file_bytes} bytes in {tempfile.gettempdir()} ({error}): "
            f"set TMPDIR, or {advice}"
        ) from error
