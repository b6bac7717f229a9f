"""Only the values that were written to a container are read, however it is opened."""

import io
import itertools
import os
import shutil
import time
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

from privmm.client.formats import hdf5_sources, open_source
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


@pytest.mark.parametrize("kind", ["http", "open", "virtual"])
def test_storage_that_changes_during_the_read_is_refused(tmp_path, kind):
    save_with_xarray(tmp_path / "a.zarr", VALUES, 3)
    with serve_directory(tmp_path) as url:
        sources = {
            "http": f"{url}/a.zarr",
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
    for source in (path, zarr.open_array(path / "x")):
        if expected_error:
            with pytest.raises(InvalidInputError, match=expected_error):
                read_matrix(source)
        else:
            assert read_matrix(source)[0] == VALUES.tolist()


def test_source_of_many_virtual_mappings_is_scanned_once(tmp_path, monkeypatch):
    with h5py.File(tmp_path / "a.h5", "w") as file:
        source = h5py.VirtualSource(file.create_dataset("source", data=VALUES, chunks=(1, 2)))
        layout = h5py.VirtualLayout((10, 2), VALUES.dtype)
        for row in range(7):
            layout[[0, 1, 3, 9] if row == 0 else [2, 4, 5, 6, 7, 8][row - 1]] = source[row or slice(4)]
        expected = file.create_virtual_dataset("x", layout)[:].tolist()
    monkeypatch.setattr(hdf5_sources, "_check_external_files", scan := Mock(return_value=[]))
    assert read_matrix(tmp_path / "a.h5", dataset="x")[0] == expected
    assert scan.call_count == 2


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


def test_dense_layer_does_not_replace_the_sparse_matrix_of_anndata(tmp_path):
    with h5py.File(tmp_path / "a.h5", "w") as file:
        file.update({"X/data": [1], "X/indices": [0], "X/indptr": [0] + [1] * 30, "layers/scaled": VALUES})
    with pytest.raises(InvalidInputError, match="'X' as a sparse matrix"):
        read_matrix(tmp_path / "a.h5")
    assert read_matrix(tmp_path / "a.h5", dataset="layers/scaled")[0] == VALUES.tolist()


def test_limit_of_a_virtual_dataset_precedes_the_range_of_its_sources(tmp_path):
    path = save_virtual_dataset(tmp_path, (0, 0), [{"valid_range": [0, 99]}] * 2, 10)
    with h5py.File(path, "r+") as file:
        file["x"].attrs["valid_max"] = 50
    assert read_matrix(path, fill_missing=0)[0] == (VALUES * (VALUES <= 50)).tolist()


def test_attributes_of_virtual_sources_may_differ(tmp_path):
    def read_rows(name, *values):
        path = save_virtual_dataset(tmp_path, (0, 0), [{name: value} for value in values], 10)
        return read_matrix(path, fill_missing=0)[0]

    assert read_rows("scale_factor", 2.0, [2.0]) == (2 * VALUES).tolist()
    assert read_rows("valid_range", [12, 50], [13, 69]) == (VALUES * (VALUES > 11) * (VALUES < 70)).tolist()
    with pytest.raises(InvalidInputError, match=r"part0\.h5 has cells outside"):
        read_rows("valid_range", [12, 99], [0, 99])


@pytest.mark.parametrize("clock_offset_s", [0, -60, 60])
def test_rewrite_right_after_the_first_write_is_refused_over_http(tmp_path, clock_offset_s):
    with serve_directory(tmp_path, clock_offset_s=clock_offset_s) as url:
        time.sleep(1.02 - time.time() % 1)  # Without the reader's wait, both writes are in one second.
        array = zarr.create_array(tmp_path / "a.zarr", data=VALUES)
        with open_source(f"{url}/a.zarr") as source:
            array[:] = VALUES + 1
            with pytest.raises(InvalidInputError, match="changed while it was read"):
                list(source.iterate_blocks(10))


def test_minimum_of_packed_netcdf3_is_a_value(tmp_path):
    pytest.importorskip("netCDF4")
    stored = xr.DataArray(np.array([[-32767, 5]], "int16"), name="x", attrs={"scale_factor": 2.0})
    stored.to_netcdf(tmp_path / "a.nc", engine="scipy")
    with xr.open_dataarray(tmp_path / "a.nc", engine="netcdf4") as array:
        assert read_matrix(array.load())[0] == [[-65534, 10]]


@pytest.mark.parametrize(
    "limits", [{"valid_range": [0.0, 200.0]}, {"valid_max": 200.0}, {"valid_range": [0, 200]}], ids=str
)
def test_range_in_real_units_hides_no_packed_value(save_container, limits):
    members = {"x": np.int16([[108, 240]]), "x@scale_factor": 0.5} | {
        f"x@{key}": limits[key] for key in limits
    }
    with pytest.raises(InvalidInputError, match="stored or in real units"):
        read_matrix(save_container(members), fill_missing=1)


def test_range_in_the_stored_type_is_in_stored_units(tmp_path):
    with h5py.File(tmp_path / "a.h5", "w") as file:
        file["x"] = np.int16([[100, 300]])
        file["x"].attrs.update(scale_factor=0.5, valid_range=np.int16([0, 200]))
    assert read_matrix(tmp_path / "a.h5", fill_missing=1)[0] == [[50, 1]]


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


@pytest.mark.parametrize("shards", [None, (10, 1)], ids=["chunks", "shards"])
@pytest.mark.parametrize(
    ("values", "chunks"),
    [
        (np.arange(30)[:, None] % 7 // 6, (10, 1)),
        (np.arange(30)[:, None] // 10 + 1, (10, 1)),
        (np.arange(30)[:, None] % 4 + 1, (1, 1)),
    ],
    ids=["indicators", "site_codes", "counts"],
)
def test_require_all_chunks_refuses_a_lost_chunk_that_may_be_omitted(tmp_path, values, chunks, shards):
    array = zarr.create_array(path := tmp_path / "a.zarr", data=values, chunks=chunks, shards=shards)
    assert read_matrix(path, require_all_chunks=True)[0] == values.tolist()
    (path / "c/2/0").unlink()
    for source, options in itertools.product([path, array], [{}, {"raw_values": True}, {"is_weights": True}]):
        with pytest.raises(InvalidInputError, match=r"lacks 1 of.*require_all_chunks"):
            read_matrix(source, require_all_chunks=True, **options)


def test_require_all_chunks_refuses_a_chunk_that_a_shard_omits(tmp_path):
    array = zarr.create_array(tmp_path, data=np.eye(30, 2), chunks=(10, 2), shards=(30, 2))
    assert read_matrix(array)[0] == np.eye(30, 2).tolist()
    with pytest.raises(InvalidInputError, match="lacks 2 of the 3 chunks"):
        read_matrix(array, require_all_chunks=True)


def test_require_all_chunks_refuses_unwritten_hdf5_chunks_with_a_fill_value(tmp_path):
    for path in (save_virtual_dataset(tmp_path, (0, 0)), tmp_path / "part1.h5"):
        assert read_matrix(path)[0][-1] == [0, 0]
        with pytest.raises(InvalidInputError, match=r"lacks 1 of the 2 chunks.*require_all_chunks"):
            read_matrix(path, require_all_chunks=True)
    assert read_matrix(tmp_path / "part0.h5", require_all_chunks=True)[0] == VALUES[:20].tolist()


def test_omitted_chunk_of_a_measurement_is_refused_until_it_is_written_or_accepted(tmp_path):
    values = VALUES.copy()
    values[:10, 1] = 0
    array = zarr.create_array(tmp_path, data=values, chunks=(10, 1))
    with pytest.raises(InvalidInputError, match=r"write_empty_chunks=True.*raw_values=True"):
        read_matrix(array)
    assert read_matrix(array, raw_values=True)[0] == values.tolist()
    config = {"write_empty_chunks": True}
    array = zarr.create_array(tmp_path, data=values, chunks=(10, 1), overwrite=True, config=config)
    assert read_matrix(array, require_all_chunks=True)[0] == values.tolist()
