"""Writes a labelled matrix in each format, with its labels in each location that the format offers.

A writer takes a DataFrame with a named index, a path without a suffix and a generator. It returns the
source, and the reader options that declare where the labels are.
"""

import h5py
import numpy as np
import polars as pl
import pyarrow as pa
import xarray as xr
import zarr

ROW_VECTOR_NAMES = ["row_ids", "index", "obs", "sample_ids", "itemid", "order"]
COLUMN_VECTOR_NAMES = ["feature_names", "columns", "var", "analytes", "concept", "rank"]


def choose_item(generator, items):
    return items[generator.integers(len(items))]


def move_row_ids(frame, generator, locations=("named index", "unnamed index", "column")):
    """Return the table, whether its index holds the row IDs, and their name or None."""
    location = choose_item(generator, locations)
    if location == "column":
        table = frame.reset_index(drop=True)
        table.insert(int(generator.integers(frame.shape[1] + 1)), frame.index.name, frame.index.to_list())
        return table, False, frame.index.name
    if location == "named index":
        return frame, True, frame.index.name
    return frame.rename_axis(None), True, None


def write_text(frame, path, generator):
    table, has_index, id_name = move_row_ids(frame, generator)
    delimiter, encoding = choose_item(generator, ",;\t"), choose_item(generator, ["utf-8", "utf-8-sig"])
    preamble = choose_item(generator, ["", "", "Exported in March\n", "# source,EHR\n"])
    text = preamble + table.to_csv(sep=delimiter, index=has_index)
    (path := path.with_suffix(".csv")).write_text(text, encoding)
    return path, {"header": True, "skip_rows": preamble.count("\n"), "id_column": id_name or 0}


def write_parquet(frame, path, generator):
    table, has_index, id_name = move_row_ids(frame, generator, ("named index", "column"))
    table.rename(columns=str).to_parquet(path := path.with_suffix(".parquet"), index=has_index)
    return path, {"id_column": id_name}


def write_parquet_directory(frame, path, generator):
    """The second part has its columns in another order."""
    table, _, id_name = move_row_ids(frame.rename(columns=str), generator, ("column",))
    path.mkdir()
    table.iloc[:1].to_parquet(path / "part-00000.parquet", index=False)
    column_order = generator.permutation(table.shape[1])
    table.iloc[1:, column_order].to_parquet(path / "part-00001.parquet", index=False)
    return path, {"id_column": id_name}


def create_pandas_frame(frame, path, generator):
    table, _, id_name = move_row_ids(frame, generator, ("named index", "column"))
    return table, {"id_column": id_name}


def create_arrow_table(frame, path, generator):
    table, _, id_name = move_row_ids(frame.rename(columns=str), generator, ("column",))
    return choose_item(generator, [pa.table, pl.DataFrame])(table.to_dict("list")), {"id_column": id_name}


def name_vectors(frame, generator):
    """Return the label vectors by name, and the options that name them."""
    row_name = choose_item(generator, [frame.index.name, *ROW_VECTOR_NAMES])
    column_name = choose_item(generator, COLUMN_VECTOR_NAMES)
    vectors = {row_name: np.array(frame.index.to_list()), column_name: np.array(frame.columns.to_list())}
    return vectors, {"row_ids": row_name, "column_names": column_name}


def list_labels(frame):
    return {"row_ids": frame.index.to_list(), "column_names": frame.columns.to_list()}


def write_npz(frame, path, generator):
    vectors, options = name_vectors(frame, generator)
    np.savez(path := path.with_suffix(".npz"), X=frame.to_numpy(), **vectors)
    return path, options


def write_hdf5(frame, path, generator):
    vectors, options = name_vectors(frame, generator)
    location = choose_item(generator, ["vector", "dimension scale", "attribute", "file attribute"])
    with h5py.File(path := path.with_suffix(".h5"), "w") as file:
        matrix = file.create_dataset("X", data=frame.to_numpy())
        for axis, (name, labels) in enumerate(vectors.items()):
            target = {"attribute": matrix.attrs, "file attribute": file.attrs}.get(location, file)
            target[name] = labels.astype("S") if labels.dtype.kind == "U" else labels
            if location == "dimension scale":
                file[name].make_scale(name)
                matrix.dims[axis].attach_scale(file[name])
    return path, list_labels(frame) if "attribute" in location else options


def write_zarr_group(frame, path, generator):
    vectors, options = name_vectors(frame, generator)
    location = choose_item(generator, ["vector", "attribute", "group attribute"])
    group = zarr.open_group(path := path.with_suffix(".zarr"), mode="w")
    matrix = group.create_array("X", data=frame.to_numpy())
    for name, labels in vectors.items():
        if location == "vector":
            dtype = str if labels.dtype.kind == "U" else labels.dtype
            group.create_array(name, shape=labels.shape, dtype=dtype)[:] = labels
        else:
            (matrix if location == "attribute" else group).attrs[name] = labels.tolist()
    source = choose_item(generator, [path, matrix])
    return source, options if location == "vector" and source is path else list_labels(frame)


def create_data_array(frame, path, generator):
    vectors, options = name_vectors(frame, generator)
    location = choose_item(generator, ["dimension", "auxiliary", "auxiliary with counter", "attribute"])
    if location == "dimension":
        return xr.DataArray(frame.to_numpy(), coords=vectors, dims=list(vectors)), options
    array = xr.DataArray(frame.to_numpy(), dims=("y", "x"))
    for dimension, (name, labels) in zip(array.dims, vectors.items(), strict=True):
        if location == "attribute":
            array.attrs[name] = labels.tolist()
        else:
            array.coords[name] = (dimension, labels)
        if location == "auxiliary with counter":
            array.coords[dimension] = np.arange(len(labels))
    return array, list_labels(frame) if location == "attribute" else options


def write_xarray_store(frame, path, generator):
    array, options = create_data_array(frame, path, generator)
    dataset = array.to_dataset(name="X")
    if generator.integers(2):
        dataset.to_zarr(path := path.with_suffix(".zarr"), zarr_format=2)
    else:
        dataset.to_netcdf(path := path.with_suffix(".h5"), engine="h5netcdf")
    return path, options


WRITERS = [
    write_text,
    write_parquet,
    write_parquet_directory,
    create_pandas_frame,
    create_arrow_table,
    write_npz,
    write_hdf5,
    write_zarr_group,
    create_data_array,
    write_xarray_store,
]
