"""An open netCDF4 variable has the values and the labels of its file, on any thread."""

import subprocess
import sys

import dask.array
import netCDF4
import numpy as np
import pytest

from privmm.errors import InvalidInputError
from tests.formats.reading import read_matrix
from tests.formats.test_container_labels import IDS, NAMES, VALUES, read_labels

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
sources = [netCDF4.Dataset(path)["x"] for path in paths[:2]]
sources += [xarray.open_dataarray(paths[2], cache=False), xarray.open_dataarray(paths[3], lock=False)]
with ThreadPoolExecutor(4) as executor:
    assert all(rows == values.tolist() for rows, _ in executor.map(read_matrix, sources * 20))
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


def test_concurrent_reads_give_the_stored_values(tmp_path):
    """A child process runs them, because a race in the C library may crash it."""
    subprocess.run([sys.executable, "-c", CONCURRENT_READS, tmp_path], check=True, timeout=100)


def test_group_with_its_own_dimensions_inherits_no_labels(file):
    create_text(file, "patient", "patient", IDS)
    create_text(file, "feature", "feature", NAMES)
    assert read_labels(create_matrix(file.createGroup("north"))) == (IDS, NAMES)
    create_dimensions(group := file.createGroup("south"))
    assert read_labels(create_matrix(group)) == (None, None)


@pytest.mark.parametrize("attribute", ["", "/feature_name", "../feature_name"])
def test_text_along_a_dimension_labels_it(file, attribute):
    create_text(file, "feature_name", "feature", NAMES)
    create_text(file, "units", "feature", ["years", "mmHg"])
    create_text(file, "patient_id", "patient", IDS)
    create_text(file, "visit_id", "patient", list("abc"))
    variable = create_matrix(file.createGroup("north"))
    variable.coordinates = attribute
    assert read_labels(variable) == (IDS, NAMES)


def test_packing_and_fill_value_apply_whatever_the_mode_of_the_variable(file):
    variable = create_matrix(file, fill_value=-999)
    variable[0, 0], variable.scale_factor = -999, 2.0
    variable.set_auto_maskandscale(False)
    assert read_matrix(variable, fill_missing=9)[0][0] == [9, 2 * VALUES[0, 1]]
    assert read_matrix(variable, raw_values=True)[0][0] == variable[0].tolist() == [-999, VALUES[0, 1]]


def test_dask_array_keeps_its_mask():
    with pytest.raises(InvalidInputError, match="missing value"):
        read_matrix(dask.array.from_array(np.ma.masked_equal(VALUES, VALUES[0, 0]), 2, asarray=False))


@pytest.mark.xfail(strict=True, raises=InvalidInputError, reason="An unwritten cell has the same bytes.")
def test_packed_minimum_that_equals_the_default_fill_value_is_read(tmp_path):
    with netCDF4.Dataset(tmp_path / "a.h5", "w") as file:
        create_dimensions(file)
        variable = create_matrix(file)
        variable[0, 0], variable.scale_factor = -32767, 2.0
    assert read_matrix(tmp_path / "a.h5")[0][0][0] == -65534
