"""Writers of a labelled table in each container, and in the spellings of pandas, R, Spark and spreadsheets.

Each takes a frame with a named index and a path without a suffix, and returns a source.
"""

import gzip
from functools import partial

import h5py
import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import scipy.sparse
import xarray as xr


def write_text(
    frame,
    path,
    *,
    suffix=".csv",
    delimiter=",",
    quote="",
    id_name=True,
    row_numbers=False,
    marks=",.",
    number_format="g",
    prefix="",
    line_end="\n",
    ending="",
):
    """id_name is True for the index's name, "" for an empty cell, and None for no cell, as R writes it."""

    def format_number(value):
        return format(value, number_format).translate(str.maketrans(",.", marks))

    names = [*([] if id_name is None else [id_name and frame.index.name]), *frame.columns]
    lines = [[f"{quote}{name}{quote}" for name in ([""] if row_numbers else []) + names]]
    for number, (row_id, row) in enumerate(frame.iterrows(), 1):
        labels = [f"{quote}{label}{quote}" for label in ([number, row_id] if row_numbers else [row_id])]
        cells = map(format_number, row)
        lines.append([*labels, *(f'"{cell}"' if delimiter in cell else cell for cell in cells)])
    data = (prefix + "".join(delimiter.join(line) + line_end for line in lines) + ending).encode()
    path = path.with_suffix(suffix)
    path.write_bytes(gzip.compress(data) if suffix.endswith(".gz") else data)
    return path


def write_with(suffix, write):
    def write_source(frame, path):
        write(frame, path.with_suffix(suffix))
        return path.with_suffix(suffix)

    return write_source


def create_table(frame):
    return pa.Table.from_pandas(frame.reset_index(), preserve_index=False).replace_schema_metadata()


def write_binary_ids(frame, path):
    table = create_table(frame)
    pq.write_table(table.set_column(0, frame.index.name, table[0].cast(pa.binary())), path)


def write_bare_index(frame, path):
    pq.write_table(pa.Table.from_pandas(frame.rename_axis(None)).replace_schema_metadata(), path)


def create_data_array(frame):
    coordinates = {"row": np.array(frame.index, object), "column": np.array(frame.columns, object)}
    return xr.DataArray(frame.to_numpy(), coordinates, name="values")


def write_packed_zarr(frame, path, zarr_format):
    encoding = {"values": {"dtype": "int32", "scale_factor": 0.25, "_FillValue": -(2**31)}}
    create_data_array(frame).to_zarr(path, encoding=encoding, zarr_format=zarr_format, consolidated=False)


def write_hdf5(frame, path):
    with h5py.File(path, "w") as file:
        file["values"], file["rows"], file["columns"] = frame.to_numpy(), list(frame.index), list(frame)


def write_npz(frame, path):
    np.savez(path, values=frame.to_numpy(), rows=list(frame.index), columns=list(frame))


USUAL_SPELLINGS = {
    "pandas frame": lambda frame, path: frame,
    "pandas frame, ID column": lambda frame, path: frame.reset_index(),
    "pandas frame, nullable": lambda frame, path: frame.convert_dtypes(),
    "pandas frame, categorical": lambda frame, path: frame.reset_index().astype("category"),
    "pandas csv": write_with(".csv", pd.DataFrame.to_csv),
    "pandas csv, unnamed index": write_with(".csv", lambda frame, path: frame.rename_axis(None).to_csv(path)),
    "pandas csv, row numbers": write_with(".csv.gz", lambda frame, path: frame.reset_index().to_csv(path)),
    "pandas tsv": write_with(".tsv", partial(pd.DataFrame.to_csv, sep="\t")),
    "pandas parquet": write_with(".parquet", pd.DataFrame.to_parquet),
    "polars frame": lambda frame, path: pl.from_arrow(create_table(frame)),
    "polars csv": write_with(".csv", lambda frame, path: pl.from_arrow(create_table(frame)).write_csv(path)),
    "polars parquet": write_with(
        ".pq", lambda frame, path: pl.DataFrame(create_table(frame)).write_parquet(path)
    ),
    "arrow table": lambda frame, path: create_table(frame),
    "arrow table from pandas": lambda frame, path: pa.Table.from_pandas(frame),
    "arrow stream": lambda frame, path: create_table(frame).to_reader(2),
    "R write.csv": partial(write_text, quote='"', id_name=""),
    "R write.csv, row numbers": partial(write_text, quote='"', row_numbers=True),
    "R write.csv2": partial(write_text, quote='"', id_name="", delimiter=";", marks=".,"),
    "R write.table": partial(write_text, suffix=".txt", quote='"', id_name=None, delimiter=" "),
    "R write.table, tabs": partial(write_text, suffix=".txt", id_name=None, delimiter="\t"),
    "R write.table, decimal comma": partial(write_text, quote='"', id_name=None, delimiter=" ", marks=".,"),
    "Spark csv": partial(write_text, suffix=".csv.gz", number_format="E"),
    "Spark parquet, binary IDs": write_with(".parquet", write_binary_ids),
    "Spark parquet, bare index": write_with(".parquet", write_bare_index),
    "spreadsheet": partial(write_text, prefix="\ufeff", line_end="\r\n", ending=",,\r\n"),
    "spreadsheet, grouped": partial(write_text, number_format=",.2f"),
    "spreadsheet, German": partial(write_text, delimiter=";", marks=".,", number_format=",.2f"),
    "spreadsheet, sep line": partial(write_text, delimiter=";", marks=".,", prefix="sep=;\n"),
    "spreadsheet, tabs": partial(write_text, suffix=".txt", delimiter="\t", line_end="\r\n"),
    "spreadsheet, title": partial(write_text, prefix="Cohort export\n\n"),
    "xarray": lambda frame, path: create_data_array(frame),
    "xarray hdf5": write_with(
        ".h5", lambda frame, path: create_data_array(frame).to_netcdf(path, engine="h5netcdf")
    ),
    "xarray zarr 2": write_with(".zarr", partial(write_packed_zarr, zarr_format=2)),
    "xarray zarr 3": write_with(".zarr", partial(write_packed_zarr, zarr_format=3)),
}
UNUSUAL_SPELLINGS = {
    "unknown ID name": lambda frame, path: write_text(frame.rename_axis("what"), path),
    "unknown ID name, last": write_with(
        ".csv", lambda frame, path: frame.assign(what=frame.index).to_csv(path, index=False)
    ),
    "unknown ID name, row numbers": lambda frame, path: write_text(
        frame.rename_axis("what"), path, row_numbers=True
    ),
    "unquoted decimal comma": partial(write_text, id_name=None, delimiter=" ", marks=".,"),
    "grouped, few decimals": partial(write_text, delimiter=";", marks=".,", number_format=",g"),
    "two header rows": write_with(
        ".csv", lambda frame, path: pd.concat({"v": frame.rename_axis(None)}, axis=1).to_csv(path)
    ),
    "hdf5 with vectors": write_with(".hdf5", write_hdf5),
    "npz with vectors": write_with(".npz", write_npz),
}
UNLABELLED_SPELLINGS = {
    "array": lambda frame, path: frame.to_numpy(),
    "list": lambda frame, path: frame.to_numpy().tolist(),
    "npy": write_with(".npy", lambda frame, path: np.save(path, frame.to_numpy())),
    "sparse": lambda frame, path: scipy.sparse.csc_array(frame.to_numpy()),
    "sparse npz": write_with(
        ".npz", lambda frame, path: scipy.sparse.save_npz(path, scipy.sparse.csr_array(frame.to_numpy()))
    ),
}
