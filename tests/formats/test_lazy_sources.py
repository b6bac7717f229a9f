"""A lazy xarray object is refused if it contradicts its store, and is read after any valid operation."""

import shutil

import numpy as np
import pandas as pd
import pytest
import xarray as xr
import zarr

from privmm.errors import InvalidInputError
from tests.formats.reading import read_matrix

ARRAY = xr.DataArray(
    np.arange(10.0, 28).reshape(6, 3),
    {"p": [9, 7, 8, 3, 5, 4], "f": ["sbp", "age", "ldl"], "mrn": ("p", [61, 62, 63, 64, 65, 66])},
    ("p", "f"),
    "x",
)
SELECTIONS = {
    "whole": lambda array: array,
    "rows": lambda array: array[[4, 1]],
    "one_row": lambda array: array[1:2],
    "column": lambda array: array[:, 1],
    "sorted": lambda array: array.sortby(["p", "f"]),
    "transposed": lambda array: array[1:].T,
    "renamed": lambda array: array.rename(p="patient", f="feature"),
    "swapped": lambda array: array.swap_dims(p="mrn"),
    "relabelled": lambda array: array.assign_coords(p=array.mrn),
}
CALCULATIONS = {
    "astype": lambda array: array[::-1].astype("int8"),
    "fillna": lambda array: array.fillna(0),
    "arithmetic": lambda array: 2 * (array - array.min("p")),
    "concat": lambda array: xr.concat([array[4:], array[:3]], "p").chunk(p=2).astype(int),
}


class Store:
    def __init__(self, path, engine):
        self.path, self.engine, self._close_callbacks = path, engine, []

    def save_array(self, array, **options):
        for close_file in self._close_callbacks:
            close_file()  # The next read reopens the file.
        if self.engine == "zarr":
            array.to_zarr(self.path, mode="w", zarr_format=2, **options)
        else:
            array.to_netcdf(self.path, engine=self.engine, **options)

    def open_array(self, **options):
        with xr.open_dataarray(self.path, engine=self.engine, **options) as array:
            array.mrn.load()
            self._close_callbacks.append(array._close)
            return array


@pytest.fixture(params=["zarr", "h5netcdf", "netcdf4", "scipy"])
def store(request, tmp_path):
    return Store(tmp_path / "a", request.param)


def read_table(source):
    rows, matrix = read_matrix(source)
    return rows, matrix.row_ids, matrix.column_names


@pytest.mark.parametrize("chunks", [None, {"p": 4}], ids=["lazy", "dask"])
def test_labels_are_compared_with_the_store(store, chunks):
    store.save_array(ARRAY.chunk(p=4))
    array, operations = store.open_array(chunks=chunks), SELECTIONS | (CALCULATIONS if chunks else {})
    for name, operation in operations.items():
        assert read_table(operation(array)) == read_table(operation(ARRAY)), name
    for rewritten in (ARRAY[::-1], ARRAY[:, ::-1]):
        store.save_array(rewritten.chunk(p=4))
        for name, operation in operations.items():
            if name != "column" or rewritten.p[0] != ARRAY.p[0]:
                with pytest.raises(InvalidInputError, match="Open it again"):
                    read_matrix(operation(array))


RELABELLINGS = {
    "one_row": lambda array: array.swap_dims(p="mrn").sel(mrn=[63]),
    "renamed": lambda array: array.swap_dims(p="mrn").rename(mrn="patient_id"),
    "renamed_row": lambda array: array.swap_dims(p="mrn").rename(mrn="patient_id")[2:3],
    "assigned": lambda array: array.assign_coords(p=array.mrn).drop_vars("mrn"),
}


def arrange_rows(order, row_labels):
    array = ARRAY[order]
    return {"ids": array, "counter": array.assign_coords(p=range(6)), "none": array.drop_vars("p")}[
        row_labels
    ]


@pytest.mark.parametrize("row_labels", ["ids", "counter", "none"])
@pytest.mark.parametrize("name", RELABELLINGS)
def test_other_variable_as_labels_is_read_from_an_unchanged_store(store, name, row_labels):
    store.save_array(expected := arrange_rows(slice(None), row_labels))
    assert read_table(RELABELLINGS[name](store.open_array())) == read_table(RELABELLINGS[name](expected))


@pytest.mark.parametrize("chunks", [None, {"p": 4}], ids=["lazy", "dask"])
@pytest.mark.parametrize("row_labels", ["ids", "counter", "none"])
@pytest.mark.parametrize("name", RELABELLINGS)
def test_other_variable_as_labels_shows_a_reordered_zarr_store(tmp_path, name, row_labels, chunks):
    (store := Store(tmp_path / "a", "zarr")).save_array(arrange_rows(slice(None), row_labels).chunk(p=4))
    array = RELABELLINGS[name](store.open_array(chunks=chunks))
    store.save_array(arrange_rows(slice(None, None, -1), row_labels).chunk(p=4))
    with pytest.raises(InvalidInputError, match="Open it again"):
        read_matrix(array)


def test_labels_of_another_store_are_read_for_a_dimension_without_a_coordinate(store):
    store.save_array(ARRAY.drop_vars("p"))
    array = store.open_array().assign_coords(pseudonym=open_pseudonyms(store).variable)
    assert read_table(array.swap_dims(p="pseudonym"))[1] == list("uvwxyz")


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="They equal labels of another store.")
def test_renamed_labels_of_a_store_with_another_cohort_are_refused(tmp_path):
    (store := Store(tmp_path / "a", "zarr")).save_array(cohort := ARRAY.drop_vars("p"))
    array = RELABELLINGS["renamed"](store.open_array())
    store.save_array(cohort.assign_coords(mrn=cohort.mrn + 100))
    with pytest.raises(InvalidInputError):
        read_matrix(array)


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="They equal labels that the user assigned."
)
def test_calculated_labels_of_a_rewritten_store_are_refused(tmp_path):
    (store := Store(tmp_path / "a", "zarr")).save_array(ARRAY)
    array = store.open_array().set_index(p="mrn")
    store.save_array(ARRAY[::-1])
    with pytest.raises(InvalidInputError):
        read_matrix(array)


def test_assigned_labels_are_read(store, tmp_path):
    store.save_array(ARRAY.assign_coords(f=[0, 1, 2]))
    (other_store := Store(tmp_path / "b", store.engine)).save_array(ARRAY)
    array = store.open_array()
    for labels in ({"p": array.p + 1}, {"p": array.p.values[::-1]}, {"f": other_store.open_array().f}):
        source = array.assign_coords(labels)
        assert read_table(source) == read_table(source.compute())
    array = store.open_array(chunks={})
    for source in (array.reindex(p=[7, 99], fill_value=0), array.roll(p=1).drop_encoding()):
        assert read_table(source.drop_vars("mrn")) == read_table(source.drop_vars("mrn").compute())


@pytest.mark.parametrize(
    "labels",
    [
        pd.date_range("2026-01-01", periods=6),
        np.array([*"abcde", "ff"], "S"),
        list("åbcdef"),
        np.arange(6, dtype="f4") / 10,
    ],
    ids=["dates", "bytes", "unicode", "floats"],
)
def test_encoded_labels_are_compared(store, labels):
    store.save_array(expected := ARRAY.assign_coords(p=labels))
    array = store.open_array()
    assert read_table(array) == read_table(expected)
    store.save_array(expected[::-1])
    with pytest.raises(InvalidInputError, match="Open it again"):
        read_matrix(array)


def test_each_file_of_a_concatenation_is_compared(store, tmp_path):
    store.save_array(ARRAY[:3])
    (other_store := Store(tmp_path / "b", store.engine)).save_array(ARRAY[3:])
    array = xr.concat([item.open_array(chunks={}) for item in (store, other_store)], "p")
    assert read_table(array) == read_table(ARRAY)
    other_store.save_array(ARRAY[3:, ::-1])
    with pytest.raises(InvalidInputError, match="Open it again"):
        read_matrix(array)


def test_changed_packing_is_refused(store):
    def save_packed(scale):
        store.save_array(ARRAY, encoding={"x": {"dtype": "int16", "scale_factor": scale, "_FillValue": -1}})

    save_packed(0.5)
    array = store.open_array()
    assert read_table(array) == read_table(ARRAY)
    save_packed(0.25)
    with pytest.raises(InvalidInputError, match="Open it again"):
        read_matrix(array)


@pytest.mark.parametrize("key", [np.s_[::-1], np.s_[:, ::-1]], ids=["rows", "columns"])
@pytest.mark.parametrize("engine", ["h5netcdf", "netcdf4", "scipy"])
def test_open_file_that_is_overwritten_in_place_is_refused(tmp_path, engine, key):
    ARRAY.to_netcdf(tmp_path / "a", engine=engine)
    ARRAY[key].to_netcdf(tmp_path / "b", engine=engine)
    with xr.open_dataarray(tmp_path / "a", engine=engine) as array:
        shutil.copyfile(tmp_path / "b", tmp_path / "a")
        with pytest.raises(InvalidInputError, match="Open it again"):
            read_matrix(array)


@pytest.mark.parametrize("engine", ["h5netcdf", "netcdf4", "scipy"])
def test_packing_that_is_overwritten_in_place_is_refused(tmp_path, engine):
    for name, scale in {"a": 0.5, "b": 0.25}.items():
        encoding = {"x": {"dtype": "int16", "scale_factor": scale, "_FillValue": -1}}
        ARRAY.to_netcdf(tmp_path / name, engine=engine, encoding=encoding)
    with xr.open_dataarray(tmp_path / "a", engine=engine) as array:
        shutil.copyfile(tmp_path / "b", tmp_path / "a")
        with pytest.raises(InvalidInputError, match="Open it again"):
            read_matrix(array)


@pytest.mark.parametrize("engine", ["h5netcdf", "netcdf4", "scipy"])
def test_open_file_is_read_after_its_path_was_replaced(tmp_path, engine):
    ARRAY.to_netcdf(tmp_path / "a", engine=engine)
    ARRAY[::-1].to_netcdf(tmp_path / "b", engine=engine)
    with xr.open_dataarray(tmp_path / "a", engine=engine) as array:
        (tmp_path / "b").replace(tmp_path / "a")
        assert read_table(array) == read_table(ARRAY)


def test_open_zarr_array_is_read_after_an_append_but_not_after_a_change_of_dtype(tmp_path):
    (store := Store(tmp_path / "a.zarr", "zarr")).save_array(ARRAY[:4])
    sources = store.open_array(), zarr.open_array(store.path, path="x")
    ARRAY[4:].to_zarr(store.path, append_dim="p")
    assert read_table(sources[0]) == read_table(ARRAY[:4])
    store.save_array(ARRAY[:4].astype("int64"))
    for source in sources:
        with pytest.raises(InvalidInputError, match="Open it again"):
            read_matrix(source, fractional_bits=0)


def test_valid_range_applies_to_the_cells_that_reach_a_dask_result(store):
    store.save_array(ARRAY.assign_attrs(valid_min=11))
    array = store.open_array(chunks={})
    for calculate in CALCULATIONS.values():
        with pytest.raises(InvalidInputError, match="valid_range"):
            read_matrix(calculate(array))
    repaired = array.where(array != 10, 0), array.where(array > 10).fillna(10), array * (array > 10)
    for source in (*repaired, array.clip(11), array[[4, 1, 2]], array.astype(int)[:, 1:]):
        assert read_table(source) == read_table(source.compute())


def open_pseudonyms(store):
    pseudonyms = xr.DataArray(list("uvwxyz"), {"p": ARRAY.p.values}, name="pseudonym").astype(object)
    (other_store := Store(store.path.with_name("b"), store.engine)).save_array(pseudonyms)
    return xr.open_dataset(other_store.path, engine=store.engine).pseudonym


def test_dimension_may_be_swapped_for_labels_of_another_store(store):
    store.save_array(ARRAY)
    array = xr.merge([store.open_array(), open_pseudonyms(store)]).swap_dims(p="pseudonym").x
    assert read_table(array)[1] == list("uvwxyz")
    store.save_array(ARRAY[::-1])
    with pytest.raises(InvalidInputError, match="Open it again"):
        read_matrix(array)


@pytest.mark.xfail(strict=True, raises=InvalidInputError, reason="xarray does not record the store of text.")
def test_coordinate_may_be_replaced_by_labels_of_another_store(store):
    store.save_array(ARRAY)
    assert read_table(store.open_array().assign_coords(p=open_pseudonyms(store)))[1] == list("uvwxyz")


def test_repeated_labels_are_read_from_an_unchanged_zarr_store(tmp_path):
    """Another vector of distinct numbers contains them, as in a reordered store."""
    expected = ARRAY.drop_vars("p").assign_coords(
        mrn=("p", [1, 1, 2, 3, 3, 5]), visit=("p", [3, 1, 2, 6, 5, 4])
    )
    (store := Store(tmp_path / "a", "zarr")).save_array(expected)
    for relabel in RELABELLINGS["renamed"], RELABELLINGS["assigned"]:
        array = relabel(store.open_array()).drop_vars("visit")
        assert read_table(array) == read_table(relabel(expected).drop_vars("visit"))


@pytest.mark.parametrize("labels", [[61, 61, 62, 64, 64, 65], list("aabccd")], ids=["integers", "text"])
@pytest.mark.parametrize("name", ["renamed", "renamed_row", "assigned"])
def test_repeated_labels_show_a_reordered_zarr_store(tmp_path, name, labels):
    visits = ARRAY.drop_vars("p").assign_coords(mrn=("p", labels))
    (store := Store(tmp_path / "a", "zarr")).save_array(visits)
    array = RELABELLINGS[name](store.open_array())
    assert read_table(array) == read_table(RELABELLINGS[name](visits))
    store.save_array(visits[::-1])
    with pytest.raises(InvalidInputError, match="Open it again"):
        read_matrix(array)


@pytest.mark.parametrize("row_labels", ["ids", "counter", "none"])
def test_labels_from_a_column_are_read_from_an_unchanged_zarr_store(tmp_path, row_labels):
    """The vector `control` has the same IDs in another order, and is not their source."""

    def relabel_rows(dataset):
        return dataset.x.assign_coords(mrn=dataset.ids[:, 0]).swap_dims(p="mrn")

    ids = np.array([61, 69, 63, 74, 65, 86])
    dataset = arrange_rows(slice(None), row_labels).drop_vars("mrn").to_dataset()
    dataset = dataset.assign(ids=(("p", "k"), np.c_[ids, ids + 500]), control=("p", ids[::-1]))
    dataset.to_zarr(tmp_path / "a", zarr_format=2)
    array = relabel_rows(xr.open_zarr(tmp_path / "a", chunks=None))
    assert read_table(array) == read_table(relabel_rows(dataset))


PATIENT_NUMBERS = np.array([3, 1, 6, 2, 5, 4])
DURATIONS = (PATIENT_NUMBERS - 6).astype("m8[D]").astype("m8[ns]")
DATES = np.datetime64("2026-01-10", "ns") + DURATIONS
ENCODED_LABELS = {
    "consecutive": (PATIENT_NUMBERS, {}),
    "characters": ([f"P{number}" for number in PATIENT_NUMBERS], {"dtype": "S1"}),
    "dates": (DATES, {}),
    "julian_epoch": (DATES, {"units": "days since 0001-01-01", "calendar": "standard"}),
    "durations": (DURATIONS, {}),
    "packed": (PATIENT_NUMBERS + 60.5, {"dtype": "int16", "scale_factor": 0.5, "_FillValue": -1}),
}


@pytest.mark.parametrize("label_type", ENCODED_LABELS)
@pytest.mark.parametrize("name", ["renamed", "renamed_row", "assigned"])
def test_encoded_or_consecutive_labels_show_a_sorted_zarr_store(tmp_path, name, label_type):
    labels, encoding = ENCODED_LABELS[label_type]
    cohort = ARRAY.drop_vars("p").assign_coords(mrn=xr.Variable("p", labels, encoding=encoding))
    (store := Store(tmp_path / "a", "zarr")).save_array(cohort)
    array = RELABELLINGS[name](store.open_array())
    assert read_table(array) == read_table(RELABELLINGS[name](cohort))
    store.save_array(cohort.sortby("mrn"))
    with pytest.raises(InvalidInputError, match="Open it again"):
        read_matrix(array)


def test_dates_with_equal_offsets_from_another_epoch_are_refused(store):
    store.save_array(ARRAY.assign_coords(p=pd.date_range("2026-01-01", periods=6)))
    array = store.open_array()
    store.save_array(ARRAY.assign_coords(p=pd.date_range("2026-01-02", periods=6)))
    with pytest.raises(InvalidInputError, match="Open it again"):
        read_matrix(array)


def test_dates_decoded_with_assigned_units_are_read(store):
    store.save_array(ARRAY)
    dataset = store.open_array(chunks={}).to_dataset()
    dataset.p.attrs["units"] = "days since 2026-01-01"
    array = xr.decode_cf(dataset).x
    assert read_table(array) == read_table(array.compute())


def merge_patient_numbers(directory, **vectors):
    cohort = ARRAY.drop_vars(["p", "mrn"]).to_dataset().assign(vectors)
    datasets = {"cohort": cohort, "ids": xr.Dataset({"patient_id": ("p", PATIENT_NUMBERS)})}
    for name, dataset in datasets.items():
        dataset.to_zarr(directory / name, zarr_format=2)
    return xr.merge([xr.open_zarr(directory / name) for name in datasets]).swap_dims(p="patient_id").x


AMBIGUOUS_SOURCE = pytest.mark.xfail(
    strict=True, raises=InvalidInputError, reason="It equals a renamed vector of a reordered store."
)


@pytest.mark.parametrize(
    "vectors",
    [
        pytest.param({"p": np.arange(6)}, id="dimension_counter"),
        pytest.param({"visit": np.arange(6)}, id="other_dimension"),
        pytest.param({"age": ("p", [9, 3, 3, 7, 9, 8])}, id="age", marks=AMBIGUOUS_SOURCE),
        pytest.param({"rank": ("p", np.arange(6))}, id="other_counter", marks=AMBIGUOUS_SOURCE),
    ],
)
def test_label_of_another_store_is_read_if_an_unrelated_vector_contains_it(tmp_path, vectors):
    assert read_table(merge_patient_numbers(tmp_path, **vectors)[:1])[1] == ["3"]


def test_repeated_ids_in_a_data_variable_of_any_name_show_a_reordered_zarr_store(tmp_path):
    visits = ARRAY.drop_vars(["p", "mrn"]).to_dataset().assign(pid=("p", [3, 9, 3, 7, 9, 8]))
    (store := Store(tmp_path / "a", "zarr")).save_array(visits)
    array = xr.open_zarr(store.path).swap_dims(p="pid").rename(pid="patient_id").x[:1]
    store.save_array(visits.isel(p=[1, 0, 2, 3, 4, 5]))
    with pytest.raises(InvalidInputError, match="Open it again"):
        read_matrix(array)
