"""A pandas frame must read the same in memory, from Parquet and from CSV."""

from decimal import Decimal

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from privmm.client.formats import open_source, parquet, spools, tables
from privmm.client.formats.values import FloatConverter
from privmm.errors import InvalidInputError
from tests.formats.reading import read_matrix

FRAME = pd.DataFrame({"a": [2**60 + 1, 2, 3], "b": [4.0, 5.0, 6.0], "c": [True, False, True], "d": [7, 8, 9]})
ROWS = [[2**60 + 1, 4, 1, 7], [2, 5, 0, 8], [3, 6, 1, 9]]
IDS = ["007", "7", "655"]


@pytest.fixture(params=["memory", "parquet", "csv"])
def store_frame(request, tmp_path, monkeypatch):
    monkeypatch.setattr(tables, "_MAX_BATCH_ROW_COUNT", 2)

    def store(frame):
        if request.param == "memory":
            return frame
        path = tmp_path / f"a.{request.param}"
        getattr(frame, f"to_{request.param}")(path)
        return path

    return store


@pytest.mark.parametrize(
    ("frame", "expected_ids", "expected_name"),
    [
        (FRAME.set_axis(IDS), IDS, None),
        (FRAME.set_axis(IDS).rename_axis("who"), IDS, "who"),
        (FRAME.set_axis([9, 4, 6]), ["9", "4", "6"], None),
        (FRAME.set_axis(pd.RangeIndex(10, 16, 2, name="id")), ["10", "12", "14"], "id"),
        (FRAME.assign(who=IDS)[["who", *FRAME]], IDS, "who"),
        (FRAME.assign(patient_id=[7, 8, 655]), ["7", "8", "655"], "patient_id"),
        (FRAME.assign(patientId=[7, 8, 655]).set_axis([9, 4, 6]), ["7", "8", "655"], "patientId"),
        (FRAME.assign(feature=["x", "y", "z"]), ["x", "y", "z"], "feature"),
        (FRAME.assign(ID=pd.Categorical(["x", "y", "z"])), ["x", "y", "z"], "ID"),
    ],
)
def test_row_ids(store_frame, frame, expected_ids, expected_name):
    rows, matrix = read_matrix(store_frame(frame))
    assert (rows, matrix.column_names) == (ROWS, list(FRAME))
    assert (matrix.row_ids, matrix.row_id_name) == (expected_ids, expected_name)


@pytest.mark.parametrize("dtype", ["float64", "Int64", "boolean", "int64[pyarrow]", "object"])
def test_missing_value_is_located(store_frame, dtype):
    frame = FRAME.assign(b=pd.Series([1, 0, None], dtype=dtype)).set_axis(IDS)
    with pytest.raises(InvalidInputError, match=r"row.*'655'.*column.*'b'.*missing"):
        read_matrix(store_frame(frame))


@pytest.mark.parametrize("dtype", ["Int64", "UInt64", "int64[pyarrow]", "object"])
def test_large_integers_are_exact(store_frame, dtype):
    assert read_matrix(store_frame(FRAME.astype({"a": dtype})))[0] == ROWS


def test_decimal_column(store_frame):
    frame = pd.DataFrame({"w": [Decimal("0.25"), Decimal("9007199254740993.00")]})
    assert read_matrix(store_frame(frame), fractional_bits=1)[0] == [[0], [2**54 + 2]]


def test_column_options(store_frame):
    source = store_frame(FRAME.assign(id=IDS, site_id=1, remark="x"))
    with pytest.raises(InvalidInputError, match="'id', 'site_id'"):
        read_matrix(source)
    with pytest.raises(InvalidInputError, match=r"'remark'.*ignore_columns"):
        read_matrix(source, id_column="id")
    with pytest.raises(InvalidInputError, match="no column 'who'"):
        read_matrix(source, id_column="who")
    rows, matrix = read_matrix(source, id_column="id", ignore_columns=["site_id", "remark"])
    assert (rows, matrix.row_ids) == (ROWS, IDS)


def test_missing_row_id_is_refused(store_frame):
    with pytest.raises(InvalidInputError, match="missing"):
        read_matrix(store_frame(FRAME.assign(id=["x", None, "z"])))


def test_frame_without_rows(store_frame):
    _, matrix = read_matrix(store_frame(FRAME[:0]))
    assert (matrix.row_count, matrix.column_count) == (0, 4)


def test_default_labels_and_value_bits(tmp_path):
    frame = pd.DataFrame(np.ones((2, 3), np.int16)).astype({1: np.uint16})
    _, matrix = read_matrix(frame)
    assert (matrix.value_bits, matrix.row_ids, matrix.column_names) == (17, None, ["0", "1", "2"])
    frame.to_parquet(tmp_path / "a.parquet")
    _, matrix = read_matrix(tmp_path / "a.parquet")
    assert (matrix.value_bits, matrix.row_ids) == (17, None)


def test_series_is_one_column():
    rows, matrix = read_matrix(pd.Series({"b": 10, "a": 100}, name="score"))
    assert (rows, matrix.row_ids, matrix.column_names) == ([[10], [100]], ["b", "a"], ["score"])


@pytest.mark.parametrize("max_memory_bytes", [0, 30_000, 1 << 30], ids=["temporary_file", "both", "memory"])
@pytest.mark.parametrize(
    "index", [None, pd.RangeIndex(5, 105, 2), [f"p{row}" for row in range(50)]], ids=type
)
def test_wide_parquet_is_read_in_bands(tmp_path, monkeypatch, max_memory_bytes, index):
    monkeypatch.setattr(spools, "_UNCOUNTED_BYTES", 0)
    monkeypatch.setattr(spools, "DEFAULT_BUDGET", spools.MemoryBudget(max_memory_bytes))
    monkeypatch.setattr(parquet, "_BAND_BATCH_ROW_COUNT", 7)
    values = np.random.default_rng(0).integers(-(2**15), 2**15, (50, 400))
    values[:, 1] += 2**60
    frame = pd.DataFrame(values, index).add_prefix("f")
    frame = frame.astype({f"f{column}": ("float64", "int16")[column % 2] for column in range(0, 400, 3)})
    frame = frame.copy()  # Consolidates the columns, which avoids a warning.
    frame.insert(200, "remark", "text")
    path = tmp_path / "a.parquet"
    frame.to_parquet(path, row_group_size=20)
    rows, matrix = read_matrix(path, ignore_columns=["remark"])
    assert rows == values.tolist()
    assert matrix.row_ids == (None if index is None else list(map(str, index)))
    frame.loc[frame.index[38], "f300"] = None
    frame.to_parquet(path, row_group_size=20)
    with pytest.raises(InvalidInputError, match=r"row 38.*column 300 \('f300'\).*missing"):
        read_matrix(path, ignore_columns=["remark"])


@pytest.mark.parametrize(
    ("dtype", "fill_value", "spooled_dtypes"),
    [
        ("float32", None, ["float32"]),
        ("float32", 0.1, ["float32", "float64"]),  # Only the first band has a filled cell.
        ("float64", None, ["float64"]),
    ],
)
def test_wide_parquet_is_spooled_as_float32_only_if_that_is_exact(
    tmp_path, monkeypatch, dtype, fill_value, spooled_dtypes
):
    dtypes, store_array = set(), spools.Spool.store_array
    monkeypatch.setattr(
        spools.Spool, "store_array", lambda spool, array: dtypes.add(array.dtype) or store_array(spool, array)
    )
    values = np.random.default_rng(0).normal(size=(5, 300)).astype(dtype)
    values[0, 0] = 0 if fill_value is None else np.nan
    pd.DataFrame(values).add_prefix("f").to_parquet(tmp_path / "a.parquet")
    with open_source(tmp_path / "a.parquet", converter=FloatConverter(), fill_missing=fill_value) as source:
        [block] = source.iterate_blocks(5)
    np.testing.assert_array_equal(block, np.nan_to_num(values.astype(float), nan=0.1), strict=True)
    assert dtypes == set(map(np.dtype, spooled_dtypes))


@pytest.mark.parametrize(
    ("dtype", "value", "message"),
    [
        (np.float32, np.nan, "missing value"),
        (np.float32, np.inf, "not finite"),
        (np.float32, -np.inf, "not finite"),
        (np.float64, -1e101, "beyond 1e"),
    ],
)
def test_invalid_float_in_a_band_of_wide_parquet_is_located(tmp_path, dtype, value, message):
    values = np.ones((5, 300), dtype)
    values[3, 200] = value
    table = pa.table({f"x{index}": column for index, column in enumerate(values.T)})  # NaN is not null.
    pq.write_table(table, tmp_path / "wide.parquet")
    with (
        open_source(tmp_path / "wide.parquet", converter=FloatConverter()) as source,
        pytest.raises(InvalidInputError, match=f"row 3, column 200 .*{message}"),
    ):
        list(source.iterate_blocks(5))


def test_wide_parquet_with_a_nested_column_or_no_rows(tmp_path):
    frame = pd.DataFrame(np.arange(600).reshape(2, 300)).add_prefix("f")
    frame[:0].to_parquet(tmp_path / "a.parquet")
    assert read_matrix(tmp_path / "a.parquet")[0] == []
    frame.insert(1, "nested", [{"x": 1, "y": 2}] * 2)
    frame.to_parquet(tmp_path / "a.parquet")
    rows, _ = read_matrix(tmp_path / "a.parquet", ignore_columns=["nested"])
    assert rows == np.arange(600).reshape(2, 300).tolist()


def test_empty_text_is_a_missing_row_id(store_frame):
    with pytest.raises(InvalidInputError, match="missing row ID"):
        read_matrix(store_frame(FRAME.assign(id=["x", "", "z"])))
