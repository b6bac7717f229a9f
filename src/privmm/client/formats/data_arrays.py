"""Reader of xarray objects. A DataArray is a container, and a Dataset of vectors is a table."""

import posixpath
from typing import Any

import numpy as np
import pandas
import xarray

from privmm.client.formats.arrays import open_array
from privmm.client.formats.containers import (
    Container,
    add_labels,
    convert_attribute,
    get_attribute_lengths,
    get_vector_length,
)
from privmm.client.formats.frames import open_frame
from privmm.client.formats.options import ReadSettings, mark_outer_names
from privmm.client.formats.source import MatrixReader
from privmm.errors import InvalidInputError

_ENCODING_ATTRIBUTES = {"scale_factor", "add_offset", "_FillValue", "missing_value", "_Unsigned"}


def open_xarray(source: Any, options: ReadSettings) -> MatrixReader:
    is_array = isinstance(source, xarray.DataArray)
    dataset = source.to_dataset(name="__values__") if is_array else source
    # xarray reads an index when it opens a store, and defers every other variable.
    variables = (variable for name, variable in dataset.variables.items() if name not in dataset.xindexes)
    if not all(variable._in_memory for variable in variables):
        raise InvalidInputError(
            f"The {type(source).__name__} is lazy, so its values and its labels may come from different "
            "versions of its store. Pass the path of that store, or call load() directly after opening it."
        )
    is_encoded = any(_ENCODING_ATTRIBUTES & variable.attrs.keys() for variable in dataset.variables.values())
    if is_encoded and not options.get("raw_values"):
        dataset = xarray.decode_cf(
            dataset, concat_characters=False, decode_times=False, decode_timedelta=False
        )
    if is_array:
        return _open_data_array(dataset["__values__"], options)
    frame = pandas.DataFrame(dataset.to_pandas())
    # `to_pandas` names the positions of a dimension without a coordinate, as if they were IDs.
    return open_frame(frame if dataset.xindexes else frame.reset_index(drop=True), options)


def _open_data_array(array: Any, options: ReadSettings) -> MatrixReader:
    reader = open_array(array.values, "The DataArray")
    coordinates = {str(name): coordinate for name, coordinate in array.coords.items()}
    id_column = options.get("id_column")
    if id_column is False or (isinstance(id_column, str) and id_column in coordinates):
        options = {**options, "id_column": None}
        if options.get("row_ids") is None:
            options["row_ids"] = id_column

    def open_vector(name: str) -> Any:
        if name not in coordinates:
            owner_name, attribute_name = posixpath.split(name)
            owner = coordinates.get(owner_name) if owner_name else array
            return None if owner is None else convert_attribute(owner.attrs.get(attribute_name))
        values = coordinates[name].values
        # NumPy lists nanosecond times as integers.
        return np.asarray(pandas.Index(values), object) if values.dtype.kind in "mM" else values

    lengths = get_attribute_lengths("", array.attrs)
    lengths |= {name: get_vector_length(coordinate) for name, coordinate in coordinates.items()}
    for name, coordinate in coordinates.items():
        lengths |= get_attribute_lengths(name, coordinate.attrs)
    coordinate_paths = [
        str(name) if name in array.coords and array[name].dims == (name,) else None for name in array.dims
    ]
    container = Container(lengths, open_vector, is_fully_listed=True, coordinate_paths=coordinate_paths)
    add_labels(reader, container, options)
    if reader.row_ids is not None:
        choice = options.get("row_ids")
        is_selected = isinstance(choice, str) and choice in reader.vector_names
        reader.row_id_name = str(choice) if is_selected else coordinate_paths[0]
    if options.get("id_column") is None:
        return reader
    frame = pandas.DataFrame(array.values, columns=reader.column_names, copy=False)
    table = open_frame(frame, mark_outer_names(options, reader.unread_names))
    table.undeclared_columns, table.vector_names = reader.undeclared_columns, reader.vector_names
    table.unread_names |= reader.unread_names
    if reader.column_names is None:
        table.column_names = None
    return table
