"""The checks of an HDF5 dataset or a Zarr array, applied to the reads that xarray has deferred."""

import copy
import importlib.util
import posixpath
import warnings
from collections import defaultdict
from collections.abc import Callable, Mapping
from contextlib import ExitStack, nullcontext
from functools import cached_property, lru_cache, partial
from types import SimpleNamespace
from typing import Any, cast

import numpy as np
from xarray.backends import BackendArray
from xarray.core import indexing

from privmm.client.formats.datasets import ArrayDecoder
from privmm.client.formats.lazy_labels import check_labels, check_packings
from privmm.client.formats.lazy_positions import (
    AxisSelection,
    find_unmasked_layers,
    is_wrapper,
    map_layer,
    rebuild_array,
    trace_selections,
)
from privmm.client.formats.netcdf_variables import NETCDF_LOCK, open_store_group
from privmm.client.formats.options import ReadSettings
from privmm.client.formats.parallel import prepare_zarr_loop
from privmm.client.formats.zarr_stores import check_metadata
from privmm.errors import InvalidInputError

_NETCDF_FILL_VALUES = {
    "i2": 1 - 2**15,
    "i4": 1 - 2**31,
    "i8": 2 - 2**63,
    "u2": 2**16 - 1,
    "u4": 2**32 - 1,
    "u8": 2**64 - 2,
    "f4": 15 * 2.0**119,
    "f8": 15 * 2.0**119,
}


def add_read_checks(variables: Mapping[Any, Any], options: ReadSettings) -> "list[LazyVariable]":
    """Replace the data of `variables`, shallow copies of the user's, by checked data."""
    with ExitStack() as resources:

        @lru_cache(maxsize=1)
        def open_file(group: Any) -> Any:
            resources.close()  # A dataset may have more files than the process has descriptors.
            file = resources.enter_context(_open_hdf5_file(group))
            return None if file is None else file[group.path]

        return [LazyVariable(variable, name, options, open_file) for name, variable in variables.items()]


def check_cached_metadata(variables: "list[LazyVariable]", coordinates: Mapping[int, Any]) -> None:
    """Compare the packing of `variables`, and the coordinate that labels each axis, with their stores."""
    check_packings([packing for variable in variables for packing in variable.packings])
    for variable in {variable.group_keys: variable for variable in variables}.values():
        for axis, coordinate in coordinates.items():
            check_labels(coordinate, [item for item in variable.selections if item.axis == axis])


class LazyVariable:
    """Wraps each backend of `variable` in the checks of its stored array."""

    def __init__(
        self, variable: Any, name: object, options: ReadSettings, open_file: Callable[[Any], Any]
    ) -> None:
        self.final_checks: list[Callable[[], None]] = []
        """Those that follow the last read."""
        self.packings: list[tuple[Any, Mapping[str, Any]]] = []
        """Each packed backend, with the keywords of xarray's function that unpacks it."""
        self._data, self._backends = variable._data, dict[int, Any]()
        description = f"The xarray variable {name!r}"

        def wrap_backend(data: Any, checks_values: bool) -> Any:
            if isinstance(data, BackendArray):
                if (array := _open_stored_array(data, open_file)) is None:
                    return data
                decoder = ArrayDecoder(array, description, {**options, "is_read_by_xarray": True})
                self.final_checks.append(partial(decoder.check_unchanged, array))
                self._backends[id(data)] = data
                checked_array = decoder.add_chunk_checks(array)
                source = data if checked_array is array else cast(Any, type(data))(checked_array)
                checked_backends.append(_CheckedBackend(data, source, decoder, checks_values))
                return checked_backends[-1]
            if not is_wrapper(data):
                return data
            backend_count = len(checked_backends)
            if (inner := wrap_backend(data.array, checks_values)) is not data.array:
                if "scale_factor" in (keywords := getattr(getattr(data, "func", None), "keywords", {})):
                    self.packings += [(item.backend, keywords) for item in checked_backends[backend_count:]]
                data = copy.copy(data)
                data.array = inner
            return _replace_transposition(data)

        checked_backends: list[_CheckedBackend] = []
        if not hasattr(self._data, "__dask_graph__"):
            variable._data = wrap_backend(self._data, checks_values=True)
            return
        tasks: dict[Any, Any] = {}
        unmasked_names = find_unmasked_layers(self._data)
        for layer_name, layer in self._data.__dask_graph__().layers.items():
            # A calculation drops the encoding. It may have replaced the missing values, as `where` does.
            checks_values = "dtype" in variable.encoding or layer_name in unmasked_names
            tasks |= map_layer(layer, partial(wrap_backend, checks_values=checks_values))
        variable._data = rebuild_array(self._data, tasks)
        positions: dict[int, dict[int, Any]] = defaultdict(dict)
        for item in self.selections:
            axes = positions[id(item.backend)]
            axes[item.stored_axis] = np.union1d(axes.get(item.stored_axis, item.positions), item.positions)
        for backend in checked_backends:
            backend.selected_positions = positions[id(backend.backend)]

    @cached_property
    def selections(self) -> list[AxisSelection]:
        return list(trace_selections(self._data, list(self._backends.values())))

    @property
    def group_keys(self) -> frozenset[object]:
        return frozenset(
            id(backend.datastore)
            if hasattr(backend, "datastore")
            else (id(backend.get_array().store), posixpath.dirname(backend.get_array().path))
            for backend in self._backends.values()
        )


def _open_stored_array(backend: Any, open_file: Callable[[Any], Any]) -> Any:
    """Return the stored array behind `backend`, or None for an unknown engine."""
    engine = type(backend).__module__.removeprefix("xarray.backends.")
    if engine == "zarr":
        prepare_zarr_loop()
        check_metadata(backend.get_array())
        return backend.get_array()
    if engine not in ("netCDF4_", "h5netcdf_", "scipy_"):
        return None
    with open_store_group(backend.datastore) as group:
        variable = group.variables[backend.variable_name]
        if engine == "netCDF4_":
            return _get_netcdf4_storage(variable, open_file(group))
        if engine == "scipy_":
            return _describe_variable(dict(variable._attributes), backend.dtype)
        return variable._h5ds


def _open_hdf5_file(group: Any) -> Any:
    """Return a context manager that yields the h5py file of a netCDF4 `group`, or None."""
    while group.parent is not None:  # Only the root has a disk_format.
        group = group.parent
    if group.disk_format != "HDF5":
        return nullcontext()
    if not importlib.util.find_spec("h5py"):
        warnings.warn(
            "Without h5py, netCDF files are not checked for unwritten chunks. Install it.", stacklevel=1
        )
        return nullcontext()
    import h5py

    if not h5py.is_hdf5(path := group.filepath()):  # It is in memory, or behind a URL.
        return nullcontext()
    try:
        return h5py.File(path, "r")
    except BlockingIOError:  # netCDF4's own copy of HDF5 has the file open for writing.
        group.sync()
        return h5py.File(path, "r", locking=False)


def _get_netcdf4_storage(variable: Any, members: Any) -> Any:
    """Return the dataset of `variable` in the h5py group `members`, or else its description."""
    if members is not None:
        hidden_name = f"_nc4_non_coord_{variable.name}"
        return members.get(hidden_name if hidden_name in members else variable.name)
    if not isinstance(variable.dtype, np.dtype):
        return None
    return _describe_variable({name: variable.getncattr(name) for name in variable.ncattrs()}, variable.dtype)


def _describe_variable(attributes: dict[str, Any], dtype: np.dtype[Any]) -> Any:
    """Return an object with the attributes and the fill value that an h5py dataset would have."""
    default_fill_value = _NETCDF_FILL_VALUES.get(dtype.str[1:], 0)
    # Bytes and packed numbers use their whole range.
    has_default_fill = dtype.itemsize > 1 and "scale_factor" not in attributes
    return SimpleNamespace(
        attrs=attributes,
        dtype=dtype,
        fillvalue=attributes.get("_FillValue", default_fill_value if has_default_fill else 0),
        size=0,
    )


def _replace_transposition(data: Any) -> Any:
    """xarray reads a lazily transposed matrix with an index for each cell, about 40 bytes of memory each."""
    if not isinstance(data, indexing.LazilyVectorizedIndexedArray) or data.ndim != 2 or data.array.ndim != 2:
        return data
    rows, columns = data.key.tuple
    if rows.shape != (1, data.shape[1]) or columns.shape != (data.shape[0], 1):
        return data
    return indexing.LazilyIndexedArray(_TransposedBackend(data.array, columns.ravel(), rows.ravel()))


class _TransposedBackend(BackendArray):
    """Cell (i, j) is cell (column_indexes[j], row_indexes[i]) of `backend`."""

    def __init__(self, backend: Any, row_indexes: Any, column_indexes: Any) -> None:
        self._backend, self._indexes = backend, (row_indexes, column_indexes)
        self.shape, self.dtype = (len(row_indexes), len(column_indexes)), backend.dtype

    def __getitem__(self, key: Any) -> Any:
        rows, columns = (indexes[item] for indexes, item in zip(self._indexes, key.tuple, strict=True))
        stored_key = indexing.OuterIndexer((_convert_to_slice(columns), _convert_to_slice(rows)))
        stored = np.asarray(indexing.LazilyIndexedArray(self._backend, stored_key))
        return stored.T.reshape(rows.shape + columns.shape)


def _convert_to_slice(indexes: Any) -> Any:
    """Return consecutive `indexes` as a slice, and any others as a vector."""
    indexes = np.atleast_1d(indexes)
    is_range = len(indexes) and indexes[0] >= 0 and (np.diff(indexes) == 1).all()
    return slice(int(indexes[0]), int(indexes[-1]) + 1) if is_range else indexes


class _CheckedBackend(BackendArray):
    def __init__(self, backend: Any, source: Any, decoder: ArrayDecoder, checks_values: bool) -> None:
        """`source` is read: `backend`, or a copy of it that checks each Zarr chunk."""
        self._source = source
        self.backend, self._decoder, self._checks_values = backend, decoder, checks_values
        self.shape, self.dtype = backend.shape, backend.dtype
        self.selected_positions: dict[int, Any] = {}
        """By axis. Dask reads whole chunks, which may have other cells too."""

    def _has_unmarked_cells(self, key: Any, stored: Any) -> bool:
        if not self._decoder.has_unmarked_missing_values(stored):
            return False
        is_selected = np.ones(stored.shape, bool)
        for axis, positions in self.selected_positions.items():
            mask = np.broadcast_to(np.isin(np.indices(self.shape, sparse=True)[axis], positions), self.shape)
            adapter = indexing.NumpyIndexingAdapter(mask)  # type: ignore[no-untyped-call]
            is_selected &= indexing.apply_indexer(adapter, key)
        return self._decoder.has_unmarked_missing_values(stored[is_selected])

    def __getitem__(self, key: Any) -> Any:
        self._decoder.check_selection(key.tuple)
        with NETCDF_LOCK if hasattr(self.backend, "datastore") else nullcontext():  # It may have lock=False.
            stored = self._source[key]
        if self._checks_values and self._has_unmarked_cells(key, np.asarray(stored)):
            raise InvalidInputError(
                f"{self._decoder.description} has missing values that xarray reads as numbers: they are "
                "outside valid_range, or equal an HDF5 fill value that is not its _FillValue. Pass the "
                "path of its file with fill_missing, or replace them with NaN. If they are valid, use load()."
            )
        return stored
