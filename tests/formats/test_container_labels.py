"""An array gets its own labels and values from its container, or is refused."""

import http.server
import posixpath
import threading
import tracemalloc
from functools import partial
from pathlib import Path

import h5py
import numpy as np
import pytest
import xarray as xr
import zarr

from privmm.client.formats import open_source
from privmm.errors import InvalidInputError
from tests.formats.reading import read_matrix

VALUES = np.array([[54, 120], [61, 135], [47, 110]])
NAMES, IDS = ["age", "sbp"], ["p3", "p1", "p2"]


@pytest.fixture(params=["a.h5", "a.zarr"])
def save_container(request, tmp_path):
    """A name with `@` is an attribute of the member before it."""

    def save(members):
        path = tmp_path / request.param
        root = h5py.File(path, "w") if path.suffix == ".h5" else zarr.open_group(path, mode="w")
        for name, value in members.items():
            owner, is_attribute, attribute = name.partition("@")
            if is_attribute:
                (root[owner] if owner else root).attrs[attribute] = value
            elif path.suffix == ".h5":
                root[name] = value
            else:
                is_text = isinstance(value[0], str)
                root.create_array(name, data=np.array(value, "T" if is_text else None))
        if path.suffix == ".h5":
            root.close()
        return path

    return save


def read_labels(source, **options):
    matrix = read_matrix(source, **options)[1]
    return matrix.row_ids, matrix.column_names


@pytest.mark.parametrize("owner", ["", "cohort", "cohort/x"])
def test_attributes_of_groups_are_labels(save_container, owner):
    path = save_container({"cohort/x": VALUES, f"{owner}@names": NAMES, f"{owner}@ids": IDS})
    assert read_labels(path) == (IDS, NAMES)


def test_option_names_an_attribute(save_container):
    path = save_container({"x": VALUES, "x@names": NAMES, "@units": ["y", "mmHg"]})
    with pytest.raises(InvalidInputError, match="column_names"):
        read_labels(path)
    assert read_labels(path, column_names="names") == (None, NAMES)
    assert read_labels(path, column_names="units") == (None, ["y", "mmHg"])


def test_open_array_has_the_labels_of_its_file(save_container):
    path = save_container({"x": VALUES, "names": NAMES, "ids": IDS})
    root = h5py.File(path) if path.suffix == ".h5" else zarr.open_group(path)
    assert read_labels(root["x"]) == (IDS, NAMES)


def test_each_group_has_its_own_row_ids(save_container):
    members = {"names": NAMES, "a/x": VALUES, "a/ids": IDS, "b/x": VALUES, "b/ids": ["q1", "q2", "q3"]}
    assert read_labels(save_container(members), dataset="b/x") == (["q1", "q2", "q3"], NAMES)


@pytest.mark.parametrize(
    "members",
    [
        {"a/x": VALUES, "a/ids": IDS, "b/x": VALUES, "b/ids": [7, 8, 9]},
        {"a/x": VALUES, "ids": IDS, "b/x": VALUES},
        {"b/x": VALUES, "obs/sex": ["F", "M", "F"], "obs/patient_id": [7, 8, 9]},
    ],
    ids=["other_group", "two_cohorts", "numeric_ids"],
)
def test_text_that_may_not_be_the_row_ids_is_refused(save_container, members):
    path = save_container(members)
    with pytest.raises(InvalidInputError, match="Set row_ids"):
        read_labels(path, dataset="b/x")
    assert read_labels(path, dataset="b/x", row_ids=False) == (None, None)


def test_two_cohorts_of_an_npz_do_not_share_row_ids(tmp_path):
    np.savez(tmp_path / "a.npz", cases=VALUES, controls=VALUES, case_ids=IDS)
    with pytest.raises(InvalidInputError, match="Set row_ids"):
        read_labels(tmp_path / "a.npz", dataset="controls")


@pytest.mark.parametrize("row_id", ["", "nan"])
def test_missing_row_id_is_refused(save_container, row_id):
    ids = ["p1", row_id, "p3"]
    for source, options in ((save_container({"x": VALUES, "ids": ids}), {}), (VALUES, {"row_ids": ids})):
        with pytest.raises(InvalidInputError, match="row 1: missing row ID"):
            read_labels(source, **options)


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


def create_data_array(**coordinates):
    coordinates = {"patient_id": ("rows", [7, 8, 9]), "label": ("columns", NAMES)} | coordinates
    return xr.DataArray(VALUES, coordinates, ("rows", "columns"), "x")


@pytest.mark.parametrize(
    "array",
    [
        create_data_array(),
        create_data_array().set_xindex("label"),
        create_data_array(sex=("rows", list("FMF")), columns=[0, 1]),
    ],
    ids=["plain", "indexed", "others"],
)
def test_coordinates_of_any_name_are_labels(array):
    assert read_labels(array) == (["7", "8", "9"], NAMES)


def test_option_chooses_among_two_coordinates():
    array = create_data_array(unit=("columns", ["y", "mmHg"]))
    assert read_labels(array)[1] == NAMES
    assert read_labels(array, column_names="unit")[1] == ["y", "mmHg"]


def test_undecoded_data_array_is_unpacked():
    assert read_matrix(create_data_array().assign_attrs(scale_factor=2))[0] == (2 * VALUES).tolist()


@pytest.mark.parametrize(
    "limits", [{"valid_range": [0.0, 200.0]}, {"valid_max": 200.0}, {"valid_range": [0, 200]}], ids=str
)
def test_range_in_real_units_hides_no_packed_value(save_container, limits):
    members = {"x": np.int16(2 * VALUES), "x@scale_factor": 0.5} | {f"x@{key}": limits[key] for key in limits}
    with pytest.raises(InvalidInputError, match="stored or in real units"):
        read_matrix(save_container(members), fill_missing=1)


def test_range_in_the_stored_type_is_in_stored_units(tmp_path):
    with h5py.File(tmp_path / "a.h5", "w") as file:
        file["x"] = np.int16([[100, 300]])
        file["x"].attrs.update(scale_factor=0.5, valid_range=np.int16([0, 200]))
    assert read_matrix(tmp_path / "a.h5", fill_missing=1)[0] == [[50, 1]]


def test_packed_coordinate_is_unpacked(tmp_path):
    array = xr.DataArray(VALUES, {"patient": [1007, 1008, 1009], "feature": NAMES}, name="x")
    encoding = {"patient": {"dtype": "int8", "add_offset": 1000}}
    array.to_netcdf(tmp_path / "a.h5", engine="h5netcdf", encoding=encoding)
    assert list(map(float, read_labels(tmp_path / "a.h5")[0])) == [1007, 1008, 1009]


@pytest.mark.filterwarnings("ignore:Consolidated metadata")
@pytest.mark.parametrize("zarr_format", [2, 3])
def test_stale_consolidated_metadata_hides_nothing(tmp_path, zarr_format):
    path = tmp_path / "a.zarr"
    zarr.open_group(path, zarr_format=zarr_format).create_array("cohort/x", data=VALUES[:1])
    zarr.consolidate_metadata(path)
    array = zarr.open_array(path / "cohort/x")
    array.append(VALUES[1:])
    array.attrs["names"] = NAMES
    rows, matrix = read_matrix(path)
    assert (rows, matrix.column_names) == (VALUES.tolist(), NAMES)


@pytest.mark.parametrize(
    "options",
    [{}, {"fill_value": -9999}, {"fill_value": np.nan}, {"shards": (10, 2), "chunks": (5, 1)}],
    ids=str,
)
def test_lost_zarr_chunk_is_refused(tmp_path, options):
    values = np.arange(1.0, 61).reshape(30, 2)
    zarr.create_array(tmp_path / "a.zarr", shape=(30, 2), dtype=float, **{"chunks": (10, 2)} | options)[:] = (
        values
    )
    assert read_matrix(tmp_path / "a.zarr")[0] == values.tolist()
    (tmp_path / "a.zarr/c/1/0").unlink()
    with pytest.raises(InvalidInputError, match=r"lacks 1 of the 3 chunks.*raw_values"):
        read_matrix(tmp_path / "a.zarr", fill_missing=1)


def save_indicators(path):
    values = np.zeros((30, 2), int)
    values[[0, 1, 12], [0, 1, 1]] = 1
    zarr.create_array(path, data=values, chunks=(10, 2))
    return values.tolist()


def test_omitted_chunk_of_a_sparse_zarr_array_is_zeros(tmp_path):
    expected = save_indicators(tmp_path / "a.zarr")
    assert not (tmp_path / "a.zarr/c/2/0").exists()
    assert read_matrix(tmp_path / "a.zarr")[0] == expected


@pytest.mark.xfail(
    strict=True,
    raises=pytest.fail.Exception,
    reason="A lost chunk among zeros cannot be told from one that Zarr omitted.",
)
def test_lost_chunk_of_a_sparse_zarr_array_is_refused(tmp_path):
    save_indicators(tmp_path / "a.zarr")
    (tmp_path / "a.zarr/c/1/0").unlink()
    with pytest.raises(InvalidInputError, match="lacks"):
        read_matrix(tmp_path / "a.zarr")


@pytest.mark.parametrize("chunks", [None, (1, 2)])
def test_hdf5_storage_that_was_never_written_is_refused(tmp_path, chunks):
    with h5py.File(tmp_path / "a.h5", "w") as file:
        for name, fill_value in (("unfinished", None), ("sparse", 0)):
            dataset = file.create_dataset(name, (2, 2), int, chunks=chunks, fillvalue=fill_value)
            if chunks:
                dataset[0] = 5
    with pytest.raises(InvalidInputError, match="never written"):
        read_matrix(tmp_path / "a.h5", dataset="unfinished")
    assert read_matrix(tmp_path / "a.h5", dataset="sparse")[0][1] == [0, 0]


def test_truncated_external_file_is_refused(tmp_path):
    with h5py.File(tmp_path / "a.h5", "w") as file:
        file.create_dataset("x", data=VALUES, external=tmp_path / "values.bin")
    assert read_matrix(tmp_path / "a.h5")[0] == VALUES.tolist()
    (tmp_path / "values.bin").write_bytes(VALUES[:2].tobytes())
    with pytest.raises(InvalidInputError, match="truncated"):
        read_matrix(tmp_path / "a.h5")


def test_float32_cell_at_a_float64_limit_is_valid(save_container):
    path = save_container({"x": np.float32([[0.7, 7.4, 7.5]]), "x@valid_range": [0.7, 7.4]})
    assert read_matrix(path, fill_missing=0, fractional_bits=0)[0] == [[1, 7, 0]]


@pytest.mark.parametrize("offset", [1, 2])
def test_overlap_of_virtual_sources_hides_no_gap(tmp_path, offset):
    with h5py.File(tmp_path / "part.h5", "w") as file:
        file["x"] = VALUES[:2]
    layout = h5py.VirtualLayout((4, 2), int)
    layout[:2] = layout[offset : offset + 2] = h5py.VirtualSource("part.h5", "x", (2, 2))
    with h5py.File(tmp_path / "a.h5", "w") as file:
        file.create_virtual_dataset("x", layout)
    if offset == 2:
        assert read_matrix(tmp_path / "a.h5")[0] == 2 * VALUES[:2].tolist()
    else:
        with pytest.raises(InvalidInputError, match="cells that have no source"):
            read_matrix(tmp_path / "a.h5")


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
        rows, matrix = read_matrix(zarr.open_group(url, mode="r")["x"] if is_open else url)
        assert rows == VALUES[:row_count].tolist()
    assert matrix.column_names == NAMES


@pytest.mark.filterwarnings("ignore:Consolidated metadata")
@pytest.mark.parametrize("zarr_format", [2, 3])
@pytest.mark.parametrize("is_listed", [False, True])
def test_zarr_group_behind_http(tmp_path, zarr_format, is_listed):
    class UnlistedHandler(http.server.SimpleHTTPRequestHandler):
        def list_directory(self, path):
            return self.send_error(403)

    array = xr.DataArray(VALUES, {"patient": [7, 8, 9], "feature": np.array(NAMES, object)}, name="x")
    array.to_zarr(tmp_path / "a.zarr", zarr_format=zarr_format, consolidated=True)
    handler = partial(
        http.server.SimpleHTTPRequestHandler if is_listed else UnlistedHandler, directory=tmp_path
    )
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            rows, matrix = read_matrix(f"http://127.0.0.1:{server.server_port}/a.zarr")
        finally:
            server.shutdown()
    assert (rows, matrix.row_ids, matrix.column_names) == (VALUES.tolist(), ["7", "8", "9"], NAMES)


@pytest.mark.parametrize("target", ["/labels", "/labels/names"])
def test_labels_behind_an_external_link(tmp_path, target):
    with h5py.File(tmp_path / "labels.h5", "w") as file:
        file["labels/names"] = NAMES
    with h5py.File(tmp_path / "a.h5", "w") as file:
        file["x"], file["link"] = VALUES, h5py.ExternalLink("labels.h5", target)
    assert read_labels(tmp_path / "a.h5") == (None, NAMES)
    (tmp_path / "labels.h5").unlink()
    with pytest.raises(InvalidInputError, match=r"'link'.*column_names"):
        read_labels(tmp_path / "a.h5")
    assert read_labels(tmp_path / "a.h5", column_names=False, row_ids=False) == (None, None)


def test_lazy_data_array_is_read_by_slices(tmp_path, monkeypatch):
    monkeypatch.setattr("privmm.client.formats.tables._MAX_BATCH_ROW_COUNT", 100)
    values = np.ones((4000, 250))
    xr.DataArray(values, name="x").to_netcdf(tmp_path / "a.h5", engine="h5netcdf")
    read_matrix(create_data_array())  # Imports the modules.
    with xr.open_dataarray(tmp_path / "a.h5", engine="h5netcdf") as array:
        tracemalloc.start()
        try:
            with open_source(array) as source:
                total = sum(block.sum() for block in source.iterate_blocks(100))
            _, peak_bytes = tracemalloc.get_traced_memory()
        finally:
            tracemalloc.stop()
    assert total == values.size and peak_bytes < values.nbytes / 2


def test_column_of_a_data_array_may_hold_the_row_ids():
    array = xr.DataArray([[54, 907], [61, 311]], {"column": ["age", "patient_id"]}, ("row", "column"))
    rows, matrix = read_matrix(array, id_column="patient_id")
    assert (rows, matrix.row_ids) == ([[54], [61]], ["907", "311"])


@pytest.mark.parametrize("dimension", ["obs", "patient"])
@pytest.mark.parametrize(
    ("coordinate_name", "values", "has_index"),
    [("site_id", [3, 1, 1], True), ("site_id", [3, 1, 1], False), ("date", ["d1", "d2", "d3"], True)],
)
def test_auxiliary_coordinate_does_not_replace_the_patients(dimension, coordinate_name, values, has_index):
    coordinates = {coordinate_name: (dimension, values)} | ({dimension: [0, 1, 2]} if has_index else {})
    assert read_labels(xr.DataArray(VALUES, coordinates, (dimension, "column")))[0] == ["0", "1", "2"]


@pytest.mark.parametrize("name", ["", "a.h5", "a.zarr"])
@pytest.mark.parametrize("is_weights", [False, True])
def test_coordinate_of_integer_codes_names_the_features(tmp_path, name, is_weights):
    def read_names(array, **options):
        array = array.T if is_weights else array
        if name == "a.h5":
            array.to_netcdf(tmp_path / name, engine="h5netcdf")
        elif name:
            array.to_zarr(tmp_path / name, mode="w", consolidated=False)
        return read_labels(tmp_path / name if name else array, is_weights=is_weights, **options)[
            not is_weights
        ]

    array = xr.DataArray(VALUES, {"concept": ("f", [31, 12]), "age": ("p", [7, 9, 8])}, ("p", "f"), "x")
    assert read_names(array) == ["31", "12"]
    array, option_name = array.assign_coords(item=("f", [2, 1])), "row_ids" if is_weights else "column_names"
    assert read_names(array) == read_names(array, **{option_name: "concept"}) == ["31", "12"]
    assert read_names(array, **{option_name: "item"}) == ["2", "1"]


@pytest.mark.parametrize("zarr_format", [2, 3])
@pytest.mark.parametrize("group", ["", "site/year"])
@pytest.mark.parametrize("is_remote", [False, True])
def test_zarr_array_opened_by_its_own_path_has_its_coordinates(
    request, tmp_path, zarr_format, group, is_remote
):
    root = f"{request.getfixturevalue('bucket_url') if is_remote else tmp_path}/a.zarr"
    array = xr.DataArray(VALUES, {"patient": [7, 8, 9], "feature": np.array(NAMES, object)}, name="x")
    array.to_zarr(root, group=group or None, zarr_format=zarr_format, consolidated=False)
    member = zarr.open_array(posixpath.join(root, group, "x"), mode="r")
    assert read_labels(member) == (["7", "8", "9"], NAMES)


def test_chunk_that_is_absent_from_a_shard_is_refused(tmp_path):
    values = np.arange(1, 37).reshape(18, 2)
    for location in ("start", "end"):
        shards = {"shape": (20, 2), "index_location": location}
        array = zarr.create_array(tmp_path / location, shape=(18, 2), chunks=(2, 2), shards=shards, dtype=int)
        array[:16] = values[:16]
        with pytest.raises(InvalidInputError, match="lacks 1 of the 9 chunks"):
            read_matrix(array)
        array[16:] = values[16:]
        assert read_matrix(array)[0] == values.tolist()


def test_whole_zarr_array_with_zeros_only_in_omitted_chunks_is_read(tmp_path):
    values = np.ones((20, 2), int)
    values[:10, 1] = 0
    assert read_matrix(zarr.create_array(tmp_path, data=values, chunks=(10, 1)))[0] == values.tolist()


def test_default_fill_value_of_zarr_is_a_row_id_unless_it_repeats(tmp_path):
    root = zarr.open_group(tmp_path / "a.zarr", zarr_format=2)
    root.create_array("x", data=VALUES, attributes={"_ARRAY_DIMENSIONS": ["patient", "feature"]})
    root.create_array("patient", data=np.arange(3), attributes={"_ARRAY_DIMENSIONS": ["patient"]})
    assert read_labels(tmp_path / "a.zarr")[0] == ["0", "1", "2"]
    (tmp_path / "a.zarr/patient/0").unlink()
    with pytest.raises(InvalidInputError, match="missing row ID"):
        read_labels(tmp_path / "a.zarr")


@pytest.mark.parametrize("is_soft", [False, True])
@pytest.mark.parametrize("target", ["/a/labels", "/a/labels/names"])
def test_groups_share_labels_through_a_link(tmp_path, is_soft, target):
    with h5py.File(tmp_path / "a.h5", "w") as file:
        file["a/x"], file["a/labels/names"], file["b/x"] = VALUES, NAMES, VALUES
        file["b/link"] = h5py.SoftLink(target) if is_soft else file[target]
        assert read_labels(file["b/x"]) == (None, NAMES)
    assert read_labels(tmp_path / "a.h5", dataset="b/x") == (None, NAMES)


def test_array_of_a_writable_zip_store(tmp_path):
    with zarr.storage.ZipStore(tmp_path / "a.zip", mode="w") as store:
        root = zarr.group(store)
        root.create_array("names", data=np.array(NAMES, "T"))
        rows, matrix = read_matrix(root.create_array("x", data=VALUES))
    assert (rows, matrix.column_names) == (VALUES.tolist(), NAMES)


def test_read_only_hdf5_file_is_scanned_once_for_each_opening(tmp_path, monkeypatch):
    scanned_paths, visit = [], h5py.Group.visit

    def record_visit(group, callback):
        scanned_paths.append(group.name)
        return visit(group, callback)

    monkeypatch.setattr(h5py.Group, "visit", record_visit)
    for vector_name in ("names", "features"):
        with h5py.File(tmp_path / "a.h5", "w") as file:
            file["a/x"] = file["b/x"] = VALUES
            assert read_labels(file["a/x"]) == (None, None)
            file[vector_name] = NAMES
            assert read_labels(file["a/x"]) == (None, NAMES)
        scanned_paths.clear()
        with h5py.File(tmp_path / "a.h5") as file:
            assert read_labels(file["a/x"]) == read_labels(file["b/x"]) == (None, NAMES)
        assert scanned_paths == ["/"]


@pytest.mark.parametrize("max_memory_bytes", [0, 1 << 20], ids=["through_file", "in_memory"])
@pytest.mark.parametrize("ignored_columns", [[], [1]])
@pytest.mark.parametrize("new_names", [{}, {"dim_0": "patient"}], ids=["plain", "renamed"])
def test_lazy_data_array_reads_each_chunk_once(
    tmp_path, monkeypatch, max_memory_bytes, ignored_columns, new_names
):
    monkeypatch.setattr("privmm.client.formats.tables._MAX_BATCH_ROW_COUNT", 10)
    monkeypatch.setattr("privmm.client.formats.frames.READ_SIZE_BYTES", 50 * 2 * 8)
    monkeypatch.setattr("privmm.client.formats.bands.MAX_MEMORY_BYTES", max_memory_bytes)
    values, slice_shapes, get_item = np.arange(450).reshape(90, 5), [], xr.DataArray.__getitem__

    def record_slice(array, key):
        part = get_item(array, key)
        slice_shapes.append(part.shape)
        return part

    encoding = {"x": {"zlib": True, "chunksizes": (50, 1)}}
    xr.DataArray(values, name="x").to_netcdf(tmp_path / "a.h5", engine="h5netcdf", encoding=encoding)
    with xr.open_dataarray(tmp_path / "a.h5", engine="h5netcdf") as array:
        monkeypatch.setattr(xr.DataArray, "__getitem__", record_slice)
        rows = read_matrix(array.rename(new_names), ignore_columns=ignored_columns)[0]
    assert rows == np.delete(values, ignored_columns, axis=1).tolist()
    widths = [2, 3] if ignored_columns else [1, 2, 2]
    assert sorted(slice_shapes) == [(height, width) for height in (40, 50) for width in widths]


@pytest.mark.parametrize(
    ("vectors", "expected_ids"),
    [
        ({"sex": list("FMF")}, None),
        ({"site_id": list("aab")}, None),
        ({"sex": list("FMF"), "alias": IDS}, IDS),
        ({"patients": list("aab")}, list("aab")),
    ],
    ids=["sex", "site", "sex_and_ids", "visits"],
)
def test_vector_of_categories_holds_no_row_ids(save_container, vectors, expected_ids):
    path = save_container({"x": VALUES} | vectors)
    root = h5py.File(path) if path.suffix == ".h5" else zarr.open_group(path)
    assert read_labels(root["x"])[0] == read_labels(path)[0] == expected_ids
