"""Arrays, sparse matrices and containers apply an option or refuse it, and lose none of their values."""

import numpy as np
import pytest
import scipy.sparse
import xarray as xr

from privmm.client.formats import open_source
from privmm.client.formats.values import FloatConverter
from privmm.errors import InvalidInputError
from tests.formats.reading import read_matrix

VALUES = np.array([[1.0, np.nan, 3.0], [4.0, np.nan, 6.0]])
NAMES = ["age", "se", "bmi"]


@pytest.fixture(params=["array", "list", "sparse", "npy", "npz", "nc", "zarr"])
def array_source(request, tmp_path):
    """VALUES, and the options that name its columns."""
    path, data_array = tmp_path / f"a.{request.param}", xr.DataArray(VALUES, {"c": NAMES}, ["r", "c"], "x")
    match request.param:
        case "npy":
            np.save(path, VALUES)
        case "npz":
            np.savez(path, x=VALUES)
        case "nc":
            data_array.to_netcdf(path, engine="h5netcdf")
        case "zarr":
            data_array.to_zarr(path, zarr_format=2)
        case kind:
            path = {"array": VALUES, "list": VALUES.tolist(), "sparse": scipy.sparse.csr_array(VALUES)}[kind]
    return path, {} if request.param in ("nc", "zarr") else {"column_names": NAMES}


@pytest.mark.parametrize("key", ["se", 1])
def test_ignore_columns_applies_to_any_array(array_source, key):
    source, options = array_source
    rows, matrix = read_matrix(source, ignore_columns=[key], **options)
    assert (rows, matrix.column_names) == ([[1, 3], [4, 6]], ["age", "bmi"])
    for absent_key in (3, "sE"):
        with pytest.raises(InvalidInputError, match=f"has no column {absent_key!r}"):
            read_matrix(source, ignore_columns=[absent_key], **options)


def test_bare_array_accepts_the_names_of_other_tables():
    assert read_matrix(VALUES, ignore_columns=["1", "site"])[0] == [[1, 3], [4, 6]]


@pytest.mark.parametrize("key", ["age", 0])
def test_id_column_is_refused_for_a_column_of_an_array(array_source, key):
    source, options = array_source
    with pytest.raises(InvalidInputError, match=r"id_column is for tables.*row_ids.*ignore_columns"):
        read_matrix(source, id_column=key, **options)
    for id_column in (False, "name_for_a_table"):
        assert len(read_matrix(source, id_column=id_column, fill_missing=0, **options)[0]) == 2


@pytest.mark.parametrize("coordinates", [{"r": ["b", "a"]}, {}], ids=["named", "bare"])
def test_ignore_columns_keeps_the_rows_of_a_data_array(coordinates):
    source = xr.DataArray(VALUES, {"c": NAMES, **coordinates}, ["r", "c"])
    matrix = read_matrix(source, ignore_columns=["se"])[1]
    assert not matrix.has_default_index
    assert matrix.get_weight_axis().labels == (("b", "a") if coordinates else None)


def test_appended_arrays_are_refused(tmp_path):
    with open(tmp_path / "a.npy", "wb") as file:
        np.save(file, np.eye(2))
        np.save(file, np.eye(2))
    with pytest.raises(InvalidInputError, match=r"bytes after its array of shape \(2, 2\)"):
        read_matrix(tmp_path / "a.npy")


@pytest.fixture(params=["coo", "csr", "csc", "coo.npz", "csr.npz"])
def create_repeated_entries(request, tmp_path):
    """Return a matrix of shape (2, 2), whose cell (0, 0) has all the given entries."""

    def create(entries):
        zeros, layout = np.zeros(len(entries), int), request.param[:3]
        components = (
            (entries, (zeros, zeros)) if layout == "coo" else (entries, zeros, [0, *[len(zeros)] * 2])
        )
        matrix = getattr(scipy.sparse, f"{layout}_array")(components, shape=(2, 2))
        if request.param == layout:
            return matrix
        scipy.sparse.save_npz(tmp_path / request.param, matrix)
        return tmp_path / request.param

    return create


def test_repeated_boolean_entries_are_ambiguous(create_repeated_entries):
    with pytest.raises(InvalidInputError, match=r"boolean cell.*sum_duplicates"):
        read_matrix(create_repeated_entries(np.ones(3, bool)), value_bits=16)


def test_repeated_sparse_entries_do_not_wrap(create_repeated_entries):
    source = create_repeated_entries(np.ones(200, np.int8))
    with pytest.raises(InvalidInputError, match=r"200.*value_bits"):
        read_matrix(source)
    assert read_matrix(source, value_bits=16)[0] == [[200, 0], [0, 0]]


def test_repeated_sparse_entries_beyond_their_dtype(create_repeated_entries):
    assert read_matrix(create_repeated_entries(np.array([2**62, 1])))[0][0][0] == 2**62 + 1
    with pytest.raises(InvalidInputError):
        read_matrix(create_repeated_entries(np.full(4, 2**62)))
    source = create_repeated_entries(np.array([2**24, 1], np.float32))
    with open_source(source, converter=FloatConverter()) as matrix:
        assert matrix.read_first_rows(1)[0, 0] == 2**24 + 1
