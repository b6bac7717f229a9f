"""Only the values that were written to a container are read, however it is opened."""

import io
import itertools
import os
import shutil
import sys
import time
import tracemalloc
from collections import Counter
from unittest.mock import Mock

import fsspec.config
import h5netcdf
import h5netcdf.legacyapi
import h5py
import numpy as np
import pytest
import xarray as xr
import zarr

from privmm.client.formats import datasets, open_source, parse_location, remote_locations
from privmm.client.formats.locations import LocalLocation
from privmm.errors import InvalidInputError
from tests.formats.http_server import serve_directory
from tests.formats.reading import read_matrix

VALUES = np.arange(11, 71, dtype="int16").reshape(30, 2)


def save_with_xarray(path, values, zarr_format):
    encoding = {"x": {"chunks": (10, 2)}}
    xr.DataArray(values, name="x").to_zarr(
        path, zarr_format=zarr_format, encoding=encoding, consolidated=False
    )
    return xr.open_dataarray(path, engine="zarr", consolidated=False)


@pytest.mark.parametrize("zarr_format", [None, 2, 3])
def test_lazy_data_array_is_refused_only_if_it_selects_a_lost_chunk(tmp_path, zarr_format):
    if zarr_format:
        array = save_with_xarray(tmp_path / "a.zarr", VALUES, zarr_format)
        (tmp_path / "a.zarr/x" / ("2.0" if zarr_format == 2 else "c/2/0")).unlink()
    else:
        with h5netcdf.File(tmp_path / "a.h5", "w") as file:
            file.dimensions = {"p": 30, "f": 2}
            file.create_variable("x", ("p", "f"), int, chunks=(10, 2))[:20] = VALUES[:20]
        array = xr.open_dataarray(tmp_path / "a.h5", engine="h5netcdf")
    with array:
        for source in (array, array.T, array[[3, 25]], xr.Dataset({"age": array[:, 0]})):
            with pytest.raises(InvalidInputError, match="1 of the 3 chunks"):
                read_matrix(source)
        assert read_matrix(array[:20].T)[0] == VALUES[:20].T.tolist()
        assert read_matrix(array[[13, 2]])[0] == VALUES[[13, 2]].tolist()
        assert read_matrix(array, raw_values=True)[0] == array.values.tolist()


@pytest.mark.parametrize("zarr_format", [2, 3])
def test_sparse_lazy_data_array_is_read(tmp_path, zarr_format):
    values = np.eye(30, 2, dtype=int)
    assert read_matrix(save_with_xarray(tmp_path / "a.zarr", values, zarr_format))[0] == values.tolist()


def test_lazy_data_array_has_the_valid_range_of_its_file(tmp_path):
    array = xr.DataArray([[54, np.nan], [61, -999]], name="x", attrs={"valid_range": [0, 300]})
    array.to_netcdf(tmp_path / "a.h5", engine="h5netcdf", encoding={"x": {"_FillValue": -1}})
    with xr.open_dataarray(tmp_path / "a.h5", engine="h5netcdf") as array:
        with pytest.raises(InvalidInputError, match="valid_range"):
            read_matrix(array, fill_missing=9)
        assert read_matrix(array[:1], fill_missing=9)[0] == [[54, 9]]
        assert read_matrix(array[:1] - 60, fill_missing=9)[0] == [[-6, 9]]


def save_virtual_dataset(directory, fill_values, attributes=({}, {}), mapped_row_count=20):
    """Map two sources of 20 rows, of which the second has only 10 written ones."""
    layout = h5py.VirtualLayout((20 + mapped_row_count, 2), "int16")
    for index, row_count in enumerate((20, mapped_row_count)):
        with h5py.File(directory / f"part{index}.h5", "w") as file:
            part = file.create_dataset("x", (20, 2), "int16", chunks=(10, 2), fillvalue=fill_values[index])
            part[: 20 - 10 * index] = VALUES[20 * index : 20 * index + 20]
            part.attrs.update(attributes[index])
            layout[20 * index : 20 * index + row_count] = h5py.VirtualSource(part)[:row_count]
    with h5py.File(directory / "a.h5", "w") as file:
        file.create_virtual_dataset("x", layout)
    return directory / "a.h5"


@pytest.mark.parametrize(
    ("fill_values", "message"),
    [((None, None), "never written"), ((-9, -9), "missing value"), ((None, -9), "only some of its sources")],
)
def test_unwritten_cells_of_a_virtual_source_are_refused(tmp_path, fill_values, message):
    with pytest.raises(InvalidInputError, match=message):
        read_matrix(save_virtual_dataset(tmp_path, fill_values))
    assert read_matrix(save_virtual_dataset(tmp_path, fill_values, mapped_row_count=10))[0] == VALUES.tolist()


def test_virtual_dataset_has_the_packing_of_its_sources(tmp_path):
    packing = {"scale_factor": 2}
    assert (
        read_matrix(save_virtual_dataset(tmp_path, (0, 0), (packing, packing), 10))[0]
        == (2 * VALUES).tolist()
    )
    with pytest.raises(InvalidInputError, match="differ in scale_factor"):
        read_matrix(save_virtual_dataset(tmp_path, (0, 0), (packing, {}), 10))


def test_external_file_of_another_directory_is_not_read(tmp_path, monkeypatch):
    (tmp_path / "north").mkdir()
    monkeypatch.chdir(tmp_path / "north")
    with h5py.File("a.h5", "w") as file:
        file.create_dataset("x", data=VALUES, external="values.bin")
    assert read_matrix("a.h5")[0] == VALUES.tolist()
    monkeypatch.chdir(tmp_path)
    shutil.copy("north/values.bin", ".")
    assert read_matrix("north/a.h5")[0] == VALUES.tolist()
    np.ones(100).tofile("values.bin")
    with pytest.raises(InvalidInputError, match="working directory"):
        read_matrix("north/a.h5")
    with serve_directory(tmp_path) as url, pytest.raises(InvalidInputError, match="local path"):
        read_matrix(f"{url}/north/a.h5")
    with h5py.File("north/a.h5") as file:
        dataset = file.require_dataset("x", VALUES.shape, VALUES.dtype, efile_prefix="${ORIGIN}")
        assert read_matrix(dataset, row_ids=False, column_names=False)[0] == VALUES.tolist()


@pytest.mark.parametrize(("dtype", "value"), [("int8", -127), ("uint8", 255)])
def test_default_fill_value_of_netcdf_bytes_is_a_value(tmp_path, dtype, value):
    with h5netcdf.legacyapi.Dataset(tmp_path / "a.h5", "w") as file:
        file.createDimension("p", 3)
        file.createDimension("f", 2)
        for name, row_count in (("whole", 3), ("unfinished", 2)):
            file.createVariable(name, dtype, ("p", "f"), chunksizes=(1, 2))[:row_count] = value
    assert read_matrix(tmp_path / "a.h5", dataset="whole", fill_missing=0)[0] == [[value] * 2] * 3
    with pytest.raises(InvalidInputError, match="never written"):
        read_matrix(tmp_path / "a.h5", dataset="unfinished")


@pytest.mark.parametrize(
    ("values", "options"),
    [
        (np.hstack([VALUES, np.eye(3, dtype=int).repeat(10, axis=0)]), {"chunks": (10, 1)}),
        (np.arange(30)[:, None] // 10, {"chunks": (10, 1)}),
        (np.arange(30)[:, None] % 4 * [1, 0], {"chunks": (1, 2)}),
        (1 + np.eye(30, 2, dtype=int), {"chunks": (10, 2), "fill_value": 1}),
        (2 - np.eye(30, 2, dtype=int), {"chunks": (10, 2), "fill_value": 2}),
    ],
    ids=["indicators", "site_codes", "counts", "ones", "genotypes"],
)
def test_whole_zarr_array_with_omitted_chunks_is_read(tmp_path, values, options):
    array = zarr.create_array(tmp_path, data=values, **options)
    assert array.nchunks_initialized < array.nchunks
    assert read_matrix(array)[0] == values.tolist()


@pytest.mark.parametrize("values", [VALUES, VALUES % 3 * [0, 1] + [1, 0]], ids=["measurements", "intercept"])
@pytest.mark.parametrize("chunks", [(1, 2), (10, 1)], ids=str)
def test_unfinished_zarr_array_is_refused(tmp_path, values, chunks):
    array = zarr.create_array(tmp_path, shape=values.shape, dtype=int, chunks=chunks)
    array[:20] = values[:20]
    with pytest.raises(InvalidInputError, match="lacks"):
        read_matrix(array)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="A whole array has these files.")
@pytest.mark.parametrize(
    ("values", "chunks"),
    [(np.arange(30)[:, None] // 10 + 1, (10, 1)), (np.arange(30)[:, None] % 4 + 1, (1, 1))],
    ids=["site_codes", "counts"],
)
def test_lost_zarr_chunk_of_codes_or_counts_is_refused(tmp_path, values, chunks):
    array = zarr.create_array(tmp_path, data=values, chunks=chunks)
    (tmp_path / "c/2/0").unlink()
    with pytest.raises(InvalidInputError, match="lacks"):
        read_matrix(array)


@pytest.mark.xfail(
    strict=True, raises=InvalidInputError, reason="An array that lost a chunk has these files."
)
def test_whole_zarr_array_with_a_block_of_zero_measurements_is_read(tmp_path):
    values = VALUES.copy()
    values[:10, 1] = 0
    assert read_matrix(zarr.create_array(tmp_path, data=values, chunks=(10, 1)))[0] == values.tolist()


@pytest.mark.filterwarnings("ignore:Consolidated metadata")
def test_each_zarr_request_has_the_password_and_the_query(tmp_path):
    def get_error_status(request):
        is_signed = request.path.endswith("?signature=a%2Bsecret") and request.headers["Authorization"]
        return None if is_signed and not request.path.startswith(denied_prefixes) else 403

    xr.DataArray(VALUES, name="x").to_zarr(tmp_path / "a b.zarr")
    with serve_directory(tmp_path, get_error_status) as root_url:
        url, denied_prefixes = (
            root_url.replace("//", "//user:secret@") + "/a%20b.zarr?signature=a%2Bsecret",
            (),
        )
        assert read_matrix(url)[0] == VALUES.tolist()
        denied_prefixes = ("/a%20b.zarr/",)
        with pytest.raises(InvalidInputError, match="403") as error:
            read_matrix(url)
    assert "secret" not in str(error.value)


def test_zarr_chunk_behind_http_is_probed_only_before_and_after_its_read(tmp_path):
    zarr.create_array(tmp_path / "a.zarr", data=VALUES, chunks=(10, 2))
    paths = []
    with serve_directory(tmp_path, lambda request: paths.append(request.path)) as url:
        assert read_matrix(f"{url}/a.zarr")[0] == VALUES.tolist()
    assert Counter(path for path in paths if "/c/" in path) == {f"/a.zarr/c/{row}/0": 3 for row in range(3)}


@pytest.mark.parametrize("save", [np.savez, np.savez_compressed])
def test_column_major_npz_is_read_once(tmp_path, monkeypatch, save):
    class CountingFile(io.FileIO):
        def read(self, size=-1):
            read_sizes.append(len(data := super().read(size)))
            return data

    values, read_sizes = np.random.default_rng(0).integers(0, 2**40, (20, 2000)).T, []
    save(tmp_path / "a.npz", x=values)
    monkeypatch.setattr("privmm.client.formats.arrays.READ_SIZE_BYTES", values.nbytes // 20)
    monkeypatch.setattr(LocalLocation, "open_input", lambda location, status: CountingFile(location))
    assert read_matrix(tmp_path / "a.npz")[0] == values.tolist()
    assert sum(read_sizes) < 2 * values.nbytes


@pytest.mark.parametrize("kind", ["http", "open", "lazy", "virtual"])
def test_storage_that_changes_during_the_read_is_refused(tmp_path, kind):
    with serve_directory(tmp_path) as url:
        sources = {
            "http": f"{url}/a.zarr",
            "lazy": save_with_xarray(tmp_path / "a.zarr", VALUES, 3),
            "open": zarr.open_array(tmp_path / "a.zarr/x"),
            "virtual": save_virtual_dataset(tmp_path, (0, 0)),
        }
        with open_source(sources[kind]) as source:
            for name in ("a.zarr/x/c/2/0", "part1.h5"):
                os.utime(tmp_path / name, (1, 1))
            with pytest.raises(InvalidInputError, match="changed while it was read"):
                list(source.iterate_blocks(10))


def test_zarr_over_http_uses_the_configuration_of_fsspec(tmp_path, monkeypatch):
    monkeypatch.setitem(fsspec.config.conf, "http", {"client_kwargs": {"headers": {"X-Site": "north"}}})
    zarr.save_array(tmp_path / "a.zarr", VALUES)
    with serve_directory(tmp_path, lambda request: "X-Site" not in request.headers and 403) as url:
        assert read_matrix(f"{url}/a.zarr")[0] == VALUES.tolist()


@pytest.mark.filterwarnings("ignore:.*missing_value")
@pytest.mark.parametrize("dtype", ["int16", "float32"])
@pytest.mark.parametrize(
    ("attributes", "expected_error"),
    [
        ({"missing_value": "NA"}, None),
        ({"missing_value": "-999"}, None),
        ({"missing_value": "12"}, "missing value"),
        ({"missing_value": "-999,12"}, "has the text"),
        ({"missing_value": "-9,-8, -7"}, None),
        ({"valid_range": "0,100"}, None),
        ({"valid_range": "0-100"}, None),
        ({"valid_range": "-5, 69"}, "missing value"),
        ({"valid_min": "12"}, "missing value"),
        ({"valid_range": "below 5"}, "has the text"),
    ],
    ids=str,
)
def test_text_attributes_are_read_as_numbers(tmp_path, dtype, attributes, expected_error):
    save_with_xarray(path := tmp_path / "a.zarr", VALUES.astype(dtype), 3)
    zarr.open_array(path / "x").attrs.update(attributes)
    for source in (path, xr.open_dataarray(path, engine="zarr", consolidated=False)):
        if expected_error:
            with pytest.raises(InvalidInputError, match=expected_error):
                read_matrix(source)
        else:
            assert read_matrix(source)[0] == VALUES.tolist()


@pytest.mark.parametrize("inline_array", [False, True])
def test_dask_data_array_with_a_lost_chunk_is_refused(tmp_path, inline_array):
    pytest.importorskip("dask")
    save_with_xarray(path := tmp_path / "a.zarr", VALUES, 2)
    array = xr.open_dataarray(path, engine="zarr", consolidated=False, chunks={}, inline_array=inline_array)
    assert read_matrix(array)[0] == VALUES.tolist()
    (path / "x/2.0").unlink()
    with pytest.raises(InvalidInputError, match="1 of the 3 chunks"):
        read_matrix(array)
    assert not array.values[20:].any()


@pytest.mark.filterwarnings("ignore:Without h5py")
@pytest.mark.parametrize("has_h5py", [False, True])
@pytest.mark.parametrize("file_format", ["NETCDF4", "NETCDF3_CLASSIC"])
def test_writable_netcdf4_data_array_is_checked(tmp_path, monkeypatch, file_format, has_h5py):
    with pytest.importorskip("netCDF4").Dataset(tmp_path / "a.nc", "w", format=file_format) as file:
        file.createDimension("p", 30)
        file.createDimension("f", 2)
        file.createVariable("x", "i2", ("p", "f"))[:20] = VALUES[:20]
    if not has_h5py:
        monkeypatch.setitem(sys.modules, "h5py", None)
    with xr.open_dataset(tmp_path / "a.nc", engine="netcdf4", mode="a") as dataset:
        assert read_matrix(dataset.x[:20])[0] == VALUES[:20].tolist()
        with pytest.raises(InvalidInputError, match="missing values that xarray reads as numbers"):
            read_matrix(dataset.x)


def test_source_of_many_virtual_mappings_is_scanned_once(tmp_path, monkeypatch):
    with h5py.File(tmp_path / "a.h5", "w") as file:
        source = h5py.VirtualSource(file.create_dataset("source", data=VALUES, chunks=(1, 2)))
        layout = h5py.VirtualLayout((10, 2), VALUES.dtype)
        for row in range(7):
            layout[[0, 1, 3, 9] if row == 0 else [2, 4, 5, 6, 7, 8][row - 1]] = source[row or slice(4)]
        expected = file.create_virtual_dataset("x", layout)[:].tolist()
    monkeypatch.setattr(datasets, "find_absent_chunks", scan := Mock(wraps=datasets.find_absent_chunks))
    assert read_matrix(tmp_path / "a.h5", dataset="x")[0] == expected
    assert scan.call_count == 2


@pytest.mark.parametrize("engine", ["zarr", "h5netcdf", "scipy"])
def test_lazily_transposed_selections_are_read(tmp_path, engine):
    loaded = xr.DataArray(np.arange(0.0, 240, 2).reshape(15, 8), name="x")
    encoding = {"x": {"dtype": "int16", "scale_factor": 2.0, "_FillValue": -1}}
    if engine == "zarr":
        loaded.to_zarr(tmp_path / "a", encoding=encoding, zarr_format=2)
    else:
        loaded.to_netcdf(tmp_path / "a", engine=engine, encoding=encoding)
    keys = [slice(None), slice(2, 3), slice(None, None, -2), [5, 0, 5], [-2, -1]]
    with xr.open_dataarray(tmp_path / "a", engine=engine) as array:
        for key in itertools.product(keys, repeat=2):
            assert read_matrix(array[key].T)[0] == loaded[key].T.values.tolist()
            assert read_matrix(array.T[key])[0] == loaded.T[key].values.tolist()


def test_lazily_transposed_array_takes_no_index_for_each_cell(tmp_path):
    values = np.ones((1000, 2000), "int8")
    xr.DataArray(values, name="x").to_zarr(tmp_path / "a.zarr", zarr_format=2)
    with open_source(xr.open_dataarray(tmp_path / "a.zarr", engine="zarr").T) as matrix:
        tracemalloc.start()
        try:
            assert sum(block.sum() for block in matrix.iterate_blocks(1000)) == values.size
            assert tracemalloc.get_traced_memory()[1] < 8 * values.nbytes
        finally:
            tracemalloc.stop()


@pytest.mark.parametrize(
    ("values", "chunks"),
    [(np.hstack([2019 + np.arange(30)[:, None] // 10, VALUES]), (10, 1)), (VALUES % 5 + 1, (1, 2))],
    ids=["years", "answers"],
)
def test_lost_chunk_of_whole_numbers_is_refused(tmp_path, values, chunks):
    array = zarr.create_array(tmp_path, data=values, chunks=chunks)
    (tmp_path / "c/1/0").unlink()
    with pytest.raises(InvalidInputError, match="lacks 1 of"):
        read_matrix(array)


@pytest.mark.parametrize("status", [429, 503])
def test_failed_probe_is_not_an_absent_chunk(tmp_path, status):
    zarr.create_array(tmp_path / "a.zarr", data=VALUES, chunks=(10, 2))
    with (
        serve_directory(tmp_path, lambda request: "/c/1/0" in request.path and status) as url,
        pytest.raises(InvalidInputError, match=f"{status}, message") as error,
    ):
        read_matrix(f"{url}/a.zarr?signature=secret")
    assert "secret" not in str(error.value)


def test_lazy_dataset_with_a_site_indicator_is_read(tmp_path):
    dataset = xr.Dataset({"is_north": ("p", np.repeat([0, 1], 15)), "age": ("p", VALUES[:, 0])})
    dataset.to_zarr(tmp_path / "a.zarr", zarr_format=2, encoding={"is_north": {"chunks": (15,)}})
    (tmp_path / "a.zarr/is_north/0").unlink(missing_ok=True)
    rows = read_matrix(xr.open_dataset(tmp_path / "a.zarr", engine="zarr"))[0]
    assert sorted(map(sorted, rows)) == dataset.to_pandas().values.tolist()


@pytest.mark.parametrize("dtype", ["int8", "int16"])
def test_valid_range_of_lazy_unsigned_bytes_is_unsigned(tmp_path, dtype):
    attributes = {"_Unsigned": "true", "valid_range": np.array([0, 250]).astype(dtype)}
    stored = xr.DataArray(np.array([[1, 200], [2, 251]]).astype("int8"), name="x", attrs=attributes)
    stored.to_netcdf(tmp_path / "a.h5", engine="h5netcdf")
    with xr.open_dataarray(tmp_path / "a.h5", engine="h5netcdf") as array:
        assert read_matrix(array[:1])[0] == [[1, 200]]
        with pytest.raises(InvalidInputError, match="valid_range"):
            read_matrix(array)


def test_dense_layer_does_not_replace_the_sparse_matrix_of_anndata(tmp_path):
    with h5py.File(tmp_path / "a.h5", "w") as file:
        file.update({"X/data": [1], "X/indices": [0], "X/indptr": [0] + [1] * 30, "layers/scaled": VALUES})
    with pytest.raises(InvalidInputError, match="'X' as a sparse matrix"):
        read_matrix(tmp_path / "a.h5")
    assert read_matrix(tmp_path / "a.h5", dataset="layers/scaled")[0] == VALUES.tolist()


def test_attributes_of_virtual_sources_may_differ(tmp_path):
    def read_rows(name, *values):
        path = save_virtual_dataset(tmp_path, (0, 0), [{name: value} for value in values], 10)
        return read_matrix(path, fill_missing=0)[0]

    assert read_rows("scale_factor", 2.0, [2.0]) == (2 * VALUES).tolist()
    assert read_rows("valid_range", [12, 50], [13, 69]) == (VALUES * (VALUES > 11) * (VALUES < 70)).tolist()
    with pytest.raises(InvalidInputError, match=r"part0\.h5 has cells outside"):
        read_rows("valid_range", [12, 99], [0, 99])


def test_netcdf4_file_is_opened_once_for_all_variables(tmp_path, monkeypatch):
    pytest.importorskip("netCDF4")
    xr.Dataset({"a": ("p", VALUES[:, 0]), "b": ("p", VALUES[:, 1])}).to_netcdf(tmp_path / "a.nc")
    with xr.open_dataset(tmp_path / "a.nc", engine="netcdf4") as dataset:
        monkeypatch.setattr(h5py, "File", open_file := Mock(wraps=h5py.File))
        assert read_matrix(dataset)[0] == VALUES.tolist()
    assert open_file.call_count == 1


@pytest.mark.parametrize("clock_offset_s", [0, -60, 60])
def test_rewrite_right_after_the_first_write_is_refused_over_http(tmp_path, clock_offset_s):
    with serve_directory(tmp_path, clock_offset_s=clock_offset_s) as url:
        time.sleep(1.02 - time.time() % 1)  # Without the reader's wait, both writes are in one second.
        array = zarr.create_array(tmp_path / "a.zarr", data=VALUES)
        with open_source(f"{url}/a.zarr") as source:
            array[:] = VALUES + 1
            with pytest.raises(InvalidInputError, match="changed while it was read"):
                list(source.iterate_blocks(10))


@pytest.mark.parametrize("case", ["rewritten", "scipy", "dask_astype"])
def test_lazy_data_array_that_contradicts_its_file_is_refused(tmp_path, case):
    path, array = tmp_path / "a", xr.DataArray(VALUES, {"f": [31, 12]}, ("p", "f"), "x")
    if case == "rewritten":
        array.to_zarr(path, zarr_format=2)
        source = xr.open_dataarray(path, engine="zarr")
        array[:, ::-1].to_zarr(path, mode="w", zarr_format=2)
    elif case == "scipy":
        array.assign_attrs(valid_min=12).to_netcdf(path, engine="scipy")
        source = xr.open_dataarray(path, engine="scipy")
    else:
        pytest.importorskip("dask")
        array.assign_attrs(valid_min=12).to_zarr(path, zarr_format=2)
        source = xr.open_dataarray(path, engine="zarr", chunks={}).astype(float)
    with pytest.raises(InvalidInputError):
        read_matrix(source)


def test_netcdf4_groups_are_checked_one_file_at_a_time(tmp_path, monkeypatch):
    pytest.importorskip("netCDF4")
    variables, files, open_file = {}, [], h5py.File
    for name, row_count in {"a": 30, "b": 20}.items():
        with h5netcdf.File(tmp_path / name, "w") as file:
            file.dimensions = {"p": 30}
            file.create_variable("site/x", ("p",), int, chunks=(10,))[:row_count] = VALUES[:row_count, 0]
        variables[name] = xr.open_dataarray(tmp_path / name, engine="netcdf4", group="site")

    def open_only_file(*arguments):
        assert not any(files)
        files.append(open_file(*arguments))
        return files[-1]

    monkeypatch.setattr(h5py, "File", open_only_file)
    with pytest.raises(InvalidInputError, match="never written"):
        read_matrix(xr.Dataset(variables))


def test_minimum_of_packed_netcdf3_is_a_value(tmp_path):
    pytest.importorskip("netCDF4")
    stored = xr.DataArray(np.array([[-32767, 5]], "int16"), name="x", attrs={"scale_factor": 2.0})
    stored.to_netcdf(tmp_path / "a.nc", engine="scipy")
    with xr.open_dataarray(tmp_path / "a.nc", engine="netcdf4") as array:
        assert read_matrix(array)[0] == [[-65534, 10]]


def test_file_behind_http_has_another_version_after_an_immediate_rewrite(tmp_path, monkeypatch):
    monkeypatch.setattr(remote_locations, "REQUEST_SIZE_BYTES", 8)
    with serve_directory(tmp_path) as url:
        location = parse_location(f"{url}/a.npy")
        time.sleep(1.02 - time.time() % 1)
        np.save(tmp_path / "a.npy", VALUES)
        with location.open_input(status := location.get_status(), reads_ahead=False):
            np.save(tmp_path / "a.npy", VALUES + 1)
        assert location.get_status() != status


def test_each_variable_of_a_lazy_dataset_is_read_once(tmp_path):
    xr.Dataset({"a": ("p", VALUES[:, 0])}).to_zarr(tmp_path / "a.zarr", zarr_format=2)
    requests = []
    with serve_directory(tmp_path, lambda request: requests.append((request.command, request.path))) as url:
        read_matrix(xr.open_dataset(f"{url}/a.zarr", engine="zarr", cache=False))
    assert requests.count(("GET", "/a.zarr/a/0")) == 1
