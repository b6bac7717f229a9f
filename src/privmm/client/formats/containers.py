"""Readers of the formats that hold named arrays: HDF5, Zarr and .npz."""

import posixpath
import zipfile
from collections.abc import Mapping, Sequence
from contextlib import ExitStack
from io import BufferedIOBase
from typing import Any, BinaryIO, cast

import numpy as np
from numpy.typing import NDArray

from privmm.client.formats.arrays import NpyStream, create_slice_reader
from privmm.client.formats.datasets import check_chunks, open_dataset
from privmm.client.formats.extras import import_extra
from privmm.client.formats.locations import Location
from privmm.client.formats.names import check_label_count, format_names, format_row_ids
from privmm.client.formats.options import ReadOptions
from privmm.client.formats.source import MatrixReader
from privmm.errors import InvalidInputError

_DIMENSION_ATTRIBUTES = ("_ARRAY_DIMENSIONS", "DIMENSION_LABELS", "DIMENSION_LIST")
_SPARSE_COMPONENTS = ("data", "indices", "indptr", "offsets", "coords", "row", "col")
_NETCDF_PLACEHOLDER = "This is a netCDF dimension but not a netCDF variable"


def open_hdf5(
    description: str, source: str | BinaryIO, options: ReadOptions, resources: ExitStack
) -> MatrixReader:
    h5py = import_extra("h5py", "hdf5")
    file = resources.enter_context(h5py.File(source, "r"))
    names: list[str] = []
    file.visit(names.append)
    members = {name: file[name] for name in names}
    if any("pandas_type" in member.attrs for member in members.values()):
        raise InvalidInputError(
            f"{description} is a pandas HDFStore. Pass pandas.read_hdf(path), or use Parquet."
        )
    return open_member(description, members[_select_dataset(description, members, options)], members, options)


def open_zarr(location: Location, options: ReadOptions) -> MatrixReader:
    zarr = import_extra("zarr", "zarr")
    description = str(location)
    node = zarr.open(description, mode="r")
    if not isinstance(node, zarr.Group):
        return open_member(description, node, {}, options)
    members = dict(sorted(node.members(max_depth=None)))
    return open_member(description, members[_select_dataset(description, members, options)], members, options)


def open_member(
    description: str, array: Any, members: Mapping[str, Any], options: ReadOptions
) -> MatrixReader:
    """Open an HDF5 dataset or a Zarr array, with the labels in other members and in its attributes."""
    reader = open_dataset(array, description, options)
    attributes = {name: value for name, value in array.attrs.items() if name not in _DIMENSION_ATTRIBUTES}
    vectors = {name: np.array(value, object) for name, value in attributes.items()} | dict(members)
    _add_labels(reader, vectors, _get_coordinates(array, members), options)
    return reader


def _get_coordinates(array: Any, members: Mapping[str, Any]) -> list[Any]:
    """Return the vector that the format attaches to each axis, or None."""
    if hasattr(array, "dims"):
        scales = [next(iter(dimension.values()), None) for dimension in array.dims]
        return [
            None if scale is None or _NETCDF_PLACEHOLDER in str(scale.attrs.get("NAME")) else scale
            for scale in scales
        ]
    names = array.attrs.get("_ARRAY_DIMENSIONS") or getattr(array.metadata, "dimension_names", None)
    return [
        members.get(posixpath.join(posixpath.dirname(array.path), name or "/")) for name in names or ("", "")
    ]


def _add_labels(
    reader: MatrixReader, members: Mapping[str, Any], coordinates: Sequence[Any], options: ReadOptions
) -> None:
    """Label each axis with the vector that an option names, its coordinate, or text of its length."""
    vectors = {
        name: member for name, member in members.items() if len(getattr(member, "shape", None) or ()) == 1
    }
    reader.vector_names = set(vectors)
    choices = {"row_ids": options.get("row_ids"), "column_names": options.get("column_names")}
    selected = [
        coordinate if choice is None else vectors.get(choice) if isinstance(choice, str) else None
        for choice, coordinate in zip(choices.values(), coordinates, strict=True)
    ]
    is_square = reader.row_count == reader.column_count
    for axis, (option_name, length) in enumerate(
        zip(choices, (reader.row_count, reader.column_count), strict=True)
    ):
        vector = selected[axis]
        if vector is None and choices[option_name] is None:
            names = [
                name
                for name, other in vectors.items()
                if other.shape == (length,) and other.dtype.kind in "OSTU" and length
                if not any(_is_same_vector(other, used) for used in selected)
                and isinstance(other[:1].tolist()[0], str | bytes)
            ]
            if len(names) > 1 or (names and is_square):
                raise InvalidInputError(
                    f"{reader.description} holds text that may label axis {axis}: {format_names(names)}. "
                    f"Set {option_name} to the name of its labels, or to False."
                )
            vector = vectors[names[0]] if names else None
        if vector is not None:
            check_chunks(vector, reader.description, options)
            labels = format_row_ids(reader.description, vector[:].tolist())
            check_label_count(reader.description, option_name, labels, length or 0)
            setattr(reader, option_name, labels)


def _is_same_vector(first: Any, second: Any) -> bool:
    return first is second or getattr(first, "name", 0) == getattr(second, "name", 1)


def open_npz(description: str, file: BinaryIO, options: ReadOptions, resources: ExitStack) -> MatrixReader:
    archive = resources.enter_context(zipfile.ZipFile(file))
    names = [name.removesuffix(".npy") for name in archive.namelist() if name.endswith(".npy")]

    members = {
        name: NpyStream(cast(BufferedIOBase, resources.enter_context(archive.open(f"{name}.npy"))))
        for name in names
    }
    if {"format", "shape", "data"} <= members.keys():
        reader = _open_sparse_members(description, members)
    else:
        reader = members[_select_dataset(description, members, options)].open_matrix(description)
    vectors = {
        name: member.read_array()
        for name, member in members.items()
        if len(member.shape) == 1
        if member.dtype.kind in "SU"
        or any(name == value for value in options.values() if isinstance(value, str))
    }
    _add_labels(reader, vectors, [None, None], options)
    return reader


def _open_sparse_members(description: str, members: Mapping[str, NpyStream]) -> MatrixReader:
    sparse = import_extra("scipy.sparse", "sparse")
    layout, shape = members["format"].read_array().astype(str), tuple(members["shape"].read_array().tolist())
    if layout != "csr":  # scipy.sparse.load_npz would parse the headers with NumPy.
        arrays = [members[name].read_array() for name in _SPARSE_COMPONENTS if name in members]
        components = (arrays[0], tuple(arrays[1:])) if "row" in members else tuple(arrays)
        return open_sparse(getattr(sparse, f"{layout}_array")(components, shape=shape), description)
    data, indices, offsets = members["data"], members["indices"], members["indptr"]
    row_offsets = offsets.read_array()
    if row_offsets[0] != 0 or row_offsets[-1] > data.shape[0] or (np.diff(row_offsets) < 0).any():
        raise InvalidInputError(
            f"{description} is corrupt: indptr does not match data. Save the matrix again."
        )

    def read_rows(start: int, stop: int) -> NDArray[Any]:
        block_offsets = row_offsets[start : stop + 1] - row_offsets[start]
        count = int(block_offsets[-1])
        components = (data.read_elements(count), indices.read_elements(count), block_offsets)
        return _densify(sparse.csr_array(components, shape=(stop - start, shape[1])))

    return create_slice_reader(description, shape, data.dtype, read_rows)


def open_sparse(matrix: Any, description: str = "The sparse matrix") -> MatrixReader:
    """Open a SciPy sparse matrix. Any format but CSR is first copied to CSR."""
    if hasattr(matrix, "check_format"):
        matrix.check_format(full_check=True)
    rows = matrix.tocsr()
    return create_slice_reader(
        description, matrix.shape, matrix.dtype, lambda start, stop: _densify(rows[start:stop])
    )


def _densify(rows: Any) -> NDArray[Any]:
    rows.check_format(full_check=True)  # toarray does not check the range of indices.
    return np.asarray(rows.toarray())


def _select_dataset(description: str, members: Mapping[str, Any], options: ReadOptions) -> str:
    dataset = options.get("dataset")
    matrix_names = [
        name for name, member in members.items() if len(getattr(member, "shape", None) or ()) == 2
    ]
    if not matrix_names:
        raise InvalidInputError(f"{description} holds no 2-dimensional array.")
    if dataset is None and len(matrix_names) == 1:
        return matrix_names[0]
    if dataset is not None and dataset.strip("/") in matrix_names:
        return dataset.strip("/")
    problem = "several 2-dimensional arrays" if dataset is None else f"no 2-dimensional array {dataset!r}"
    raise InvalidInputError(
        f"{description} holds {problem}. Set dataset to one of {format_names(matrix_names)}."
    )
