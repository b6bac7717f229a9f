"""An open netCDF4 variable takes the names of its features from a text attribute, as its file does."""

import netCDF4
import numpy as np
import pytest
import xarray as xr

from privmm.errors import InvalidInputError
from tests.formats.test_container_labels import NAMES, VALUES, read_labels


@pytest.mark.parametrize("is_transposed", [False, True])
@pytest.mark.parametrize("is_global", [False, True])
def test_attribute_labels_the_features(tmp_path, is_global, is_transposed):
    dataset = xr.Dataset({"x": (("i", "j"), np.transpose(VALUES) if is_transposed else VALUES)})
    (dataset if is_global else dataset["x"]).attrs["feature_names"] = NAMES
    dataset.to_netcdf(tmp_path / "a.h5", engine="netcdf4")
    expected = (NAMES, None) if is_transposed else (None, NAMES)
    assert read_labels(tmp_path / "a.h5") == expected
    with netCDF4.Dataset(tmp_path / "a.h5") as file:
        assert read_labels(file["x"]) == expected
        assert read_labels(file["x"], row_ids=False, column_names=False) == (None, None)


@pytest.mark.parametrize(
    ("attributes", "column_names"),
    [
        ({"feature_names": NAMES[::-1]}, NAMES),
        ({"authors": NAMES}, None),
        ({"feature_names": "age and bmi"}, None),
        ({"feature_names": list("abcde")}, None),
    ],
)
def test_other_attribute_changes_no_label(tmp_path, attributes, column_names):
    array = xr.DataArray(VALUES, column_names and {"j": column_names}, ("i", "j"), "x", attributes)
    array.to_netcdf(tmp_path / "a.h5", engine="netcdf4")
    with netCDF4.Dataset(tmp_path / "a.h5") as file:
        assert read_labels(file["x"]) == (None, column_names)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="A list such as `authors` has the same form.")
def test_attribute_of_an_arbitrary_name_labels_the_features(tmp_path):
    xr.DataArray(VALUES, name="x", attrs={"analytes": NAMES}).to_netcdf(tmp_path / "a.h5", engine="netcdf4")
    with netCDF4.Dataset(tmp_path / "a.h5") as file:
        assert read_labels(file["x"]) == (None, NAMES)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Labels such as `analytes` have the same form.")
def test_ranking_of_the_features_is_no_label_of_a_file(tmp_path):
    array = xr.DataArray(VALUES, name="x", attrs={"by_importance": NAMES[::-1]})
    array.to_netcdf(tmp_path / "a.h5", engine="netcdf4")
    assert read_labels(tmp_path / "a.h5") == (None, None)


@pytest.mark.parametrize("has_own_names", [False, True], ids=["outer_matrix", "own_names"])
def test_outer_attribute_that_may_name_other_columns_is_refused(tmp_path, has_own_names):
    dataset, path = xr.Dataset({"x": (("i", "j"), VALUES)}), tmp_path / "a.h5"
    (xr.Dataset() if has_own_names else dataset).assign_attrs(feature_names=NAMES).to_netcdf(
        path, engine="netcdf4"
    )
    if has_own_names:
        dataset["x"].attrs["columns"] = NAMES[::-1]
    dataset.to_netcdf(path, mode="a", group="south", engine="netcdf4")
    with netCDF4.Dataset(path) as file:
        with pytest.raises(InvalidInputError, match="row_ids or column_names"):
            read_labels(file["south/x"])
        assert read_labels(file["south/x"], column_names=False) == (None, None)


def test_attribute_of_a_square_variable_needs_its_side(tmp_path):
    array = xr.DataArray(np.eye(len(NAMES), dtype=int), None, ("i", "j"), "x", {"feature_names": NAMES})
    array.to_netcdf(tmp_path / "a.h5", engine="netcdf4")
    with netCDF4.Dataset(tmp_path / "a.h5") as file:
        with pytest.raises(InvalidInputError, match="row_ids or column_names"):
            read_labels(file["x"])
        assert (
            read_labels(file["x"], is_weights=True) == read_labels(file["x"], row_ids=NAMES) == (NAMES, None)
        )


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="xarray keeps attributes when it reorders columns."
)
def test_attribute_labels_the_features_of_a_data_array():
    assert read_labels(xr.DataArray(VALUES, attrs={"feature_names": NAMES}))[1] == NAMES


def test_model_names_do_not_hide_the_attribute_of_square_weights(tmp_path):
    array = xr.DataArray(np.eye(2, dtype=int), {"model": ["a", "b"]}, ("i", "model"), "x")
    array.assign_attrs(feature_names=NAMES).to_netcdf(tmp_path / "a.h5", engine="netcdf4")
    with netCDF4.Dataset(tmp_path / "a.h5") as file:
        with pytest.raises(InvalidInputError, match="row_ids or column_names"):
            read_labels(file["x"])
        assert read_labels(file["x"], is_weights=True) == (NAMES, ["a", "b"])


def test_option_of_model_names_does_not_hide_the_attribute_of_square_weights(tmp_path):
    array = xr.DataArray(np.eye(2, dtype=int), None, ("i", "j"), "x", {"feature_names": NAMES})
    array.to_netcdf(tmp_path / "a.h5", engine="netcdf4")
    with netCDF4.Dataset(tmp_path / "a.h5") as file:
        with pytest.raises(InvalidInputError, match="row_ids or column_names"):
            read_labels(file["x"], column_names=["a", "b"])
        assert read_labels(file["x"], column_names=NAMES, row_ids=False) == (None, NAMES)


@pytest.mark.xfail(strict=True, raises=InvalidInputError, reason="Nearer labels may show another matrix.")
def test_global_attribute_labels_a_variable_with_long_names(tmp_path):
    dataset = xr.Dataset({"x": (("i", "j"), VALUES, {"long_name": ["Years", "Pressure"]})})
    dataset.assign_attrs(feature_names=NAMES).to_netcdf(tmp_path / "a.h5", engine="netcdf4")
    with netCDF4.Dataset(tmp_path / "a.h5") as file:
        assert read_labels(file["x"]) == (None, NAMES)


@pytest.mark.parametrize("row_ids", [["p1", "p2"], False], ids=str)
def test_row_ids_do_not_hide_the_attribute_of_a_square_cohort(tmp_path, row_ids):
    array = xr.DataArray(np.eye(2, dtype=int), None, ("i", "j"), "x", {"feature_names": NAMES})
    array.to_netcdf(tmp_path / "a.h5", engine="netcdf4")
    with netCDF4.Dataset(tmp_path / "a.h5") as file:
        with pytest.raises(InvalidInputError, match="set both"):
            read_labels(file["x"], row_ids=row_ids)
        for options in ({"column_names": NAMES}, {"is_weights": False}):
            assert read_labels(file["x"], row_ids=row_ids, **options) == (row_ids or None, NAMES)
