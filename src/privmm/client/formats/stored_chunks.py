"""Evidence that a Zarr array has lost a chunk, which Zarr reads as the fill value."""

import math
from collections.abc import Iterable
from functools import partial
from typing import Any

import numpy as np
from zarr.abc.store import RangeByteRequest, SuffixByteRequest

from privmm.client.formats.datasets import RAW_ADVICE, ArrayDecoder, get_grid_shape
from privmm.client.formats.options import ReadSettings
from privmm.client.formats.zarr_stores import (
    add_chunk_checks,
    check_http_node,
    read_chunk_versions,
    request_chunks,
)

_ABSENT_CHUNK_OFFSET = 2**64 - 1
_MIN_COMPARED_ROW_COUNT = 10


class ZarrDecoder(ArrayDecoder):
    def __init__(self, array: Any, description: str, options: ReadSettings) -> None:
        has_fill_value = "_ARRAY_DIMENSIONS" in array.attrs  # It is xarray's _FillValue in Zarr 2.
        # 0 is Zarr's default fill value. It is a label, unless it repeats as missing ones do.
        if has_fill_value and array.ndim == 1 and array.fill_value == 0:
            has_fill_value = np.count_nonzero(array[:] == 0) != 1
        super().__init__(array, description, options, array.fill_value if has_fill_value else None)
        self.read_versions = partial(read_chunk_versions, array)
        self.versions = versions = read_chunk_versions(array)
        if any(versions):
            check_http_node(array)
            array = self.array = add_chunk_checks(array, versions)
        if not self.needs_chunk_check:
            return
        chunk_shape = array.shards or array.chunks
        grid_shape = get_grid_shape(array.shape, chunk_shape)
        flags = [version is not None for version in versions]
        flags = flags or request_chunks(array, np.ndindex(*grid_shape), lambda key: key.exists())
        self._find_lost_chunks(is_stored := np.reshape(flags, grid_shape), chunk_shape)
        if array.shards:
            self._find_lost_chunks(_read_shard_indexes(array, is_stored), array.chunks)

    def _find_lost_chunks(self, is_stored: Any, chunk_shape: tuple[int, ...]) -> None:
        """Zarr omits a chunk that holds only the fill value, so an absent one is not always a lost one."""
        array, fill_value, options = self.array, self.array.fill_value, self.options
        if is_stored.all():
            return
        # zarr.ones sets the fill value 1. Any other may be a placeholder.
        is_unusual = fill_value and fill_value == fill_value and fill_value not in [1, *self.missing_values]
        if fill_value is None or options.get("require_all_chunks"):
            problem = "has no fill value"
        elif is_unusual and not _stores_fill_value(array, is_stored, chunk_shape):
            problem = f"has the fill value {fill_value}, which it does not declare as missing"
        elif not options.get("is_weights") and _has_dense_column(array, is_stored, chunk_shape, fill_value):
            problem = f"has a column in which no stored cell holds the fill value {fill_value}"
        else:
            return
        problem += (
            f", and lacks {np.count_nonzero(~is_stored)} of the {is_stored.size} chunks of {array.name!r}. "
            f"They were lost, or held only the fill value. Save it with write_empty_chunks=True, {RAW_ADVICE}"
        )
        self.refuse_absent_chunks(is_stored, chunk_shape, problem)


def _read_shard_indexes(array: Any, is_shard_stored: Any) -> Any:
    """Return whether each inner chunk is stored. A shard's index has an offset and a length for each."""
    codec, counts = array.metadata.codecs[0], get_grid_shape(array.shards, array.chunks)
    checksum_bytes = 4 * (len(codec.index_codecs) - 1)  # The bytes codec, and optionally crc32c.
    size_bytes = 16 * math.prod(counts) + checksum_bytes
    is_at_start = codec.to_dict()["configuration"]["index_location"] == "start"
    byte_range = RangeByteRequest(0, size_bytes) if is_at_start else SuffixByteRequest(size_bytes)
    is_stored = np.zeros(np.multiply(is_shard_stored.shape, counts), bool)

    async def read_index(key: Any) -> Any:
        data = (await key.get(byte_range=byte_range)).to_bytes()
        return data[:size_bytes] if is_at_start else data[-size_bytes:]  # A server may ignore the range.

    indexes = np.argwhere(is_shard_stored).tolist()
    for index, data in zip(indexes, request_chunks(array, indexes, read_index), strict=True):
        offsets = np.frombuffer(data, np.uint64, 2 * math.prod(counts))[::2].reshape(counts)
        region = tuple(slice(i * count, (i + 1) * count) for i, count in zip(index, counts, strict=True))
        is_stored[region] = offsets != _ABSENT_CHUNK_OFFSET
    return is_stored[tuple(map(slice, get_grid_shape(array.shape, array.chunks)))]


def _read_chunk(array: Any, index: Iterable[int], chunk_shape: tuple[int, ...]) -> Any:
    return array[tuple(slice(i * step, (i + 1) * step) for i, step in zip(index, chunk_shape, strict=True))]


def _stores_fill_value(array: Any, is_stored: Any, chunk_shape: tuple[int, ...]) -> bool:
    indexes = np.argwhere(is_stored).tolist()
    return any((_read_chunk(array, index, chunk_shape) == array.fill_value).any() for index in indexes)


def _has_dense_column(array: Any, is_stored: Any, chunk_shape: tuple[int, ...], fill_value: Any) -> bool:
    """Return whether a column that crosses an absent chunk never holds the fill value in the other chunks.

    Two kinds of column do so in a whole array, and do not count. One holds a site's indicator or code,
    which is constant within each chunk. The other holds counts in chunks of one row, which are omitted at 0.
    """
    has_empty_rows = array.ndim > 1 and not is_stored.reshape(len(is_stored), -1).any(axis=1).all()
    for band in np.argwhere(~is_stored.all(axis=0)).tolist():
        is_dense = is_constant = is_whole = np.True_
        minimum, maximum, row_count = np.inf, -np.inf, 0
        for row in np.flatnonzero(is_stored[:, *band]).tolist():
            cells = _read_chunk(array, (row, *band), chunk_shape)
            is_dense = is_dense & ((cells != fill_value) & (cells == cells)).all(axis=0)
            row_count += len(cells)
            if not is_dense.any():
                break
            is_constant = is_constant & (cells == cells[0]).all(axis=0)
            if cells.dtype.kind in "biuf":
                is_whole = is_whole & (cells == np.floor(cells)).all(axis=0)
                minimum, maximum = np.fmin(minimum, cells.min(axis=0)), np.fmax(maximum, cells.max(axis=0))
        starts_at_one = is_whole & (minimum == 1)
        if chunk_shape[0] > 1:
            is_explained = is_constant & (starts_at_one | (fill_value != 0))
        else:  # If a row of several counts is all 0, other rows have some zeros.
            is_explained = starts_at_one & (is_dense.size == 1 or not is_dense.all())
        if has_empty_rows:  # A column of one value is then more likely an intercept.
            is_explained = is_explained & (minimum < maximum)
        if (is_dense & ~is_explained).any() and row_count >= _MIN_COMPARED_ROW_COUNT:
            return True
    return False
