"""fill_missing, column_names, row_ids and raw_values."""

import h5py
import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pytest
import scipy.sparse

from privmm.errors import InvalidInputError
from tests.formats.reading import read_matrix

LARGE = 2**60 + 1
FRAME = pd.DataFrame({"a": pd.array([LARGE, None], "Int64"), "b": [np.nan, 2.0]}, ["x", "y"])


def save(path, write):
    write(path)
    return path


SOURCES = {
    "frame": lambda path: FRAME,
    "objects": lambda path: FRAME.astype(object),
    "categorical": lambda path: FRAME.astype("category"),
    "polars": lambda path: pl.DataFrame({"a": [LARGE, None], "b": [None, 2.0]}),
    "dictionary": lambda path: pa.table({"a": pa.array([LARGE, None]).dictionary_encode(), "b": [None, 2]}),
    "parquet": lambda path: save(path / "a.parquet", FRAME.to_parquet),
    "csv": lambda path: save(path / "a.csv", FRAME.to_csv),
    "csv2": lambda path: save(
        path / "a.txt", lambda path: FRAME.to_csv(path, sep=";", decimal=",", na_rep="NA")
    ),
    "list": lambda path: [[LARGE, np.nan], [None, 2]],
    "masked": lambda path: np.ma.masked_equal([[LARGE, 0], [0, 2]], 0),
}


@pytest.mark.parametrize("name", SOURCES)
def test_fill_missing_rounds_no_other_value(tmp_path, name):
    source = SOURCES[name](tmp_path)
    with pytest.raises(InvalidInputError, match="missing value"):
        read_matrix(source)
    assert read_matrix(source, fill_missing=0)[0] == [[LARGE, 0], [0, 2]]
    assert read_matrix(source, fill_missing="-1.5", fractional_bits=1)[0] == [[2 * LARGE, -3], [-3, 4]]


@pytest.mark.parametrize("name", SOURCES)
def test_fill_missing_takes_a_value_for_each_column(tmp_path, name):
    source, options = SOURCES[name](tmp_path), {"fractional_bits": 1}
    if name in ("list", "masked"):
        with pytest.raises(InvalidInputError, match="column_names"):
            read_matrix(source, fill_missing={"a": 1})
        options["column_names"] = ["a", "b"]
    medians = pd.Series({"b": 0.5, "a": -3, "other": 9})
    medians.to_csv(tmp_path / "medians.csv")
    for values in (dict(medians), medians, "b=0.5,a=-3", str(tmp_path / "medians.csv")):
        assert read_matrix(source, fill_missing=values, **options)[0] == [[2 * LARGE, 1], [-6, 4]]
    with pytest.raises(InvalidInputError, match=r"'a'.*missing value"):
        read_matrix(source, fill_missing={"b": 0}, **options)


def test_fill_values_follow_their_columns_through_part_files(tmp_path):
    FRAME[:1].to_parquet(tmp_path / "part-0.parquet")
    FRAME[["b", "a"]][1:].to_parquet(tmp_path / "part-1.parquet")
    assert read_matrix(tmp_path, fill_missing={"a": 5, "b": 6})[0] == [[LARGE, 6], [5, 2]]


def test_default_value_bits_hold_the_fill_value_whether_or_not_it_is_used():
    for mask in (False, True):
        rows, matrix = read_matrix(np.ma.array([[1]], np.int8, mask=mask), fill_missing=1000)
        assert (rows, matrix.value_bits) == ([[1000 if mask else 1]], 11)


@pytest.mark.parametrize(
    ("content", "message"),
    [
        ("id,a,b\nx,1,2\ny,3\n", "line 3 has 2 fields"),
        ("id,a,b\nx,1,2\n,3,4\n", "missing row ID"),
        ("id,a,b\nx,1,abc\n", "'abc' is not a number"),
        ("id,a,b\nx,1,inf\n", "not finite"),
        ("a,b\n1,2\n,\n", "skip_empty_rows=False"),
    ],
)
def test_fill_missing_hides_no_other_fault(tmp_path, content, message):
    (tmp_path / "a.csv").write_text(content)
    with pytest.raises(InvalidInputError, match=message):
        read_matrix(tmp_path / "a.csv", fill_missing=0)


def test_empty_rows_are_filled_on_request(tmp_path):
    (tmp_path / "a.csv").write_text("a,b\n1,2\n,\n")
    assert read_matrix(tmp_path / "a.csv", fill_missing=7, skip_empty_rows=False)[0] == [[1, 2], [7, 7]]


@pytest.mark.parametrize("value", [np.nan, np.inf, "mean", True, 2**70, [1], {"a": np.nan}, "a=x"])
def test_invalid_fill_value_is_refused(value):
    with pytest.raises(InvalidInputError, match="fill_missing must be a number"):
        read_matrix([[1]], fill_missing=value)


def test_integer_categoricals_are_their_values():
    frame = pd.DataFrame({"stage": pd.Categorical([30, 10], [30, 20, 10]), "age": [54, 61]})
    rows, matrix = read_matrix(frame)
    assert (rows, matrix.row_ids) == ([[30, 54], [10, 61]], None)


def test_columns_of_arrow_libraries():
    assert read_matrix(pl.Series("risk", [1, 2]))[0] == [[1], [2]]
    with pytest.raises(InvalidInputError, match="LazyFrame"):
        read_matrix(pl.LazyFrame({"a": [1]}))


@pytest.mark.parametrize("convert", [np.array, scipy.sparse.csr_array, pd.DataFrame, list])
def test_column_names_of_an_array(tmp_path, convert):
    (tmp_path / "names").write_text("age\r\nvisits\r\n")
    for names in (["age", "visits"], np.array([b"age", b"visits"]), str(tmp_path / "names")):
        assert read_matrix(convert([[1, 2]]), column_names=names)[1].column_names == ["age", "visits"]


@pytest.mark.parametrize(
    ("source", "names", "message"),
    [
        ([[1, 2]], ["a"], "column_names has 1 entries.*needs 2"),
        ([[1, 2]], {"a", "b"}, "no order"),
        ([[1, 2]], "a,b", "column_names.*sequence"),
        (FRAME, ["c", "d"], "column_names is for arrays"),
    ],
)
def test_invalid_column_names_are_refused(source, names, message):
    with pytest.raises(InvalidInputError, match=message):
        read_matrix(source, column_names=names)


def test_column_names_do_not_reorder_a_table():
    options = {"column_names": ["b", "a"], "fill_missing": 0}
    assert read_matrix(FRAME, is_weights=False, **options)[1].column_names == ["a", "b"]
    with pytest.raises(InvalidInputError, match="never reorders"):
        read_matrix(FRAME, is_weights=True, **options)


@pytest.mark.parametrize(
    ("attributes", "message"),
    [
        ({"valid_range": [0, 5]}, "missing"),
        ({"missing_value": [9]}, "missing"),
        ({"_Unsigned": "true"}, "raw_values"),
    ],
)
def test_raw_values_ignores_attributes(tmp_path, attributes, message):
    with h5py.File(tmp_path / "a.h5", "w") as file:
        file.create_dataset("values", data=[[1, 9]]).attrs.update(attributes)
    with pytest.raises(InvalidInputError, match=message):
        read_matrix(tmp_path / "a.h5")
    assert read_matrix(tmp_path / "a.h5", raw_values=True)[0] == [[1, 9]]


@pytest.mark.parametrize(("value", "message"), [("a=5,b=0,04", "NAME=VALUE"), ("a=5,b=1,a=6", "Duplicate")])
def test_no_item_of_a_fill_list_is_dropped(value, message):
    with pytest.raises(InvalidInputError, match=message):
        read_matrix(FRAME, fill_missing=value)
