"""The checks of an HDF5 dataset or a Zarr array, applied to the reads that xarray has deferred."""

import copy
import importlib.util
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import partial
from typing import Any

import numpy as np
from xarray.backends import BackendArray

from privmm.client.formats.datasets import ArrayDecoder
from privmm.client.formats.options import ReadSettings
from privmm.client.formats.parallel import prepare_zarr_loop
from privmm.errors import InvalidInputError


def add_read_checks(variable: Any, name: object, options: ReadSettings) -> list[Callable[[], None]]:
    """Replace the data of `variable`, a shallow copy of the user's, by checked data.

    Return the checks that follow the last read.
    """
    final_checks: list[Callable[[], None]] = []
    # A calculation drops the encoding. It may have replaced the missing values, as `where` does.
    checks_values = "dtype" in variable.encoding

    def wrap_backend(data: Any) -> Any:
        """xarray has no public way to a variable's backend. Each of its lazy wrappers holds an `array`."""
        if isinstance(data, BackendArray):
            with _open_stored_array(data) as array:
                if array is None:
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
        return data

    data = variable._data
    if not hasattr(data, "__dask_graph__"):
        variable._data = wrap_backend(data)
        return final_checks
    graph = {key: wrap_backend(task) for key, task in data.__dask_graph__().items()}
    rebuild, arguments = data.__dask_postpersist__()
    variable._data = rebuild(graph, *arguments)
    return final_checks


@contextmanager
def _open_stored_array(backend: Any) -> Iterator[Any]:
    """Yield the h5py dataset or the Zarr array behind `backend`, or None for any other format."""
    array: Any = backend.get_array() if hasattr(backend, "get_array") else None
    array = getattr(array, "_h5ds", array)
    library_name = type(array).__module__.partition(".")[0]
    if library_name == "netCDF4" and importlib.util.find_spec("h5py"):
        import h5py

        if h5py.is_hdf5(path := array.group().filepath()):
            with h5py.File(path, "r") as file:
                group = file[array.group().path]
                yield group.get(f"_nc4_non_coord_{array.name}", group.get(array.name))
            return
    if library_name == "zarr":
        prepare_zarr_loop()
    yield array if library_name in ("h5py", "zarr") else None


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
