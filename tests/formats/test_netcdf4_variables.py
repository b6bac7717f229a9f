"""An open netCDF4 variable has the values and the labels of its file, on any thread."""

import subprocess
import sys

import dask.array
import netCDF4
import numpy as np
import pytest
import xarray as xr

from privmm.errors import InvalidInputError
from tests.formats.reading import read_matrix
from tests.formats.test_container_labels import IDS, NAMES, UNDECLARED, VALUES, read_labels

CONCURRENT_READS = """
import sys
from concurrent.futures import ThreadPoolExecutor
import netCDF4, numpy, xarray
from tests.formats.reading import read_matrix

values = numpy.arange(20_000).reshape(200, 100)
array = xarray.DataArray(values, {"p": numpy.arange(200) + 7}, ("p", "f"), "x")
paths = [f"{sys.argv[1]}/{index}.nc" for index in range(4)]
for path in paths:
    array.to_netcdf(path, engine="netcdf4", encoding={"x": {"zlib": True, "chunksizes": (5, 5)}})
sources = [netCDF4.Dataset(path)["x"] for path in paths]
with ThreadPoolExecutor(4) as executor:
    assert all(rows == values.tolist() for rows, _ in executor.map(read_matrix, sources * 20))
"""
READS_OF_OPEN_TEXT = """
import sys
from concurrent.futures import ThreadPoolExecutor
import h5py, xarray
from tests.formats.reading import read_matrix

path = f"{sys.argv[1]}/a.h5"
xarray.DataArray([[1, 2]], {"p": ["p1"], "f": ["age", "sbp"]}, name="x").to_netcdf(path, engine="netcdf4")
coordinate = h5py.File(path)["f"]
with ThreadPoolExecutor(4) as executor:
    assert all(matrix.column_names == ["age", "sbp"] for _, matrix in executor.map(read_matrix, [path] * 40))
"""


@pytest.fixture
def file(tmp_path):
    with netCDF4.Dataset(tmp_path / "a.nc", "w") as file:
        create_dimensions(file)
        yield file


def create_dimensions(group):
    group.createDimension("patient", 3)
    group.createDimension("feature", 2)


def create_text(group, name, dimension, labels):
    group.createVariable(name, str, (dimension,))[:] = np.array(labels)


def create_matrix(group, **options):
    variable = group.createVariable("x", "i2", ("patient", "feature"), **options)
    variable[:] = VALUES
    return variable


@pytest.mark.parametrize("script", [CONCURRENT_READS, READS_OF_OPEN_TEXT], ids=["variables", "open_text"])
def test_concurrent_reads_give_the_stored_values(tmp_path, script):
    """A child process runs them, because a race in the C library may crash it."""
    subprocess.run([sys.executable, "-c", script, tmp_path], check=True, timeout=100)


def test_packing_and_fill_value_apply_whatever_the_mode_of_the_variable(file):
    variable = create_matrix(file, fill_value=-999)
    variable[0, 0], variable.scale_factor = -999, 2.0
    variable.set_auto_maskandscale(False)
    assert read_matrix(variable, fill_missing=9)[0][0] == [9, 2 * VALUES[0, 1]]
    assert read_matrix(variable, raw_values=True)[0][0] == variable[0].tolist() == [-999, VALUES[0, 1]]


def test_dask_array_keeps_its_mask():
    with pytest.raises(InvalidInputError, match="missing value"):
        read_matrix(dask.array.from_array(np.ma.masked_equal(VALUES, VALUES[0, 0]), 2, asarray=False))


@pytest.mark.parametrize("has_own_dimensions", [False, True])
def test_coordinates_of_an_ancestor_group_need_the_options(file, has_own_dimensions):
    create_text(file, "patient", "patient", IDS)
    create_text(file, "feature", "feature", NAMES)
    group = file.createGroup("north")
    if has_own_dimensions:
        create_dimensions(group)
    variable = create_matrix(group)
    assert read_labels(variable) == (UNDECLARED, UNDECLARED)
    assert read_labels(variable, row_ids="patient", column_names="/feature") == (IDS, NAMES)


@pytest.mark.parametrize("is_global", [False, True])
def test_attribute_labels_the_features_only_through_the_option(file, is_global):
    variable = create_matrix(file)
    variable.long_name = ["Age in years", "Systolic pressure"]
    (file if is_global else variable).analytes = NAMES
    assert "'analytes'" in read_matrix(variable)[1].refusals.undeclared_columns
    assert read_labels(variable, column_names="analytes")[1] == NAMES


def test_unwritten_cells_are_missing(file):
    variable = file.createVariable("x", "i2", ("patient", "feature"), chunksizes=(1, 2))
    variable[:2] = VALUES[:2]
    with pytest.raises(InvalidInputError, match=r"row 2.*missing value"):
        read_matrix(variable)
    with pytest.raises(InvalidInputError, match=r"require_all_chunks.*path"):
        read_matrix(variable, fill_missing=0, require_all_chunks=True)


def test_packed_minimum_that_equals_the_default_fill_value_needs_the_loaded_array(tmp_path):
    """A cell that was never written has the same bytes."""
    with netCDF4.Dataset(tmp_path / "a.nc", "w") as file:
        create_dimensions(file)
        variable = create_matrix(file)
        variable[0, 0], variable.scale_factor = -32767, 2.0
    with pytest.raises(InvalidInputError, match=r"row 0, column 0.*missing value"):
        read_matrix(tmp_path / "a.nc")
    assert read_matrix(xr.load_dataarray(tmp_path / "a.nc"))[0][0][0] == -65534
