"""Evidence that an HDF5 dataset or a Zarr array lacks data. Both libraries return a fill value instead."""

import math
from collections.abc import Iterable, Iterator
from typing import Any, NamedTuple

import numpy as np

from privmm.client.formats.options import ReadSettings
from privmm.client.formats.zarr_stores import get_grid_shape, request_chunks
from privmm.errors import InvalidInputError

_ABSENT_CHUNK_OFFSET = 2**64 - 1
_H5D_FILL_VALUE_USER_DEFINED = 2
_MIN_COMPARED_ROW_COUNT = 10
_RAW_ADVICE = "or set raw_values=True to read the stored numbers, unscaled, with the fill value for the rest."


class AbsentChunks(NamedTuple):
    message: str
    is_stored: Any
    shape: tuple[int, ...]
    chunk_shape: tuple[int, ...]

    def check_selection(self, key: tuple[Any, ...]) -> None:
        """`key` has an index, a slice or an array of indexes for each of the first axes."""
        axes = zip(key, self.shape, self.chunk_shape, strict=False)
        indexes = [np.unique(np.arange(length)[index] // step) for index, length, step in axes]
        if not self.is_stored[np.ix_(*indexes)].all():
            raise InvalidInputError(self.message)


def find_absent_chunks(
    array: Any,
    chunk_versions: list[object],
    description: str,
    missing_values: list[Any],
    options: ReadSettings,
) -> Iterator[AbsentChunks]:
    """Yield the chunks that must not be read as the fill value."""
    if not array.size or (options.get("raw_values") and not options.get("require_all_chunks")):
        return
    if not hasattr(array, "nchunks"):
        yield from _find_unwritten_chunks(array, description, missing_values, options)
        return
    is_stored, chunk_shape = _find_stored_chunks(array, chunk_versions), array.shards or array.chunks
    yield from _find_lost_chunks(array, is_stored, chunk_shape, description, missing_values, options)
    if array.shards:
        is_stored = _read_shard_indexes(array, is_stored)
        yield from _find_lost_chunks(array, is_stored, array.chunks, description, missing_values, options)


def _find_unwritten_chunks(
    dataset: Any, description: str, missing_values: list[Any], options: ReadSettings
) -> Iterator[AbsentChunks]:
    """HDF5 stores every chunk that was written, so an absent one is meant only if a fill value was set."""
    if dataset.is_virtual:
        return
    has_fill_value = dataset.id.get_create_plist().fill_value_defined() == _H5D_FILL_VALUE_USER_DEFINED
    is_netcdf_default = dataset.dtype.kind in "iu" and dataset.fillvalue not in [0, *missing_values]
    if has_fill_value and not is_netcdf_default and not options.get("require_all_chunks"):
        return
    chunk_shape = dataset.chunks or dataset.shape
    is_stored = np.zeros(get_grid_shape(dataset.shape, chunk_shape), bool)
    stored_count = dataset.id.get_num_chunks() if dataset.chunks else dataset.id.get_storage_size() > 0
    if stored_count >= is_stored.size:
        return

    def mark_stored(chunk: Any) -> None:
        is_stored[tuple(np.floor_divide(chunk.chunk_offset, chunk_shape))] = True

    if stored_count:
        dataset.id.chunk_iter(mark_stored)
    message = (
        f"{description} has no fill value, and {is_stored.size - stored_count} of the {is_stored.size} "
        f"chunks of {dataset.name!r} were never written. Write every chunk, create the dataset with "
        f"fillvalue=0, {_RAW_ADVICE}"
    )
    if options.get("require_all_chunks"):
        message = _format_required_chunks_error(description, dataset.name, is_stored)
    yield AbsentChunks(message, is_stored, dataset.shape, chunk_shape)


def _format_required_chunks_error(description: str, array_name: str, is_stored: Any) -> str:
    return (
        f"{description} lacks {np.count_nonzero(~is_stored)} of the {is_stored.size} chunks of "
        f"{array_name!r}, but labels and require_all_chunks need each. Restore them, or write every "
        "chunk (in Zarr, with write_empty_chunks=True)."
    )


def _find_lost_chunks(
    array: Any,
    is_stored: Any,
    chunk_shape: tuple[int, ...],
    description: str,
    missing_values: list[Any],
    options: ReadSettings,
) -> Iterator[AbsentChunks]:
    """Zarr omits a chunk that holds only the fill value, so an absent one is not always a lost one."""
    if is_stored.all():
        return
    if options.get("require_all_chunks"):
        message = _format_required_chunks_error(description, array.name, is_stored)
        yield AbsentChunks(message, is_stored, array.shape, chunk_shape)
        return
    fill_value = array.fill_value
    # zarr.ones sets the fill value 1. Any other may be a placeholder.
    may_be_placeholder = fill_value and fill_value == fill_value and fill_value not in [1, *missing_values]
    if fill_value is None:
        problem = "has no fill value"
    elif may_be_placeholder and not _stores_fill_value(array, is_stored, chunk_shape):
        problem = f"has the fill value {fill_value}, which it does not declare as missing"
    elif not options.get("is_weights") and _has_dense_column(array, is_stored, chunk_shape, fill_value):
        problem = f"has a column in which no stored cell holds the fill value {fill_value}"
    else:
        return
    message = (
        f"{description} {problem}, and lacks {np.count_nonzero(~is_stored)} of the {is_stored.size} chunks "
        f"of {array.name!r}. They were lost, or held only the fill value. Save it with "
        f"write_empty_chunks=True, {_RAW_ADVICE}"
    )
    yield AbsentChunks(message, is_stored, array.shape, chunk_shape)


def _find_stored_chunks(array: Any, chunk_versions: list[object]) -> Any:
    """Return whether the store has each chunk, or each shard of a sharded array."""
    grid_shape = get_grid_shape(array.shape, array.shards or array.chunks)
    is_stored = [version is not None for version in chunk_versions]
    is_stored = is_stored or request_chunks(array, np.ndindex(*grid_shape), lambda key: key.exists())
    return np.reshape(is_stored, grid_shape)


def _read_shard_indexes(array: Any, is_shard_stored: Any) -> Any:
    """Return whether each inner chunk is stored. A shard's index has an offset and a length for each."""
    from zarr.abc.store import RangeByteRequest, SuffixByteRequest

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
