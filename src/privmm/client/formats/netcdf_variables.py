"""Readers of the open variables of h5netcdf and netCDF4."""

import posixpath
import sys
import threading
from collections.abc import Iterator
from contextlib import contextmanager, nullcontext, suppress
from functools import partial
from typing import Any

import numpy as np
from numpy.typing import NDArray

from privmm.client.formats.arrays import create_slice_reader
from privmm.client.formats.columns import is_person_id_name
from privmm.client.formats.containers import get_vector_names, open_container_array
from privmm.client.formats.feature_coordinates import are_distinct_text, is_label_name
from privmm.client.formats.hdf5_index import join_characters
from privmm.client.formats.names import FEATURE_ID_NAME_PATTERN
from privmm.client.formats.options import ReadSettings
from privmm.client.formats.source import MatrixReader
from privmm.client.formats.vectors import (
    Axis,
    add_auxiliary_labels,
    add_labels,
    add_selections,
    format_axis_labels,
    get_selection_axis,
)
from privmm.errors import InvalidInputError

NETCDF_LOCK = threading.Lock()
"""netCDF4 releases the GIL, but its C library is not thread-safe, even for different files."""


@contextmanager
def _lock_netcdf4() -> Iterator[None]:
    """xarray has a lock of its own, under which it reads coordinates and closes files."""
    with NETCDF_LOCK, getattr(sys.modules.get("xarray.backends.locks"), "NETCDFC_LOCK", nullcontext()):
        yield


@contextmanager
def open_store_group(store: Any) -> Iterator[Any]:
    """Yield the group of an xarray `store` of any netCDF engine, for exclusive use."""
    with NETCDF_LOCK, store.lock, store._manager.acquire_context(needs_lock=False) as root:
        yield store._acquire(needs_lock=False) if hasattr(store, "_acquire") else root


def open_h5netcdf_variable(variable: Any, options: ReadSettings) -> MatrixReader:
    if (dataset := variable._h5ds).shape != variable.shape:  # Another variable extended a dimension.
        raise InvalidInputError(
            f"The variable has shape {variable.shape}, but only {dataset.shape} was written. Write the rest."
        )
    return open_container_array(dataset, options)


def open_netcdf4_variable(variable: Any, options: ReadSettings) -> MatrixReader:
    """netCDF4 unpacks and masks the values itself, and its file need not be HDF5."""
    is_raw = bool(options.get("raw_values"))

    def read_rows(start: int, stop: int) -> NDArray[Any]:
        with _lock_netcdf4():
            return _read_cells(variable, slice(start, stop), is_raw)

    with _lock_netcdf4():
        is_packed = not is_raw and not {"scale_factor", "add_offset"}.isdisjoint(variable.ncattrs())
        dtype = np.dtype(float if is_packed else variable.dtype)
        reader = create_slice_reader("The variable", variable.shape, dtype, read_rows)
        path, dimensions = variable.name, variable.dimensions
        names = [*dimensions, *map(posixpath.basename, getattr(variable, "coordinates", "").split())]
        names += get_vector_names(options)
        axes = [_read_vectors(variable.group(), name, names, is_raw) for name in dimensions]
    vectors = {name: vector for axis in axes for name, vector in axis.items() if name in names}
    coordinates = [axis.pop(name, None) for axis, name in zip(axes, dimensions, strict=True)]
    add_labels(reader, path, vectors, coordinates, options)
    listed_axes = [
        Axis(
            dimension,
            coordinate,
            {name: vector for name, vector in axis.items() if name in names}
            or dict([item for item in axis.items() if is_person_id_name(item[0])][:1]),
            axis,
        )
        for dimension, coordinate, axis in zip(dimensions, coordinates, axes, strict=True)
    ]
    add_auxiliary_labels(reader, listed_axes, options)
    with _lock_netcdf4():
        _add_attribute_labels(reader, variable, options)
    if (index := get_selection_axis(options)) is not None:
        with _lock_netcdf4():
            candidates = _read_numeric_vectors(variable, index, is_raw)
        add_selections(reader, listed_axes[index], candidates, options)
    return reader


def _add_attribute_labels(reader: MatrixReader, variable: Any, options: ReadSettings) -> None:
    """Name unlabelled features by the innermost text attribute such as `feature_names`."""
    axes = [0 if options["is_weights"] else 1] if "is_weights" in options else [1, 0]
    for length in {variable.shape[axis] for axis in axes}:
        names = [("row_ids", "column_names")[axis] for axis in axes if variable.shape[axis] == length]
        labels = [getattr(reader, name) for name in names]
        if all(item is not None for item in labels) or all(options.get(name) is not None for name in names):
            continue
        values, is_ambiguous = _find_feature_names(variable, length)
        if not values or any(item is not None and list(item) == values for item in labels):
            continue
        if options.get(names[-1]) is not None:  # open_source applies the option later.
            reader.add_final_check(partial(_check_square_labels, reader, values))
        elif is_ambiguous or len(names) > 1:
            raise _create_attribute_error(reader)
        else:
            setattr(reader, names[0], format_axis_labels(reader.description, names[0], values, options))


def _check_square_labels(reader: MatrixReader, feature_names: list[str]) -> None:
    """Unless row_ids holds `feature_names`, they may belong to the unlabelled columns."""
    if reader.column_names is None and set(feature_names).isdisjoint(reader.row_ids or ()):
        raise _create_attribute_error(reader)


def _create_attribute_error(reader: MatrixReader) -> InvalidInputError:
    return InvalidInputError(
        f"{reader.description} has an attribute of feature names in its file that may belong to another axis "
        "or matrix. Set row_ids or column_names to its labels, or to False. If it is square, set both."
    )


def _find_feature_names(variable: Any, length: int) -> tuple[list[str], bool]:
    """Also return whether nearer labels differ, or an outer group on the way has a matrix with `length`."""
    owners, nearer_labels, has_outer_matrix = [variable, variable.group()], list[list[str]](), False
    while owners[-1].parent is not None:
        owners.append(owners[-1].parent)
    for index, owner in enumerate(owners):
        has_outer_matrix |= index > 1 and any(
            member.ndim == 2 and length in member.shape for member in owner.variables.values()
        )
        candidates: dict[str, list[str]] = {
            name: vector.tolist()
            for name, vector in _read_attributes(owner).items()
            if vector.shape == (length,) and are_distinct_text(vector.tolist())
        }
        for name, values in candidates.items():
            if FEATURE_ID_NAME_PATTERN.fullmatch(name.removesuffix("s")):
                return values, has_outer_matrix or any(labels != values for labels in nearer_labels)
        nearer_labels += [values for name, values in candidates.items() if is_label_name(name)]
    return [], False


def _read_attributes(owner: Any) -> dict[str, NDArray[Any]]:
    attributes = {}
    for name in owner.ncattrs():
        with suppress(KeyError, AttributeError):  # netCDF4 does not support each type of attribute.
            attributes[name] = np.asarray(owner.getncattr(name))
    return attributes


def _read_numeric_vectors(variable: Any, axis: int, is_raw: bool) -> dict[str, NDArray[Any]]:
    """Return its group's vectors along `axis` of `variable`, and the attributes of both with that length."""
    group, vectors = variable.group(), {}
    for owner in (group, variable):
        for name, vector in _read_attributes(owner).items():
            vectors[posixpath.join(owner.name, name)] = vector
    for name, member in group.variables.items():
        if member.dimensions == (variable.dimensions[axis],) and np.dtype(member.dtype).kind in "iuf":
            with suppress(Exception):  # A corrupt vector does not invalidate the matrix.
                vectors[name] = _read_cells(member, slice(None), is_raw)
    return {name: vector for name, vector in vectors.items() if vector.shape == (variable.shape[axis],)}


def _read_cells(variable: Any, key: slice, is_raw: bool) -> NDArray[Any]:
    """The user may have turned off the masking or the unpacking of `variable`."""
    is_masked, is_scaled = variable.mask, variable.scale
    variable.set_auto_maskandscale(not is_raw)
    try:
        cells: NDArray[Any] = variable[key]
        return cells
    finally:
        variable.set_auto_mask(is_masked)
        variable.set_auto_scale(is_scaled)


def _read_vectors(group: Any, dimension: str, names: list[str], is_raw: bool) -> dict[str, NDArray[Any]]:
    """Return the vectors along `dimension` of text or among `names`, up to the group that defines it."""
    is_outermost = group.parent is None or dimension in group.dimensions
    vectors = {} if is_outermost else _read_vectors(group.parent, dimension, names, is_raw)
    for name, variable in group.variables.items():
        is_text = variable.dtype is str and variable.ndim == 1
        is_text |= variable.dtype == "S1" and variable.ndim == 2 and variable.dimensions[1] not in names
        if variable.dimensions[:1] == (dimension,) and (
            name in names or is_text or (variable.ndim == 1 and is_label_name(name))
        ):
            values = _read_cells(variable, slice(None), is_raw)
            if values.ndim == 2 and values.dtype == "S1":
                values = join_characters(np.ma.filled(values, b""))
            if values.ndim == 1:
                vectors[name] = values
    return vectors
