"""Selection of the reader for an object or a path."""

import math
import os
import shutil
import tempfile
from contextlib import ExitStack, suppress
from io import BufferedIOBase
from typing import Any, BinaryIO, Unpack, cast

import numpy as np

from privmm.client.arguments import check_bit_count, check_flag
from privmm.client.formats.arrays import NpyStream, open_array, open_sequence
from privmm.client.formats.columns import find_unused_names
from privmm.client.formats.data_arrays import open_xarray
from privmm.client.formats.extras import import_extra
from privmm.client.formats.hdf5_files import open_hdf5, open_hdf5_dataset
from privmm.client.formats.label_options import apply_label_options, drop_labels
from privmm.client.formats.locations import FileStatus, Location, parse_location
from privmm.client.formats.missing import FillValue, parse_fill_value
from privmm.client.formats.names import (
    DefaultNames,
    check_unique_names,
)
from privmm.client.formats.netcdf_variables import open_h5netcdf_variable, open_netcdf4_variable
from privmm.client.formats.npz_files import open_npz, open_sparse
from privmm.client.formats.options import ReadOptions, ReadSettings
from privmm.client.formats.partitions import PartitionedTable
from privmm.client.formats.pass_checks import add_competing_id_check, add_row_count_check, add_sha256_check
from privmm.client.formats.source import READ_SIZE_BYTES, MatrixReader, MatrixSource, translate_read_errors
from privmm.client.formats.streams import SpooledStream, is_stream
from privmm.client.formats.suffixes import (
    HDF5_SUFFIXES,
    INPUT_SUFFIXES,
    PARQUET_SUFFIXES,
    TEXT_SUFFIXES,
    get_suffix,
)
from privmm.client.formats.values import MAX_FRACTIONAL_BITS, MAX_VALUE_BITS, FloatConverter, ValueConverter
from privmm.client.formats.zarr_groups import open_zarr, open_zarr_array
from privmm.errors import InvalidInputError

_LABEL_ATTRIBUTES = ("columns", "column_names", "colnames", "var_names", "coords", "to_pandas")


def open_source(
    source: object,
    *,
    value_bits: int | None = None,
    fractional_bits: int | None = None,
    converter: ValueConverter | None = None,
    **options: Unpack[ReadSettings],
) -> MatrixSource:
    """Open an array-like, a SciPy sparse matrix, a frame, an Arrow table, a path or a URL for one pass.

    Args:
        value_bits: Enforced bound on the fixed-point integers, sign included. The default is the
            dtype's width plus fractional_bits, capped at 64; it never depends on the values.
        fractional_bits: Every value, integers included, is multiplied by 2**fractional_bits and
            rounded, ties to even. With None, every value must be a whole number.
        converter: Replaces the conversion to fixed point.
    """
    value_bits = check_bit_count("value_bits", value_bits, 1, MAX_VALUE_BITS)
    fractional_bits = check_bit_count("fractional_bits", fractional_bits, 0, MAX_FRACTIONAL_BITS)
    if unknown_names := sorted(options.keys() - ReadSettings.__annotations__.keys()):
        raise InvalidInputError(
            f"Unknown reader option {unknown_names[0]!r}. Use {', '.join(ReadOptions.__annotations__)}."
        )
    for name in (
        "header",
        "row_names",
        "skip_empty_rows",
        "raw_values",
        "allow_duplicate_ids",
        "require_all_chunks",
    ):
        check_flag(name, options.get(name))
    fill_value = read_fill_value(options.get("fill_missing"))
    if fractional_bits:
        options["expects_decimals"] = True
    status: FileStatus | None = None
    source = parse_location(source) if isinstance(source, str | os.PathLike) else source
    description = str(source) if isinstance(source, Location) else f"the {type(source).__name__}"
    source = SpooledStream(source) if is_stream(source) else source
    needs_dtype_bits = not (value_bits or converter)

    def open_reader(options: ReadSettings, resources: ExitStack) -> MatrixReader:
        if isinstance(source, Location):
            return _open_location(source, status, options, resources, needs_dtype_bits)
        return _open_object(source, options)

    with ExitStack() as resources:
        with translate_read_errors(description):
            status = source.get_status() if isinstance(source, Location) else None
            if options.get("long") is None:
                reader = open_reader(options, resources)
            else:
                from privmm.client.formats.long_tables import LongTable  # It imports pyarrow.

                reader = LongTable(open_reader, {**options, "fill_missing": fill_value}).create_reader()
        apply_label_options(reader, options)
        if options.get("row_count") is not None:
            add_row_count_check(reader, options["row_count"])
        if options.get("sha256") is not None:
            add_sha256_check(reader, status, options["sha256"])
        has_unproven_ids = reader.unproven_rows and (reader.row_ids is not None or reader.has_default_index)
        if has_unproven_ids and reader.column_count > 1 and options.get("is_weights", True):
            add_competing_id_check(reader)
        reader.fill_value = fill_value
        if reader.column_names and not isinstance(reader.column_names, DefaultNames):
            reader.unused_names = find_unused_names(reader.column_names, options)
        for number in fill_value.values() if isinstance(fill_value, dict) else [fill_value or 0]:
            reader.dtype_bits = max(reader.dtype_bits, math.ceil(abs(number)).bit_length() + 1)
        default_bits = min(reader.dtype_bits + (fractional_bits or 0), MAX_VALUE_BITS)
        converter = converter or ValueConverter(value_bits or default_bits, fractional_bits)
        opened = MatrixSource(reader, converter, resources.pop_all())
    drop_labels(opened, options)
    return opened


def read_fill_value(value: Any) -> FillValue:
    """Like `parse_fill_value`, but `value` may also be the path of a table."""
    if isinstance(value, str | os.PathLike) and get_suffix(value):
        with open_source(value, converter=FloatConverter(), is_weights=True) as table:
            rows = [row for block in table.iterate_blocks(1024) for row in block.tolist()]
        if table.row_ids is None or table.column_count != 1 or table.refusals.unproven_columns:
            raise InvalidInputError(
                f"fill_missing needs a header of text, a column of names and one of numbers in {value}."
            )
        check_unique_names(table.row_ids, "name in fill_missing")
        value = {name: number for name, [number] in zip(table.row_ids, rows, strict=True)}
    return parse_fill_value(value)


def _open_object(source: Any, options: ReadSettings) -> MatrixReader:
    # The class names its library. sys.modules may hold one that another thread is still importing.
    classes = {(base.__module__.partition(".")[0], base.__name__) for base in type(source).__mro__}
    library_names = {library_name for library_name, _ in classes}
    if "xarray" in library_names:
        return open_xarray(source, options)
    if ("pandas", "NDFrame") in classes:
        import pandas

        from privmm.client.formats.frames import open_frame

        return open_frame(pandas.DataFrame(source), options)
    if isinstance(source, SpooledStream) or hasattr(source, "__arrow_c_stream__"):
        from privmm.client.formats.tables import open_arrow_stream, open_arrow_table

        return (open_arrow_stream if isinstance(source, SpooledStream) else open_arrow_table)(source, options)
    if ("h5py", "Dataset") in classes:
        return open_hdf5_dataset(source, options)
    if "zarr" in library_names and hasattr(source, "dtype"):
        return open_zarr_array(source, options)
    if ("h5netcdf", "BaseVariable") in classes:
        return open_h5netcdf_variable(source, options)
    if ("netCDF4", "Variable") in classes:
        return open_netcdf4_variable(source, options)
    if any(hasattr(type(source), name) for name in _LABEL_ATTRIBUTES) or hasattr(source, "columns"):
        raise InvalidInputError(
            f"The {type(source).__name__} has labels that privmm cannot read. "
            "Convert it to a pandas or Polars DataFrame, or to an Arrow table."
        )
    if "scipy" in library_names and import_extra("scipy.sparse", "sparse").issparse(source):
        return open_sparse(source)
    if isinstance(getattr(source, "dtype", None), np.dtype) and hasattr(source, "__getitem__"):
        return open_array(source)
    return open_sequence(source)


def _open_location(
    location: Location,
    status: FileStatus | None,
    options: ReadSettings,
    resources: ExitStack,
    needs_dtype_bits: bool,
) -> MatrixReader:
    if get_suffix(location) == ".zarr" and (status or location.is_directory() or location.is_remote):
        statuses, reader = _list_statuses(location), open_zarr(location, options)
    elif status:
        statuses, reader = {status: status.modified_at}, _open_file(status, options, resources)
    elif location.is_directory():
        return PartitionedTable(location, options, _open_table).create_reader(needs_dtype_bits)
    else:
        raise InvalidInputError(f"{location} does not exist.")

    def check_unchanged() -> None:
        if _list_statuses(location) != statuses:
            raise InvalidInputError(f"{location} changed while it was read. Wait for its writer.")

    reader.add_final_check(check_unchanged)
    return reader


def _list_statuses(location: Location) -> dict[FileStatus, int | None]:
    """Return the status of each file, with its `modified_at`."""
    with suppress(FileNotFoundError, PermissionError):  # A server need not list a Zarr array's chunks.
        return {status: status.modified_at for status in location.list_files()}
    return {}


def _open_file(status: FileStatus, options: ReadSettings, resources: ExitStack) -> MatrixReader:
    location, suffix, description = status.location, get_suffix(status.location), str(status.location)

    def open_seekable() -> BinaryIO:
        """A format that needs many small reads in any order is downloaded first."""
        file = resources.enter_context(location.open_input(status))
        if not location.is_remote:
            return file
        copy = resources.enter_context(tempfile.TemporaryFile())  # noqa: SIM115
        shutil.copyfileobj(file, copy, READ_SIZE_BYTES)
        copy.seek(0)
        return copy

    if suffix == ".npy":
        stream = NpyStream(cast(BufferedIOBase, resources.enter_context(location.open_input(status))))
        if stream.is_column_major and location.is_remote:
            stream = NpyStream(cast(BufferedIOBase, open_seekable()))
        return stream.open_matrix(description)
    if suffix == ".npz":
        return open_npz(description, open_seekable(), options, resources)
    if suffix in HDF5_SUFFIXES:
        return open_hdf5(
            description, open_seekable() if location.is_remote else description, options, resources
        )
    if suffix in (*PARQUET_SUFFIXES, *TEXT_SUFFIXES):
        return _open_table(status, options, resources)
    raise InvalidInputError(
        f"{location} has an unsupported suffix. Use one of {', '.join(INPUT_SUFFIXES)}. "
        "Save a spreadsheet as CSV."
    )


def _open_table(status: FileStatus, options: ReadSettings, resources: ExitStack) -> MatrixReader:
    # These modules import pyarrow, which the other formats do not need.
    from privmm.client.formats.parquet import open_parquet
    from privmm.client.formats.text.reader import open_text

    is_text = get_suffix(status.location) in TEXT_SUFFIXES  # A Parquet part may have any suffix, or none.
    return (open_text if is_text else open_parquet)(status, options, resources)
