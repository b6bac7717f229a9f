"""The checks of an HDF5 dataset or a Zarr array, applied to the reads that xarray has deferred."""

import copy
import importlib.util
import warnings
from collections.abc import Callable, Mapping
from contextlib import ExitStack, nullcontext
from functools import lru_cache, partial
from types import SimpleNamespace
from typing import Any

import numpy as np
from xarray.backends import BackendArray
from xarray.core import indexing

from privmm.client.formats.datasets import ArrayDecoder
from privmm.client.formats.options import ReadSettings
from privmm.client.formats.parallel import prepare_zarr_loop
from privmm.errors import InvalidInputError


def add_read_checks(variables: Mapping[Any, Any], options: ReadSettings) -> list[Callable[[], None]]:
    """Replace the data of `variables`, shallow copies of the user's, by checked data.

    Return the checks that follow the last read.
    """
    with ExitStack() as resources:

        @lru_cache(maxsize=1)
        def open_file(group: Any) -> Any:
            resources.close()  # A dataset may have more files than the process has descriptors.
            return resources.enter_context(_open_hdf5_file(group))

        return [
            check
            for name, variable in variables.items()
            for check in _wrap_variable(variable, name, options, open_file)
        ]


def _wrap_variable(
    variable: Any, name: object, options: ReadSettings, open_file: Callable[[Any], Any]
) -> list[Callable[[], None]]:
    final_checks: list[Callable[[], None]] = []
    # A calculation drops the encoding. It may have replaced the missing values, as `where` does.
    checks_values = "dtype" in variable.encoding

    def wrap_backend(data: Any) -> Any:
        """xarray has no public way to a variable's backend. Each of its lazy wrappers holds an `array`."""
        if isinstance(data, BackendArray):
            if (array := _open_stored_array(data, open_file)) is None:
                return data
            decoder = ArrayDecoder(
                array, f"The xarray variable {name!r}", {**options, "is_read_by_xarray": True}
            )
            final_checks.append(partial(decoder.check_unchanged, array))
            return _CheckedBackend(data, decoder, checks_values)
        if not type(data).__module__.startswith("xarray.") or not hasattr(data, "array"):
            return data
        if (inner := wrap_backend(data.array)) is not data.array:
            data = copy.copy(data)
            data.array = inner
        return _replace_transposition(data)

    data = variable._data
    if not hasattr(data, "__dask_graph__"):
        variable._data = wrap_backend(data)
        return final_checks
    graph: dict[Any, Any] = {}
    for layer in data.__dask_graph__().layers.values():
        if hasattr(layer, "indices"):  # With inline_array, the data is an argument of a Blockwise layer.
            layer = copy.copy(layer)
            layer.indices = tuple((wrap_backend(argument), axes) for argument, axes in layer.indices)
            vars(layer).pop("_cached_dict", None)
        graph |= {key: wrap_backend(task) for key, task in layer.items()}
    rebuild, arguments = data.__dask_postpersist__()
    variable._data = rebuild(graph, *arguments)
    return final_checks


def _open_stored_array(backend: Any, open_file: Callable[[Any], Any]) -> Any:
    """Return the h5py dataset or the Zarr array behind `backend`, or None for any other format."""
    array: Any = backend.get_array() if hasattr(backend, "get_array") else None
    library_name = type(array).__module__.partition(".")[0]
    if library_name == "netCDF4":
        return _get_netcdf4_storage(array, open_file(array.group()))
    if library_name == "zarr":
        prepare_zarr_loop()
        return array
    return array._h5ds if library_name == "h5netcdf" else None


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


def _get_netcdf4_storage(variable: Any, file: Any) -> Any:
    """Return the dataset of `variable` in `file`, or else an object with its attributes and fill value."""
    if file is not None:
        members = file[variable.group().path]
        return members.get(f"_nc4_non_coord_{variable.name}", members.get(variable.name))
    if not isinstance(variable.dtype, np.dtype):
        return None
    attributes = {name: variable.getncattr(name) for name in variable.ncattrs()}
    default_fill_value = importlib.import_module("netCDF4").default_fillvals.get(variable.dtype.str[1:])
    # Bytes and packed numbers use their whole range.
    has_default_fill = variable.dtype.itemsize > 1 and "scale_factor" not in attributes
    return SimpleNamespace(
        attrs=attributes,
        dtype=variable.dtype,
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
    def __init__(self, backend: Any, decoder: ArrayDecoder, checks_values: bool) -> None:
        self._backend, self._decoder, self._checks_values = backend, decoder, checks_values
        self.shape, self.dtype = backend.shape, backend.dtype

    def __getitem__(self, key: Any) -> Any:
        self._decoder.check_selection(key.tuple)
        stored = self._backend[key]
        if self._checks_values and self._decoder.has_unmarked_missing_values(np.asarray(stored)):
            raise InvalidInputError(
                f"{self._decoder.description} has missing values that xarray reads as numbers: they are "
                "outside valid_range, or equal an HDF5 fill value that is not its _FillValue. Pass the "
                "path of its file with fill_missing, or replace them with NaN."
            )
        return stored
