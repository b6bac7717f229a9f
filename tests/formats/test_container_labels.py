"""Each axis of a container's matrix is named, bare or undeclared."""

import posixpath
from pathlib import Path

import h5netcdf
import h5py
import numpy as np
import pandas as pd
import pytest
import scipy.sparse
import xarray as xr
import zarr

from privmm.errors import InvalidInputError
from tests.formats.http_server import serve_directory
from tests.formats.reading import read_matrix

pytestmark = pytest.mark.filterwarnings("ignore:Consolidated metadata", "ignore:The data type")
VALUES = np.array([[54, 120], [61, 135], [47, 110]])
NAMES, IDS = ["age", "sbp"], ["p3", "p1", "p2"]
UNDECLARED = "undeclared"


def read_labels(source, **options):
    """Return for the rows and for the columns their labels, None if they are bare, or UNDECLARED."""
    matrix = read_matrix(source, **options)[1]
    return (
        UNDECLARED if matrix.refusals.undeclared_rows else matrix.row_ids,
        UNDECLARED if matrix.refusals.undeclared_columns else matrix.column_names,
    )


def create_array(**coordinates):
    return xr.DataArray(VALUES, coordinates, ("patient", "feature"), "x")


def save_xarray(source, path, **options):
    if path.suffix == ".zarr":
        source.to_zarr(path, consolidated=False, **options)
    else:
        source.to_netcdf(path, **{"engine": "h5netcdf"} | options)
    return path


def open_root(path):
    return zarr.open_group(path) if path.suffix == ".zarr" else h5py.File(path)


@pytest.fixture(
    params=[
        (None, {}),
        ("a.h5", {}),
        ("a.nc", {"engine": "netcdf4"}),
        ("a.zarr", {"zarr_format": 2}),
        ("a.zarr", {"zarr_format": 3}),
    ],
    ids=["memory", "h5netcdf", "netcdf4", "zarr2", "zarr3"],
)
def save_array(request, tmp_path):
    name, options = request.param
    return lambda array: save_xarray(array, tmp_path / name, mode="w", **options) if name else array


@pytest.mark.parametrize(
    ("coordinates", "expected_labels"),
    [
        ({}, (None, None)),
        ({"feature": NAMES}, (None, NAMES)),
        ({"patient": [9, 7, 8], "feature": [31, 12]}, (["9", "7", "8"], ["31", "12"])),
        ({"patient": np.array(["p3", "p10", "p2"], "S")}, (["p3", "p10", "p2"], None)),
        ({"patient": IDS, "feature": NAMES, "mrn": ("patient", [9, 7, 8])}, (IDS, NAMES)),
        ({"feature": NAMES, "patient_id": ("patient", IDS)}, (UNDECLARED, NAMES)),
        ({"patient": IDS, "feature": [0, 1], "name": ("feature", NAMES)}, (IDS, UNDECLARED)),
    ],
    ids=["none", "text", "numbers", "characters", "text_and_auxiliary", "auxiliary", "counter_and_auxiliary"],
)
def test_only_dimension_coordinates_are_labels(save_array, coordinates, expected_labels):
    assert read_labels(save_array(create_array(**coordinates))) == expected_labels


def test_only_packing_attributes_leave_an_axis_bare(save_array):
    source = save_array(array := create_array().assign_attrs(scale_factor=2, valid_range=[0, 200]))
    assert (read_matrix(source)[0], read_labels(source)) == ((2 * VALUES).tolist(), (None, None))
    source = save_array(array.assign_attrs(columns="age,sbp"))
    assert read_labels(source) == (UNDECLARED, UNDECLARED)
    assert read_labels(source, row_ids=False, column_names=NAMES) == (None, NAMES)


def test_option_selects_another_vector_but_does_not_rename(save_array):
    source = save_array(create_array(patient=IDS, feature=NAMES, mrn=("patient", [9, 7, 8])))
    assert read_labels(source, row_ids="mrn", column_names=False) == (["9", "7", "8"], None)
    with pytest.raises(InvalidInputError, match="column_names"):
        read_labels(source, column_names=["years", "systolic"])
    with pytest.raises(InvalidInputError, match="column_names has 3 entries"):
        read_labels(source, column_names="mrn")


@pytest.mark.parametrize("member", ["names", "labels/names", "@names", "cohort@names", "cohort/x@names"])
def test_refusal_names_the_vector_that_resolves_it(save_container, member):
    path = save_container({"cohort/x": VALUES, "outcome": [0, 1, 1], member: NAMES})
    name = member.replace("@", "/").lstrip("/")
    assert f"(candidates: {name!r})" in read_matrix(path)[1].refusals.undeclared_columns
    for source in (path, open_root(path)["cohort/x"]):
        assert read_labels(source) == (UNDECLARED, UNDECLARED)
        assert read_labels(source, column_names=name) == (UNDECLARED, NAMES)


def test_attribute_of_the_matrix_needs_no_path(save_container):
    assert read_labels(save_container({"x": VALUES, "x@names": NAMES}), column_names="names") == (None, NAMES)


def test_selected_vector_may_label_the_other_axis_only_of_a_square_matrix(tmp_path):
    for row_count, expected_ids in ((3, None), (2, UNDECLARED)):
        np.savez(tmp_path / "a.npz", x=VALUES[:row_count], names=NAMES)
        assert read_labels(tmp_path / "a.npz", column_names="names") == (expected_ids, NAMES)
    assert read_labels(tmp_path / "a.npz", row_ids="names", column_names="names") == (NAMES, NAMES)


def test_open_array_is_never_bare_by_default(save_container):
    path = save_container({"x": VALUES})
    assert read_labels(path) == (None, None)
    assert read_labels(open_root(path)["x"]) == (UNDECLARED, UNDECLARED)


def test_option_may_be_the_path_of_a_text_file(save_container, tmp_path):
    (tmp_path / "names.txt").write_text("age\nsbp\n")
    assert read_labels(save_container({"x": VALUES}), column_names=f"{tmp_path}/names.txt") == (None, NAMES)


@pytest.mark.parametrize("layout", ["csr", "csc", "coo", "bsr", "dia"])
def test_components_of_a_sparse_npz_are_no_other_members(tmp_path, layout):
    scipy.sparse.save_npz(tmp_path / "a.npz", scipy.sparse.csr_array(VALUES).asformat(layout))
    assert read_labels(tmp_path / "a.npz") == (None, None)
    with np.load(tmp_path / "a.npz") as members:
        np.savez(tmp_path / "b.npz", **members, names=NAMES)
    assert read_labels(tmp_path / "b.npz") == (UNDECLARED, UNDECLARED)
    assert read_labels(tmp_path / "b.npz", column_names="names") == (None, NAMES)


def test_pickled_vector_is_never_loaded(tmp_path):
    np.savez(tmp_path / "a.npz", x=VALUES, names=np.array(NAMES, object))
    assert read_labels(tmp_path / "a.npz", column_names=NAMES) == (UNDECLARED, NAMES)
    with pytest.raises(InvalidInputError, match="pickled"):
        read_labels(tmp_path / "a.npz", column_names="names")


@pytest.mark.parametrize("name", ["a.h5", "a.npz"])
def test_text_of_one_row_or_column_is_a_vector(tmp_path, name):
    members = {"x": VALUES, "ids": np.array([IDS], "S").T, "names": np.array([NAMES], "S")}
    np.savez(tmp_path / "a.npz", **members)
    with h5py.File(tmp_path / "a.h5", "w") as file:
        file.update(members)
    assert read_labels(tmp_path / name, row_ids="ids", column_names="names") == (IDS, NAMES)


@pytest.mark.parametrize("row_id", ["", "nan"])
def test_missing_row_id_is_refused(save_container, row_id):
    ids = ["p1", row_id, "p3"]
    for source, row_ids in ((save_container({"x": VALUES, "ids": ids}), "ids"), (VALUES, ids)):
        with pytest.raises(InvalidInputError, match="row 1: missing row ID"):
            read_labels(source, row_ids=row_ids)


def test_unwritten_text_is_a_missing_label(tmp_path):
    with h5py.File(tmp_path / "a.h5", "w") as file:
        file["x"] = VALUES
        file.create_dataset("names", (2,), h5py.string_dtype(), chunks=(1,))[0] = "age"
    with pytest.raises(InvalidInputError, match="missing column name"):
        read_labels(tmp_path / "a.h5", column_names="names")


@pytest.mark.parametrize("index_suffix", ["", "/values"], ids=["plain", "nullable"])
def test_indexes_of_anndata_label_its_matrices(save_container, index_suffix):
    members = dict.fromkeys(["X", "layers/scaled", "raw/X", "obsm/pca"], VALUES) | {"obs/sex": list("FMF")}
    for table, labels in {"obs": IDS, "var": NAMES, "raw/var": NAMES[::-1]}.items():
        members |= {f"{table}/key{index_suffix}": labels, f"{table}@_index": "key"}
    path = save_container(members)
    expected_names = {"X": NAMES, "layers/scaled": NAMES, "raw/X": NAMES[::-1], "obsm/pca": UNDECLARED}
    for dataset, names in expected_names.items():
        assert read_labels(path, dataset=dataset) == read_labels(open_root(path)[dataset]) == (IDS, names)


def test_axis_with_two_dimension_scales_is_undeclared(tmp_path):
    with h5py.File(tmp_path / "a.h5", "w") as file:
        file.update({"x": VALUES, "labels/patient": IDS, "labels/visit": list("abc")})
        for name, expected_ids in (("labels/patient", IDS), ("labels/visit", UNDECLARED)):
            file[name].make_scale()
            file["x"].dims[0].attach_scale(file[name])
            assert read_labels(file["x"])[0] == expected_ids


@pytest.mark.parametrize("name", ["a.h5", "a.zarr"])
def test_coordinate_of_an_ancestor_group_is_only_a_candidate(tmp_path, name):
    site = create_array(patient=IDS, feature=NAMES).to_dataset()
    tree = xr.DataTree.from_dict({"/": site.coords.to_dataset(), "/north/2026": site})
    path = save_xarray(tree, tmp_path / name)
    for source in (path, open_root(path)["north/2026/x"]):
        assert "(candidates: 'patient')" in read_matrix(source)[1].refusals.undeclared_rows
        assert read_labels(source, row_ids="patient", column_names="feature") == (IDS, NAMES)


@pytest.mark.parametrize("name", ["a.h5", "a.zarr"])
def test_coordinate_of_another_dimension_is_no_label(tmp_path, name):
    path = save_xarray(create_array().to_dataset().assign_coords(term=NAMES), tmp_path / name)
    assert read_labels(path) == (UNDECLARED, UNDECLARED)


@pytest.mark.parametrize("target", ["north", "north/x"])
def test_symbolic_link_into_a_zarr_hierarchy_is_not_bare(tmp_path, target):
    save_xarray(create_array(feature=NAMES), tmp_path / "a.zarr", group="north")
    (tmp_path / "link.zarr").symlink_to(tmp_path / "a.zarr" / target)
    assert read_labels(tmp_path / "link.zarr") == (UNDECLARED, NAMES)


def test_external_link_is_followed_only_in_a_local_file(tmp_path):
    with h5py.File(tmp_path / "labels.h5", "w") as file:
        file["labels/names"] = NAMES
    with h5py.File(tmp_path / "a.h5", "w") as file:
        file["x"], file["link"] = VALUES, h5py.ExternalLink(tmp_path / "labels.h5", "/labels")
    assert read_labels(tmp_path / "a.h5", column_names="link/names") == (UNDECLARED, NAMES)
    with serve_directory(tmp_path) as url, pytest.raises(InvalidInputError, match="column_names"):
        read_labels(f"{url}/a.h5", column_names="link/names")
    (tmp_path / "labels.h5").unlink()
    assert "'link'" in read_matrix(tmp_path / "a.h5")[1].refusals.undeclared_columns


@pytest.mark.parametrize("zarr_format", [2, 3])
def test_stale_consolidated_metadata_hides_nothing(tmp_path, zarr_format):
    path = tmp_path / "a.zarr"
    zarr.open_group(path, zarr_format=zarr_format).create_array("cohort/x", data=VALUES[:1])
    zarr.consolidate_metadata(path)
    zarr.open_array(path / "cohort/x").append(VALUES[1:])
    zarr.create_array(path / "cohort/codes", data=np.array([31, 12]), zarr_format=zarr_format)
    assert (read_matrix(path)[0], read_labels(path)[1]) == (VALUES.tolist(), UNDECLARED)


@pytest.mark.parametrize("zarr_format", [2, 3])
@pytest.mark.parametrize("listing_status", [None, 403, 404])
def test_numeric_coordinate_needs_a_listing_of_its_zarr_group(tmp_path, zarr_format, listing_status):
    array = create_array(patient=[7, 8, 9], feature=NAMES)
    array.to_zarr(tmp_path / "a.zarr", zarr_format=zarr_format, consolidated=True)
    with serve_directory(tmp_path, lambda request: request.path.endswith("/") and listing_status) as url:
        assert read_labels(f"{url}/a.zarr") == (UNDECLARED if listing_status else ["7", "8", "9"], NAMES)
        assert read_labels(f"{url}/a.zarr", row_ids="patient") == (["7", "8", "9"], NAMES)


@pytest.mark.parametrize("zarr_format", [2, 3])
@pytest.mark.parametrize(("name", "group"), [("a.zarr", ""), ("a.zarr", "site/year"), ("data", "site")])
@pytest.mark.parametrize("is_remote", [False, True])
def test_zarr_array_opened_by_its_own_path_has_its_coordinates(
    request, tmp_path, zarr_format, name, group, is_remote
):
    root = f"{request.getfixturevalue('bucket_url') if is_remote else tmp_path}/{name}"
    array = create_array(patient=IDS, feature=NAMES)
    array.to_zarr(root, group=group or None, zarr_format=zarr_format, consolidated=False)
    assert read_labels(zarr.open_array(posixpath.join(root, group, "x"), mode="r")) == (IDS, NAMES)


@pytest.mark.parametrize(
    ("failing_suffix", "expected_names"),
    [
        ("/", NAMES),
        (".zarr/zarr.json", NAMES),
        ("feature/zarr.json", UNDECLARED),
        ("feature/c/0", UNDECLARED),
    ],
    ids=["listing", "group", "coordinate", "chunk"],
)
@pytest.mark.parametrize("status", [403, 404, 429])
def test_failed_request_leaves_no_axis_of_an_open_array_bare(
    tmp_path, status, failing_suffix, expected_names
):
    save_xarray(create_array(patient=IDS, feature=NAMES), tmp_path / "a.zarr")
    with serve_directory(tmp_path, lambda request: request.path.endswith(failing_suffix) and status) as url:
        array = zarr.open_array(f"{url}/a.zarr", path="x", mode="r")
        if status == 429:
            with pytest.raises(InvalidInputError, match="429"):
                read_labels(array)
        else:
            assert read_labels(array) == (IDS, expected_names)


def test_corrupt_coordinate_is_undeclared(tmp_path):
    path = save_xarray(create_array(patient=IDS, feature=NAMES), tmp_path / "a.zarr")
    (path / "feature/c/0").write_bytes(b"garbage")
    assert "unreadable coordinate 'feature'" in read_matrix(path)[1].refusals.undeclared_columns
    assert read_labels(path, column_names=NAMES) == (IDS, NAMES)


@pytest.mark.parametrize("zarr_format", [2, 3])
@pytest.mark.parametrize("row_ids", [[0, 1, 2], [9, 7, 8]], ids=["positions", "numbers"])
def test_lost_chunk_of_a_coordinate_gives_no_labels(tmp_path, zarr_format, row_ids):
    encoding = {"patient": {"chunks": (2,)}}
    array = create_array(patient=row_ids)
    path = save_xarray(array, tmp_path / "a.zarr", zarr_format=zarr_format, encoding=encoding)
    assert read_labels(path)[0] == list(map(str, row_ids))
    (path / ("patient/1" if zarr_format == 2 else "patient/c/1")).unlink()
    assert read_labels(path)[0] == UNDECLARED


def test_default_fill_value_of_zarr_is_a_row_id(tmp_path):
    root = zarr.open_group(tmp_path / "a.zarr", zarr_format=2)
    root.create_array("x", data=VALUES, attributes={"_ARRAY_DIMENSIONS": ["patient", "feature"]})
    root.create_array("patient", data=np.arange(3), attributes={"_ARRAY_DIMENSIONS": ["patient"]})
    assert read_labels(tmp_path / "a.zarr")[0] == ["0", "1", "2"]


def test_coordinate_that_grew_after_its_array_was_opened_is_undeclared(tmp_path):
    array = open_root(save_xarray(create_array(patient=IDS, feature=NAMES), tmp_path / "a.zarr"))["x"]
    save_xarray(create_array(patient=IDS, feature=["bmi", "hdl"]), tmp_path / "a.zarr", append_dim="feature")
    assert (read_matrix(array)[0], read_labels(array)) == (VALUES.tolist(), (IDS, UNDECLARED))


def test_open_zarr_array_has_the_current_values_and_attribute(tmp_path):
    array = zarr.create_array(tmp_path / "a.zarr", data=VALUES, attributes={"names": NAMES})
    writer = zarr.open_array(tmp_path / "a.zarr")
    writer[:], writer.attrs["names"] = VALUES[:, ::-1], NAMES[::-1]
    rows, matrix = read_matrix(array, column_names="names")
    assert (rows, matrix.column_names) == (VALUES[:, ::-1].tolist(), NAMES[::-1])


def test_array_of_a_writable_zip_store(tmp_path):
    with zarr.storage.ZipStore(tmp_path / "a.zip", mode="w") as store:
        root = zarr.group(store)
        root.create_array("names", data=np.array(NAMES, "T"))
        rows, matrix = read_matrix(root.create_array("x", data=VALUES), column_names="names")
    assert (rows, matrix.column_names) == (VALUES.tolist(), NAMES)


@pytest.mark.parametrize("chunks", [None, {}], ids=["backend", "dask"])
@pytest.mark.parametrize("name", ["a.nc", "a.zarr"])
def test_lazy_xarray_object_needs_its_path_or_load(tmp_path, name, chunks):
    array = create_array(patient=IDS, feature=NAMES, mrn=("patient", [9, 7, 8]))
    path = save_xarray(array, tmp_path / name)
    options = {"engine": "zarr", "consolidated": False} if name == "a.zarr" else {"engine": "h5netcdf"}
    with xr.open_dataarray(path, chunks=chunks, cache=False, **options) as array:
        for source in (array, array.copy(deep=False, data=VALUES), xr.Dataset({"age": array[:, 0]})):
            with pytest.raises(InvalidInputError, match=r"is lazy.*path.*load\(\)"):
                read_matrix(source)
        for source in (path, array.load()):
            assert (read_matrix(source)[0], read_labels(source)) == (VALUES.tolist(), (IDS, NAMES))


def test_netcdf3_path_is_refused_with_its_remedy(tmp_path):
    with pytest.raises(InvalidInputError, match=r"netCDF 3.*netCDF4"):
        read_matrix(save_xarray(create_array(), tmp_path / "a.nc", engine="scipy"))


def test_data_array_accepts_the_options_of_tables():
    array = create_array(feature=NAMES, mrn=("patient", [9, 7, 8]))
    rows, matrix = read_matrix(array, id_column="mrn", ignore_columns=["age"])
    assert (rows, matrix.row_ids, matrix.row_id_name) == (VALUES[:, 1:].tolist(), ["9", "7", "8"], "mrn")
    assert read_labels(array, ignore_columns=[0]) == (UNDECLARED, ["sbp"])
    assert read_labels(array, id_column=False) == (None, NAMES)
    assert read_labels(array.drop_vars("feature"), id_column=0) == (["54", "61", "47"], UNDECLARED)


def test_dates_label_the_rows_of_a_data_array():
    dates = pd.date_range("2026-03-01", periods=3, unit="ns")
    assert read_labels(create_array(patient=dates))[0] == list(map(str, dates))


def test_positions_of_a_dataset_are_not_its_row_ids():
    dataset = xr.Dataset({"age": ("patient", VALUES[:, 0])}, {"patient_id": ("patient", IDS)})
    assert read_labels(dataset) == (IDS, ["age"])


@pytest.mark.parametrize(
    "options",
    [
        {"column_names": {"sbp": 1, "age": 0}},
        {"row_ids": np.array([IDS]).T},
        {"row_ids": [[row_id] for row_id in IDS]},
    ],
    ids=["mapping", "matrix", "nested_list"],
)
def test_labels_must_be_a_flat_sequence(options):
    with pytest.raises(InvalidInputError, match="must be a sequence"):
        read_labels(VALUES, **options)


def test_packed_coordinate_is_unpacked(tmp_path):
    array = xr.DataArray(VALUES, {"patient": [1007, 1008, 1009], "feature": NAMES}, name="x")
    encoding = {"patient": {"dtype": "int8", "add_offset": 1000}}
    array.to_netcdf(tmp_path / "a.h5", engine="h5netcdf", encoding=encoding)
    assert list(map(float, read_labels(tmp_path / "a.h5")[0])) == [1007, 1008, 1009]


@pytest.mark.parametrize("is_open", [False, True])
def test_second_read_of_a_remote_zarr_group_sees_new_files(s3, bucket_url, tmp_path, is_open):
    """The writer has its own file system, as another process does."""
    url = f"{bucket_url}/a.zarr"
    for row_count in (1, 3):
        root = zarr.open_group(tmp_path / "a.zarr", mode="w", zarr_format=2)
        root.create_array("x", data=VALUES[:row_count], chunks=(1, 2), fill_value=None)
        if row_count == 3:
            root.create_array("names", data=np.array(NAMES, "T"))
        for path in filter(Path.is_file, tmp_path.rglob("*")):
            s3.pipe_file(f"{bucket_url}/{path.relative_to(tmp_path)}", path.read_bytes())
        source = zarr.open_group(url, mode="r")["x"] if is_open else url
        rows, matrix = read_matrix(source, column_names="names" if row_count == 3 else None)
        assert rows == VALUES[:row_count].tolist()
    assert matrix.column_names == NAMES


def test_column_of_a_data_array_may_hold_the_row_ids():
    array = xr.DataArray([[54, 907], [61, 311]], {"column": ["age", "patient_id"]}, ("row", "column"))
    rows, matrix = read_matrix(array, id_column="patient_id")
    assert (rows, matrix.row_ids) == ([[54], [61]], ["907", "311"])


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


def test_attribute_of_a_coordinate_may_hold_the_labels(save_array):
    source = save_array(create_array(feature=("feature", [0, 1], {"names": NAMES})))
    assert read_labels(source)[1] == UNDECLARED
    assert read_labels(source, column_names="feature/names") == (None, NAMES)


@pytest.mark.parametrize("zarr_format", [2, 3])
@pytest.mark.parametrize("is_listed", [False, True])
def test_zarr_url_with_a_denied_member_is_undeclared(tmp_path, zarr_format, is_listed):
    def get_error_status(request):
        return ("/codes/" in request.path or (request.path.endswith("/") and not is_listed)) and 403

    group = zarr.open_group(tmp_path / "a.zarr", zarr_format=zarr_format)
    group["x"], group["codes"] = VALUES, np.array([31, 12])
    with serve_directory(tmp_path, get_error_status) as url:
        assert read_labels(f"{url}/a.zarr", dataset="x") == (UNDECLARED, UNDECLARED)
        assert read_labels(f"{url}/a.zarr", dataset="x", column_names=NAMES)[1] == NAMES


@pytest.mark.parametrize(
    ("option_name", "vector_name", "labels"),
    [("column_names", "feature_names", NAMES), ("row_ids", "patient_id", IDS)],
)
def test_list_does_not_reorder_a_vector_of_labels(tmp_path, option_name, vector_name, labels):
    np.savez(path := tmp_path / "a.npz", x=VALUES, **{vector_name: labels})
    with pytest.raises(InvalidInputError, match=f"in another order.*{option_name}='{vector_name}'"):
        read_matrix(path, **{option_name: labels[::-1]})
    for value in (labels, vector_name):
        assert getattr(read_matrix(path, **{option_name: value})[1], option_name) == labels


def test_list_does_not_reorder_an_undeclared_numeric_coordinate():
    array = create_array(feature=[50912, 50971]).assign_attrs(title="cohort")
    with pytest.raises(InvalidInputError, match="in another order"):
        read_matrix(array, column_names=[50971, 50912])
    assert read_labels(array, column_names="feature")[1] == ["50912", "50971"]
