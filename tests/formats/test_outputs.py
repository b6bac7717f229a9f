import csv
import json

import duckdb
import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from fsspec.implementations.memory import MemoryFileSystem

from privmm.client.formats import OUTPUT_SUFFIXES, check_output_path, table_writers, write_matrix
from privmm.client.formats.remote_locations import RemoteLocation
from privmm.errors import InvalidInputError
from tests.formats.reading import read_matrix

VALUES = np.random.default_rng(5).integers(-(2**63), 2**63, (50, 3))
IDS = ["007", "7", 'a,"b"', "é\tx", *(f"p{index}" for index in range(46))]


def iterate_reused_buffer(values, row_count):
    buffer = np.empty((row_count, values.shape[1]), np.int64)
    for start in range(0, len(values), row_count):
        part = values[start : start + row_count]
        buffer[: len(part)] = part
        yield buffer[: len(part)]


@pytest.mark.parametrize("is_labelled", [False, True])
@pytest.mark.parametrize("suffix", OUTPUT_SUFFIXES)
def test_round_trip(tmp_path, monkeypatch, suffix, is_labelled):
    monkeypatch.setattr(table_writers, "_ROW_GROUP_SIZE_BYTES", 250)
    monkeypatch.setattr(table_writers, "_TEXT_BATCH_CELL_COUNT", 9)
    path = tmp_path / f"c{suffix}"
    labels = {"row_ids": IDS, "row_id_name": "who", "column_names": ["x", "y", "z"]} if is_labelled else {}
    write_matrix(path, VALUES.shape, iterate_reused_buffer(VALUES, 7), **labels)
    options = {"id_column": 0} if is_labelled and "sv" in suffix else {}
    rows, matrix = read_matrix(path, **options)
    assert rows == VALUES.tolist()
    if suffix != ".npy":
        assert {name: getattr(matrix, name) for name in labels} == labels
    assert len(list(tmp_path.iterdir())) == 1 + ("sv" in suffix and not is_labelled)


@pytest.mark.parametrize("column_names", [None, ["2020", "2021"], ["risk", "7"]], ids=str)
@pytest.mark.parametrize("row_id_name", [None, "patient_id", "who"])
@pytest.mark.parametrize("row_ids", [None, ["p1", "p2"]], ids=str)
def test_csv_without_a_text_header_is_read_back(tmp_path, column_names, row_id_name, row_ids):
    labels = {"column_names": column_names, "row_id_name": row_id_name, "row_ids": row_ids}
    for _ in range(2):
        write_matrix(tmp_path / "c.csv", (2, 2), [np.array([[7, 3], [1, 5]])], **labels)
        rows, matrix = read_matrix(tmp_path / "c.csv", fractional_bits=1)
        assert (rows, matrix.row_ids, matrix.refusals.unproven_columns) == ([[14, 6], [2, 10]], row_ids, None)


@pytest.mark.parametrize(
    ("name", "load"),
    [("c.npy", np.load), ("c.parquet", pd.read_parquet), ("c.csv.gz", pd.read_csv)],
)
def test_float_output_is_read_by_its_library(tmp_path, name, load):
    blocks = [np.array([[3, -(2**14)]])]
    write_matrix(tmp_path / name, (1, 2), blocks, column_names=["x", "y"], fractional_bits=14, as_float=True)
    assert np.asarray(load(tmp_path / name)).tolist() == [[3 / 2**14, -1.0]]


@pytest.mark.parametrize("shape", [(0, 2), (2, 0), (0, 0)])
@pytest.mark.parametrize("suffix", [".npy", ".parquet", ".csv"])
def test_zero_sized_output(tmp_path, suffix, shape):
    path = tmp_path / f"c{suffix}"
    write_matrix(path, shape, [], row_ids=IDS[: shape[0]])
    _, matrix = read_matrix(path, id_column=None if suffix == ".npy" else 0)
    assert (matrix.row_count, matrix.column_count) == shape


def test_labels_are_not_formulas(tmp_path):
    ids = ["=1+1", "+A1", "-A1", "@SUM(A1)", "\t=1", " =1", "x;=1", "-5", "007"]
    write_matrix(tmp_path / "c.csv", (9, 1), [np.full((9, 1), -1)], row_ids=ids, column_names=["=B1"])
    content = (tmp_path / "c.csv").read_text()
    expected_ids = ["'=1+1", "'+A1", "'-A1", "'@SUM(A1)", "'\t=1", "' =1", "x;=1", "-5", "007"]
    assert list(csv.reader(content.splitlines())) == [["id", "'=B1"], *([i, "-1"] for i in expected_ids)]
    assert '"x;=1"' in content


@pytest.mark.parametrize("suffix", OUTPUT_SUFFIXES)
def test_failure_leaves_the_previous_file(tmp_path, suffix):
    def iterate_until_interrupted():
        yield VALUES[:10]
        raise KeyboardInterrupt

    path = tmp_path / f"c{suffix}"
    path.write_bytes(b"previous")
    with pytest.raises(KeyboardInterrupt):
        write_matrix(path, VALUES.shape, iterate_until_interrupted())
    with pytest.raises(InvalidInputError, match="hold 10 rows"):
        write_matrix(path, VALUES.shape, [VALUES[:10]])
    with pytest.raises(InvalidInputError, match="does not fit"):
        write_matrix(path, VALUES.shape, [VALUES, VALUES])
    assert (list(tmp_path.iterdir()), path.read_bytes()) == ([path], b"previous")


@pytest.mark.parametrize(("name", "message"), [("c.xlsx", "suffix"), ("absent/c.npy", "does not exist")])
def test_output_path_is_checked(tmp_path, name, message):
    with pytest.raises(InvalidInputError, match=message):
        check_output_path(tmp_path / name)


@pytest.mark.parametrize(("as_float", "bits", "scale"), [(False, "2", "0.25"), (True, "0", "1.0")])
def test_parquet_explains_itself(tmp_path, as_float, bits, scale):
    origin = {"cohort_name": "north", "model_name": "risk", "error_bound": 1e-5}
    write_matrix(tmp_path / "c.pq", (1, 1), [np.array([[6]])], fractional_bits=2, as_float=as_float, **origin)
    assert {
        key.decode(): value.decode() for key, value in pq.read_schema(tmp_path / "c.pq").metadata.items()
    } == {
        "privmm.version": "1",
        "privmm.fractional_bits": bits,
        "privmm.scale": scale,
        "privmm.cohort": "north",
        "privmm.model": "risk",
        "privmm.error_bound": "1e-05",
        "privmm.id_column": "",
    }


def test_fixed_point_csv_says_that_it_is_scaled(tmp_path):
    path = tmp_path / "c.csv"
    write_matrix(path, (1, 1), [np.array([[8]])], fractional_bits=2, model_name="risk")
    metadata = json.loads((tmp_path / "c.csv-metadata.json").read_text())
    assert path.read_text() == "8\n"
    assert "divide each by 2^2" in metadata["dc:description"]
    assert metadata["notes"][0]["privmm.model"] == "risk"
    with pytest.raises(InvalidInputError, match=r"2\^-2.*raw_values"):
        read_matrix(path)
    assert read_matrix(path, raw_values=True)[0] == [[8]]
    write_matrix(path, (1, 1), [np.array([[8]])], fractional_bits=2, as_float=True)
    assert read_matrix(path)[0] == [[2]]
    write_matrix(path, (1, 1), [np.array([[8]])], fractional_bits=2, as_float=True, column_names=["risk"])
    assert (list(tmp_path.iterdir()), read_matrix(path)[0]) == ([path], [[2]])


class EagerFileSystem(MemoryFileSystem):
    """Like adlfs, it is an object store whose files commit on `close`, whatever `autocommit` says."""

    async_impl, mirror_sync_methods = True, False

    def _open(self, path, mode="rb", **options):
        file = super()._open(path, mode, **options)
        if mode == "wb":
            del self.store[file.path]
            file.close = file.commit
        return file


@pytest.fixture
def eager_output(tmp_path):
    location = RemoteLocation(EagerFileSystem(), f"/{tmp_path.name}/a.npy", f"abfs://{tmp_path.name}/a.npy")
    location.write_bytes(b"complete")
    return location


def test_failed_write_publishes_nothing_where_close_commits(eager_output):
    with pytest.raises(ZeroDivisionError), eager_output.open_output() as file:
        file.write(b"partial")
        raise ZeroDivisionError
    assert (eager_output.read_bytes(), eager_output.parent.list_children()) == (b"complete", [eager_output])


def test_pending_write_can_be_aborted_where_close_commits(eager_output):
    location = eager_output.copy_with_write_check(lambda: eager_output.parent.abort_writes({"a.npy"}))
    with pytest.raises(FileNotFoundError):
        location.write_bytes(b"superseded")
    assert eager_output.read_bytes() == b"complete"


@pytest.mark.parametrize("dtype", ["int64", "float32", "float64"])
@pytest.mark.parametrize("shape", [(0, 2), (1, 1), (70, 20), (20_000, 2)], ids=str)
def test_three_readers_agree_on_a_parquet_output(tmp_path, shape, dtype):
    path, values = tmp_path / "c.parquet", np.random.default_rng(0).integers(-99, 99, shape).astype(dtype)
    row_ids = [["", "é" * 200, f"p{row}"][row % 3] for row in range(shape[0])]
    names = [f'риск."{index}"' for index in range(shape[1])]
    options = {"as_float": dtype != "int64", "float_dtype": dtype, "buffer_size_bytes": values.nbytes // 17}
    write_matrix(path, shape, np.array_split(values, 3), row_ids=row_ids, column_names=names, **options)
    tables = pq.read_table(path), pl.read_parquet(path).to_arrow(), pa.table(duckdb.read_parquet(str(path)))
    for table in tables:
        assert table.column_names == ["id", *names] and table["id"].to_pylist() == row_ids
        np.testing.assert_array_equal(np.array([table[name] for name in names]).T, values, strict=True)
