"""Readers of the open variables of h5netcdf and netCDF4."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from privmm.client.formats.arrays import open_array
from privmm.client.formats.containers import open_container_array
from privmm.client.formats.hdf5_index import join_characters
from privmm.client.formats.options import ReadSettings
from privmm.client.formats.source import MatrixReader
from privmm.client.formats.vectors import add_auxiliary_labels, add_labels
from privmm.errors import InvalidInputError


def open_h5netcdf_variable(variable: Any, options: ReadSettings) -> MatrixReader:
    if (dataset := variable._h5ds).shape != variable.shape:  # Another variable extended a dimension.
        raise InvalidInputError(
            f"The variable has shape {variable.shape}, but only {dataset.shape} was written. Write the rest."
        )
    return open_container_array(dataset, options)


def open_netcdf4_variable(variable: Any, options: ReadSettings) -> MatrixReader:
    """netCDF4 unpacks and masks the values itself, and its file need not be HDF5."""
    reader = open_array(variable, "The variable")
    names = [*variable.dimensions, *getattr(variable, "coordinates", "").split()]
    axes = {name: _read_coordinates(variable.group(), name, names) for name in variable.dimensions}
    vectors = {name: vector for axis in axes.values() for name, vector in axis.items()}
    coordinates = [axes[name].pop(name, vectors.get(name)) for name in variable.dimensions]
    add_labels(reader, variable.name, vectors, coordinates, options)
    add_auxiliary_labels(reader, [axes[name] for name in variable.dimensions], options)
    return reader


def _read_coordinates(group: Any, dimension: str, names: list[str]) -> dict[str, NDArray[Any]]:
    """Return the vectors along `dimension` among `names`, from `group` or else from its ancestors."""
    vectors = {} if group.parent is None else _read_coordinates(group.parent, dimension, names)
    for name in names:
        if name in group.variables and group.variables[name].dimensions[:1] == (dimension,):
            values = group.variables[name][:]
            if values.ndim == 2 and values.dtype == "S1":
                values = join_characters(np.ma.filled(values, b""))
            if values.ndim == 1:
                vectors[name] = values
    return vectors
