"""Assembly of row blocks from bands of columns that are each read top to bottom, in bounded memory."""

from collections.abc import Generator, Iterator, Sequence
from typing import Any

import numpy as np
from numpy.typing import DTypeLike, NDArray

from privmm.client.formats.source import READ_SIZE_BYTES, regroup_rows
from privmm.client.formats.spools import SpooledArray

Band = Sequence[SpooledArray]
"""Consecutive rows of some columns."""


def assemble_rows(
    bands: Sequence[Band], preferred_row_count: int, dtype: DTypeLike | None = None
) -> Generator[NDArray[Any]]:
    """Yield the rows of the matrix whose columns `bands` partition."""
    # A file needs large reads. Smaller blocks stay in the cache, and the allocator reuses their pages.
    read_height = 1 + READ_SIZE_BYTES // max(1, sum(band[0][:1].nbytes for band in bands))
    height = min(read_height, preferred_row_count)
    read_height -= read_height % height

    def slice_band(band: Band) -> Iterator[NDArray[Any]]:
        return (array[row : row + read_height] for array in band for row in range(0, len(array), read_height))

    for parts in zip(*(regroup_rows(slice_band(band), height) for band in bands), strict=True):
        yield np.concatenate(parts, axis=1, dtype=dtype)
