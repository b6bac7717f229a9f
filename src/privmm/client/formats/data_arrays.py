"""Reader of xarray objects."""

from itertools import compress
from typing import Any

import numpy as np

from privmm.client.formats.columns import find_unused_names, is_id_name
from privmm.client.formats.feature_coordinates import (
    find_counter_start,
    may_hold_features,
    resolve_used_columns,
    select_feature_labels,
)
from privmm.client.formats.names import Coordinate, format_label
from privmm.client.formats.options import ReadSettings, convert_to_list
from privmm.client.formats.source import MatrixReader
from privmm.client.formats.vectors import find_coordinate

_ENCODING_ATTRIBUTES = {"scale_factor", "add_offset", "_FillValue", "missing_value", "_Unsigned"}


def open_xarray(source: Any, options: ReadSettings) -> MatrixReader:
    """`to_pandas` drops the attributes, and a DataArray's coordinates that are not named like a dimension."""
    import pandas
    import xarray

    from privmm.client.formats.frames import open_frame
    from privmm.client.formats.lazy_variables import add_read_checks, check_cached_metadata

    is_array = isinstance(source, xarray.DataArray)
    source = source.copy(deep=False)
    variables = {source.name: source.variable} if is_array else source.data_vars.variables
    unread_names = find_unused_names(list(map(str, variables)), options)
    unread_names.update(convert_to_list(options.get("ignore_columns")))
    read_variables = {
        name: variable
        for name, variable in variables.items()
        if is_array or str(name) not in unread_names or is_id_name(str(name))
    }
    lazy_variables = add_read_checks(read_variables, options)
    final_checks = [check for variable in lazy_variables for check in variable.final_checks]
    stored_coordinates = source.coords
    source = source if options.get("raw_values") else _decode_values(source, is_array)
    # An array that xarray opened lazily may not fit the memory, so it is read by slices of rows.
    is_sliced = (
        is_array and source.ndim == 2 and isinstance(source.dtype, np.dtype) and source.dtype.kind in "biuf"
    )
    if is_sliced:
        placeholder = np.broadcast_to(np.zeros((), source.dtype), source.shape)
        frame = pandas.DataFrame(placeholder, *map(source.get_index, source.dims), copy=False)
    else:
        frame = pandas.DataFrame(source.compute().to_pandas())  # It would read a lazy variable 4 times.
    vector_names = set[str]()
    feature_coordinates: list[tuple[Coordinate, ...] | None] = [None, None]
    for axis, dimension in enumerate(source.dims if is_array else ()):
        coordinates = {
            str(name): pandas.Index(coordinate.values, name=name)
            for name, coordinate in source.coords.items()
            if coordinate.dims == (dimension,)
        }
        vector_names.update(coordinates)
        option_name = ("row_ids", "column_names")[axis]
        holds_features = axis == (0 if options.get("is_weights") else 1)
        if (choice := options.get(option_name)) is None:
            own_name = str(dimension) if dimension in source.coords else None
            if may_hold_features(axis, [dimension, *coordinates], options):
                vectors = {name: index.tolist() for name, index in coordinates.items()}
                choice, feature_coordinates[axis] = select_feature_labels(vectors, own_name)
            if not holds_features:
                choice = None
                if not own_name or (axis and find_counter_start(frame.columns) == 0):
                    others = {name: index.tolist() for name, index in coordinates.items() if name != own_name}
                    choice = find_coordinate("The DataArray", others, option_name)
        if isinstance(choice, str) and choice in coordinates:
            setattr(frame, ("index", "columns")[axis], coordinates[choice])
    column_names = list(map(format_label, frame.columns))
    frame_options = resolve_used_columns(options, column_names, feature_coordinates[1])
    reader = open_frame(frame, frame_options, source if is_sliced else None)
    reader.row_coordinates, read_names = feature_coordinates[0], set(reader.column_names or ())
    if options.get("id_column") is not None or reader.row_id_name != str(frame.index.name):
        reader.row_coordinates = None
    reader.column_coordinates = feature_coordinates[1] and tuple(
        item._replace(labels=tuple(compress(item.labels, (name in read_names for name in column_names))))
        for item in feature_coordinates[1]
    )
    reader.vector_names = vector_names
    names = [labels.name for labels in frame.axes[: len(source.sizes)]]
    check_cached_metadata(
        lazy_variables,
        {axis: stored_coordinates[name] for axis, name in enumerate(names) if name in stored_coordinates},
    )

    def check_unchanged() -> None:
        for check in final_checks:
            check()

    reader.add_final_check(check_unchanged)
    return reader


def _decode_values(source: Any, is_array: bool) -> Any:
    """Unpack an object that was opened with mask_and_scale=False."""
    import xarray

    dataset = source.to_dataset(name="__values__") if is_array else source
    if all(_ENCODING_ATTRIBUTES.isdisjoint(variable.attrs) for variable in dataset.variables.values()):
        return source
    dataset = xarray.decode_cf(dataset, concat_characters=False, decode_times=False, decode_timedelta=False)
    return dataset["__values__"].rename(source.name) if is_array else dataset
