"""Readers of .npz files, and of the SciPy sparse matrices that they may hold."""

import zipfile
from collections.abc import Mapping
from contextlib import ExitStack
from functools import cache
from typing import Any, BinaryIO

import numpy as np
from numpy.typing import NDArray

from privmm.client.formats.arrays import NpyStream, create_slice_reader
from privmm.client.formats.containers import Container, add_labels, get_vector_length, select_dataset
from privmm.client.formats.extras import import_extra
from privmm.client.formats.options import ReadSettings
from privmm.client.formats.source import MatrixReader
from privmm.errors import FailureKind, InvalidInputError

_SPARSE_COMPONENTS = ("data", "indices", "indptr", "offsets", "coords", "row", "col")
_SPARSE_METADATA = ("format", "shape", "_is_array")


def open_npz(description: str, file: BinaryIO, options: ReadSettings, resources: ExitStack) -> MatrixReader:
    archive = resources.enter_context(zipfile.ZipFile(file))
    members = {
        name.removesuffix(".npy"): NpyStream(resources.enter_context(archive.open(name)))
        for name in archive.namelist()
        if name.endswith(".npy")
    }
    if {"format", "shape", "data"} <= members.keys():
        matrix_names = [*_SPARSE_COMPONENTS, *_SPARSE_METADATA]
        reader = _open_sparse_members(description, members)
    else:
        matrix_names = [select_dataset(description, members, options)]
        reader = members[matrix_names[0]].open_matrix(description, spool_resources=resources)
    names = (name.removesuffix(".npy") for name in archive.namelist())
    lengths = {name: get_vector_length(members.get(name)) for name in names if name not in matrix_names}

    @cache  # A stream is read once, but both options may name it.
    def open_vector(name: str) -> Any:
        return members[name].read_array() if name in members else None

    return add_labels(reader, Container(lengths, open_vector, is_fully_listed=True), options)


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
            f"{description} is corrupt: indptr does not match data. Save the matrix again.",
            kind=FailureKind.UNREADABLE,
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
    rows = _sum_duplicates(matrix) if matrix.format == "coo" else matrix.tocsr()
    return create_slice_reader(
        description, matrix.shape, matrix.dtype, lambda start, stop: _densify(rows[start:stop])
    )


def _densify(rows: Any) -> NDArray[Any]:
    rows.check_format(full_check=True)  # toarray does not check the range of indices.
    return np.asarray((rows if rows.has_canonical_format else _sum_duplicates(rows)).toarray())


def _sum_duplicates(matrix: Any) -> Any:
    """Return `matrix` as CSR. SciPy would sum a cell's entries in their dtype, which wraps or rounds."""
    rows = matrix.tocsr(copy=True)
    rows.sum_duplicates()
    if rows.nnz == matrix.nnz:
        return rows
    if matrix.dtype == bool:
        raise InvalidInputError(
            "The sparse matrix repeats a boolean cell, which is 1 or a count. Call sum_duplicates() for 1, "
            "or create the matrix from integers for counts."
        )
    entries = matrix.tocoo(copy=True)
    entries.data = entries.data.astype(np.longdouble)  # Its significand has at least 64 bits.
    rows = entries.tocsr()
    is_integer = matrix.dtype.kind in "iu" and (np.abs(rows.data) < 2.0**63).all()
    return rows.astype(np.int64 if is_integer else np.float64)
