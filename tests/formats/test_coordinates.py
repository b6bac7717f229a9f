"""The coordinates that netCDF, xarray and HDF5 attach to an array are its labels."""

import h5netcdf
import h5py
import numpy as np
import pytest
import xarray as xr
import zarr

from privmm.errors import InvalidInputError
from tests.formats.http_server import serve_directory
from tests.formats.reading import read_matrix
from tests.formats.test_container_labels import IDS, NAMES, VALUES, read_labels


@pytest.fixture(params=["memory", "a.h5", "a.zarr"])
def save_array(request, tmp_path):
    def save(values, **coordinates):
        array, path = xr.DataArray(values, coordinates, ("row", "feature"), "x"), tmp_path / request.param
        if path.suffix == ".h5":
            array.to_netcdf(path, engine="h5netcdf")
        elif path.suffix:
            array.to_zarr(path, mode="w", consolidated=False)
        return path if path.suffix else array

    return save


@pytest.mark.parametrize("zarr_format", [2, 3])
def test_zarr_group_inherits_coordinates(tmp_path, zarr_format):
    site = xr.DataArray(VALUES, {"patient": [9, 7, 8], "feature": [31, 12]}, name="x").to_dataset()
    tree = xr.DataTree.from_dict({"/": site.coords.to_dataset(), "/north/2026": site})
    tree.to_zarr(tmp_path / "a.zarr", zarr_format=zarr_format, consolidated=False)
    assert read_labels(tmp_path / "a.zarr") == (["9", "7", "8"], ["31", "12"])


@pytest.mark.parametrize("labels", [[31, 12], np.array(NAMES, object)], ids=["codes", "names"])
def test_positions_do_not_hide_the_names_of_features(save_array, labels):
    source = save_array(VALUES, feature=[0, 1], concept=("feature", labels))
    assert read_labels(source)[1] == list(map(str, labels))
    source = save_array(VALUES, feature=[0, 1], unit=("feature", np.array(["mg", "mg"], object)))
    assert read_labels(source)[1] == ["0", "1"]


@pytest.mark.parametrize("row_count", [2, 3])
def test_auxiliary_coordinate_of_integers_holds_the_row_ids(save_array, row_count):
    patient_ids = [907, 311, 640][:row_count]
    source = save_array(VALUES[:row_count], patient_id=("row", patient_ids), concept=("feature", [31, 12]))
    assert read_labels(source) == (list(map(str, patient_ids)), ["31", "12"])


def test_character_arrays_of_netcdf_are_labels(tmp_path):
    coordinates = {"patient": np.array(["p3", "p10", "p2"], "S"), "label": ("f", np.array(NAMES, "S"))}
    xr.DataArray(VALUES, coordinates, ("patient", "f"), "x").to_netcdf(tmp_path / "a.h5", engine="h5netcdf")
    assert read_labels(tmp_path / "a.h5") == (["p3", "p10", "p2"], NAMES)


@pytest.mark.parametrize("names", [("site", "alias"), ("alias", "site"), ("age", "patient_id")], ids=str)
def test_scale_that_identifies_the_rows_is_chosen(tmp_path, names):
    with h5py.File(tmp_path / "a.h5", "w") as file:
        file["x"] = VALUES
        for name in names:
            file[name] = {"site": [1, 2, 1], "age": [54, 61, 47]}.get(name, IDS)
            file[name].make_scale(name)
            file["x"].dims[0].attach_scale(file[name])
    assert read_labels(tmp_path / "a.h5")[0] == IDS


@pytest.mark.parametrize("name", ["a.h5", "a.npz"])
def test_text_of_one_row_or_column_is_a_vector(tmp_path, name):
    members = {"x": VALUES, "ids": np.array([IDS], "S").T, "names": np.array([NAMES], "S")}
    np.savez(tmp_path / "a.npz", **members)
    with h5py.File(tmp_path / "a.h5", "w") as file:
        file.update(members)
    assert read_labels(tmp_path / name, dataset="x") == (IDS, NAMES)


@pytest.mark.parametrize("status", [403, 404, 429])
@pytest.mark.parametrize("failing_suffix", ["/", ".zarr/zarr.json"], ids=["listing", "group"])
def test_failed_request_drops_no_coordinate_of_an_open_array(tmp_path, status, failing_suffix):
    array = xr.DataArray(VALUES, {"patient": [9, 7, 8], "feature": [31, 12]}, name="x")
    array.to_zarr(tmp_path / "a.zarr", consolidated=False)
    with serve_directory(tmp_path, lambda request: request.path.endswith(failing_suffix) and status) as url:
        member = zarr.open_array(f"{url}/a.zarr", path="x", mode="r")
        if status == 429:
            with pytest.raises(InvalidInputError, match="429"):
                read_labels(member)
        else:
            assert read_labels(member) == (["9", "7", "8"], ["31", "12"])


def test_open_netcdf_variable_has_its_labels_and_packing(tmp_path):
    array = xr.DataArray(1.0 * VALUES, {"patient": IDS, "feature": NAMES}, name="x")
    encoding = {"x": {"dtype": "int16", "scale_factor": 0.5, "_FillValue": -1}}
    array.to_netcdf(tmp_path / "a.h5", engine="h5netcdf", encoding=encoding)
    with h5netcdf.File(tmp_path / "a.h5") as file:
        rows, matrix = read_matrix(file["x"])
    assert (rows, matrix.row_ids, matrix.column_names) == (VALUES.tolist(), IDS, NAMES)


def test_list_of_data_arrays_is_refused_if_it_has_labels():
    with pytest.raises(InvalidInputError, match="have labels"):
        read_matrix(list(xr.DataArray(VALUES, {"patient": IDS, "feature": NAMES})))
    assert read_matrix(list(xr.DataArray(VALUES)))[0] == VALUES.tolist()


@pytest.mark.parametrize(
    "coordinate",
    [{"order": [1, 0]}, {"order": [2, 1]}, {"units": ["kg", "cm"]}, {"group_id": [4, 4]}],
    ids=str,
)
def test_unrelated_coordinate_does_not_replace_the_positions_of_features(save_array, coordinate):
    coordinates = {name: ("feature", labels) for name, labels in coordinate.items()}
    assert read_labels(save_array(VALUES, feature=[0, 1], **coordinates))[1] == ["0", "1"]


def test_positions_give_way_to_one_of_several_coordinates_of_names(save_array):
    coordinates = {"description": ("feature", ["years", "systolic"]), "feature_name": ("feature", NAMES)}
    assert read_labels(save_array(VALUES, feature=[0, 1], **coordinates))[1] == NAMES


def test_ranks_do_not_label_weights(save_array):
    source = save_array(VALUES, rank=("row", [2, 0, 1]))
    assert read_labels(source, is_weights=True) == read_labels(save_array(VALUES), is_weights=True)


def test_whole_floats_are_codes_only_under_a_name_of_codes(save_array):
    source = save_array(VALUES, concept=("feature", [31.0, 12.0]), maximum=("feature", [61.0, 135.0]))
    assert read_labels(source)[1] == ["31.0", "12.0"]


@pytest.mark.parametrize("sample_ids", [[0, 1, 2], [7.0, 9.0, 8.0]], ids=["positions", "floats"])
def test_scale_with_an_id_name_precedes_distinct_integers(tmp_path, sample_ids):
    with h5py.File(tmp_path / "a.h5", "w") as file:
        file.update({"x": VALUES, "sample_id": sample_ids, "visit_time": [1700, 1800, 1900]})
        for name in ("sample_id", "visit_time"):
            file[name].make_scale(name)
            file["x"].dims[0].attach_scale(file[name])
    assert read_labels(tmp_path / "a.h5")[0] == list(map(str, sample_ids))


@pytest.mark.parametrize("name", ["site_name", "patient_name", "donor_names", "rownames", "names"])
def test_repeated_names_are_row_ids_only_if_they_name_the_rows(tmp_path, name):
    np.savez(tmp_path / "a.npz", x=VALUES, **{name: list("aab")})
    assert read_labels(tmp_path / "a.npz")[0] == (None if name == "site_name" else list("aab"))


def test_matrix_of_letters_holds_no_labels(tmp_path):
    calls = np.array([list("AC"), list("GT"), list("TT")], "S1")
    with h5py.File(tmp_path / "a.h5", "w") as file:
        file.update({"x": VALUES, "calls": calls, "alleles": calls[:2], "variant_id": NAMES})
    assert read_labels(tmp_path / "a.h5", dataset="x") == (None, NAMES)
    with h5netcdf.File(tmp_path / "b.h5", "w") as file:
        for name, values in {"x": VALUES, "calls": calls}.items():
            file.create_variable(name, ("patient", "variant"), data=values)
    assert read_labels(tmp_path / "b.h5", dataset="x") == (None, None)


@pytest.mark.parametrize("counter", [[1, 2], [0.0, 1.0], [1.0, 2.0]], ids=str)
def test_no_counter_hides_the_names_of_features(save_array, counter):
    assert read_labels(save_array(VALUES, feature=counter, feature_name=("feature", NAMES)))[1] == NAMES


def test_own_labels_that_contradict_an_ancestor_are_refused(tmp_path):
    path, dimensions = tmp_path / "a.zarr", ("patient", "feature")
    xr.Dataset(coords={"patient": [9, 7, 8], "feature": NAMES}).to_zarr(path, consolidated=False)
    coordinates = {"patient_id": ("patient", IDS), "sex": ("patient", list("FMF"))}
    array = xr.DataArray(VALUES, coordinates, dimensions, "x")
    array.to_zarr(path, group="controls", consolidated=False)
    array.drop_vars("patient_id").to_zarr(path, group="cases", consolidated=False)
    with pytest.raises(InvalidInputError, match="ancestor group"):
        read_labels(path, dataset="controls/x")
    assert read_labels(path, dataset="controls/x", row_ids="controls/patient_id") == (IDS, NAMES)
    assert read_labels(path, dataset="cases/x") == (["9", "7", "8"], NAMES)


def test_visit_id_does_not_make_the_rows_ambiguous(save_array):
    source = save_array(VALUES, patient_id=("row", [9, 7, 8]), visit_id=("row", [4, 5, 6]))
    assert read_labels(source)[0] == ["9", "7", "8"]
    assert read_labels(save_array(VALUES, visit_id=("row", [4, np.nan, 6]))) == read_labels(
        save_array(VALUES)
    )


def test_repeated_units_do_not_compete_with_names(tmp_path):
    np.savez(tmp_path / "a.npz", x=VALUES, name=NAMES, units=["kg", "kg"])
    assert read_labels(tmp_path / "a.npz")[1] == NAMES


def test_link_to_a_zarr_subgroup_inherits_coordinates(tmp_path):
    site = xr.DataArray(VALUES, {"patient": [9, 7, 8], "feature": [31, 12]}, name="x").to_dataset()
    groups = {
        "/": site.coords.to_dataset(),
        "/a/b": site,
        "/c": site.assign_coords(mrn=("patient", [4, 5, 6])),
    }
    xr.DataTree.from_dict(groups).to_zarr(tmp_path / "study.zarr", consolidated=False)
    (tmp_path / "b.zarr").symlink_to(tmp_path / "study.zarr/a/b")
    (tmp_path / "c.zarr").symlink_to(tmp_path / "study.zarr/c")
    assert read_labels(tmp_path / "b.zarr") == (["9", "7", "8"], ["31", "12"])
    with pytest.raises(InvalidInputError, match="ancestor group"):
        read_labels(tmp_path / "c.zarr")


def test_second_scale_with_an_id_name_does_not_replace_the_first(tmp_path):
    with h5py.File(tmp_path / "a.h5", "w") as file:
        file.update({"x": VALUES, "barcode": IDS, "visit_id": [5, 6, 7]})
        for name in ("barcode", "visit_id"):
            file[name].make_scale(name)
            file["x"].dims[0].attach_scale(file[name])
    assert read_labels(tmp_path / "a.h5")[0] == IDS


def test_copied_character_array_does_not_block_its_file(tmp_path):
    xr.Dataset({"colnames": ("f", np.array(NAMES, "S"))}).to_netcdf(tmp_path / "a.h5", engine="h5netcdf")
    with h5py.File(tmp_path / "a.h5") as file, h5py.File(tmp_path / "b.h5", "w") as copy:
        copy["x"] = VALUES
        file.copy("colnames", copy)
    assert read_labels(tmp_path / "b.h5", dataset="x")[1] == NAMES


def test_own_integer_ids_that_contradict_an_ancestor_are_refused(tmp_path):
    xr.Dataset(coords={"p": [9, 7, 8]}).to_zarr(path := tmp_path / "a.zarr", consolidated=False)
    controls = xr.Dataset({"x": (("p", "f"), VALUES), "patient_id": ("p", [4, 5, 6])})
    controls.to_zarr(path, group="controls", consolidated=False)
    with pytest.raises(InvalidInputError, match="ancestor group"):
        read_labels(path)


@pytest.mark.parametrize("vector", [{"visit_id": ("p", [4, 5, 6])}, {"panel_id": ("f", [1, 1])}], ids="".join)
def test_id_variable_does_not_contradict_the_coordinates_of_a_data_tree(tmp_path, vector):
    groups = {"/": xr.Dataset(coords={"p": [9, 7, 8], "f": [31, 12]})}
    groups["labs"] = xr.Dataset({"x": (("p", "f"), VALUES), **vector})
    xr.DataTree.from_dict(groups).to_zarr(tmp_path / "a.zarr", consolidated=False)
    assert read_labels(tmp_path / "a.zarr") == (["9", "7", "8"], ["31", "12"])


def test_repeated_names_of_groups_are_no_row_ids(tmp_path):
    for name in ("cohort_name", "study_site_name"):
        np.savez(tmp_path / "a.npz", x=VALUES, **{name: list("aab")})
        assert read_labels(tmp_path / "a.npz")[0] is None
    np.savez(tmp_path / "a.npz", x=VALUES, patient_id=IDS, drug_name=list("aab"))
    assert read_labels(tmp_path / "a.npz")[0] == IDS
