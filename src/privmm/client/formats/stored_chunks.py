"""Evidence that an HDF5 dataset or a Zarr array lacks data. Both libraries return a fill value instead."""

import math
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import numpy as np

from privmm.client.formats.options import ReadSettings
from privmm.errors import InvalidInputError

_ABSENT_CHUNK_OFFSET = 2**64 - 1
_H5D_FILL_VALUE_USER_DEFINED = 2
_MIN_COMPARED_ROW_COUNT = 10
_RAW_ADVICE = "or set raw_values=True to read the stored numbers, unscaled, with the fill value for the rest."


def check_storage(array: Any, description: str, missing_values: list[Any], options: ReadSettings) -> None:
    if options.get("raw_values") or not array.size:
        return
    if not hasattr(array, "nchunks"):
        _check_hdf5_storage(array, description)
        return
    is_stored = _find_stored_chunks(array)
    _check_zarr_chunks(array, is_stored, array.shards or array.chunks, description, missing_values, options)
    if array.shards:
        is_stored = _read_shard_indexes(array, is_stored)
        _check_zarr_chunks(array, is_stored, array.chunks, description, missing_values, options)


def _check_hdf5_storage(dataset: Any, description: str) -> None:
    """HDF5 stores every chunk that was written, so an absent one is meant only if a fill value was set."""
    if segments := dataset.external:
        size_bytes = sum(min(size, Path(name).stat().st_size - offset) for name, offset, size in segments)
        if size_bytes < dataset.nbytes:
            raise InvalidInputError(f"{description} keeps its values in a truncated file. Restore that file.")
    if (
        dataset.is_virtual
        or dataset.id.get_create_plist().fill_value_defined() == _H5D_FILL_VALUE_USER_DEFINED
    ):
        return
    chunk_count = math.prod(_get_grid_shape(dataset.shape, dataset.chunks or dataset.shape))
    stored_count = dataset.id.get_num_chunks() if dataset.chunks else dataset.id.get_storage_size() > 0
    if stored_count < chunk_count:
        raise InvalidInputError(
            f"{description} has no fill value, and {chunk_count - stored_count} of the {chunk_count} chunks "
            f"of {dataset.name!r} were never written. Write every chunk, create the dataset with "
            f"fillvalue=0, {_RAW_ADVICE}"
        )


def _check_zarr_chunks(
    array: Any,
    is_stored: Any,
    chunk_shape: tuple[int, ...],
    description: str,
    missing_values: list[Any],
    options: ReadSettings,
) -> None:
    """Zarr omits a chunk that holds only the fill value, so an absent one is not always a lost one."""
    fill_value = array.fill_value
    if is_stored.all():
        return
    if fill_value is None:
        problem = "has no fill value"
    elif fill_value and fill_value == fill_value and fill_value not in missing_values:
        problem = f"has the fill value {fill_value}, which it does not declare as missing"
    elif not options.get("is_weights") and _has_dense_column(array, is_stored, chunk_shape):
        problem = f"has a column in which no stored cell holds the fill value {fill_value}"
    else:
        return
    raise InvalidInputError(
        f"{description} {problem}, and lacks {np.count_nonzero(~is_stored)} of the {is_stored.size} chunks "
        f"of {array.name!r}. They were lost, or held only the fill value. Save it with "
        f"write_empty_chunks=True, {_RAW_ADVICE}"
    )


def _get_grid_shape(shape: tuple[int, ...], chunk_shape: tuple[int, ...]) -> list[int]:
    return [-(-length // step) for length, step in zip(shape, chunk_shape, strict=True)]


@contextmanager
def allow_unlisted() -> Iterator[None]:
    """A server need not list a directory. The errors of HTTP have a status, and are no OSError."""
    try:
        yield
    except Exception as error:
        is_refused = 400 <= getattr(error, "status", 0) < 500
        if not is_refused and not isinstance(error, FileNotFoundError | PermissionError):
            raise


def clear_listings(store: Any) -> None:
    """The file system of a store that the user opened may cache a listing, which hides later files."""
    if hasattr(store, "fs"):
        store.fs.invalidate_cache()


def _find_stored_chunks(array: Any) -> Any:
    """Return whether the store has each chunk, or each shard of a sharded array."""
    from zarr.core.sync import collect_aiterator, sync

    is_stored = np.zeros(_get_grid_shape(array.shape, array.shards or array.chunks), bool)
    listed_keys = set[str]()
    clear_listings(array.store)
    with allow_unlisted():
        listed_keys.update(collect_aiterator(array.store.list_prefix(array.path)))
    clear_listings(array.store)
    keys = {
        index: array.store_path / array.metadata.encode_chunk_key(index)
        for index in np.ndindex(is_stored.shape)
    }
    is_listed = any(key.path in listed_keys for key in keys.values())
    for index, key in keys.items():
        is_stored[index] = key.path in listed_keys or (not is_listed and sync(key.exists()))
    return is_stored


def _read_shard_indexes(array: Any, is_shard_stored: Any) -> Any:
    """Return whether each inner chunk is stored. A shard's index has an offset and a length for each."""
    from zarr.abc.store import RangeByteRequest, SuffixByteRequest
    from zarr.core.sync import sync

    codec, counts = array.metadata.codecs[0], _get_grid_shape(array.shards, array.chunks)
    checksum_bytes = 4 * (len(codec.index_codecs) - 1)  # The bytes codec, and optionally crc32c.
    size_bytes, is_at_start = 16 * math.prod(counts) + checksum_bytes, codec.index_location.value == "start"
    byte_range = RangeByteRequest(0, size_bytes) if is_at_start else SuffixByteRequest(size_bytes)
    is_stored = np.zeros(np.multiply(is_shard_stored.shape, counts), bool)
    for index in np.argwhere(is_shard_stored).tolist():
        key = array.store_path / array.metadata.encode_chunk_key(tuple(index))
        data = sync(key.get(byte_range=byte_range)).to_bytes()
        data = data[:size_bytes] if is_at_start else data[-size_bytes:]  # A server may ignore the range.
        offsets = np.frombuffer(data, np.uint64, 2 * math.prod(counts))[::2].reshape(counts)
        region = tuple(slice(i * count, (i + 1) * count) for i, count in zip(index, counts, strict=True))
        is_stored[region] = offsets != _ABSENT_CHUNK_OFFSET
    return is_stored[tuple(map(slice, _get_grid_shape(array.shape, array.chunks)))]


def _has_dense_column(array: Any, is_stored: Any, chunk_shape: tuple[int, ...]) -> bool:
    """Return whether a column that crosses an absent chunk never holds the fill value in the other chunks."""
    height, width = (*chunk_shape, 1)[:2]
    for band, is_band_stored in enumerate(is_stored.reshape(len(is_stored), -1).T):
        if is_band_stored.all():
            continue
        is_dense, row_count = np.True_, 0
        for start in (np.flatnonzero(is_band_stored) * height).tolist():
            cells = array[np.s_[start : start + height, band * width : (band + 1) * width][: array.ndim]]
            is_dense = is_dense & ((cells != array.fill_value) & (cells == cells)).all(axis=0)
            row_count += len(cells)
            if not is_dense.any():
                break
        if is_dense.any() and row_count >= _MIN_COMPARED_ROW_COUNT:
            return True
    return False
