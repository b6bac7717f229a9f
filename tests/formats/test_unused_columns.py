"""A column outside used_columns may hold anything. It is read as 0, so the shape and the width stay."""

import datetime

import numpy as np
import pandas as pd
import polars as pl
import pytest

from privmm.errors import InvalidInputError
from tests.formats.reading import read_matrix

UNUSED_COLUMNS = {
    "text": ["F", "M"],
    "free text": ['fell, "twice"\nat home', None],
    "date": pd.to_datetime(["2026-01-02", None]),
    "date object": [datetime.date(2026, 1, 2), datetime.date(2026, 3, 4)],
    "duration": pd.to_timedelta([1, 2], "D"),
    "category": pd.Categorical(["low", "high"]),
    "nan": [np.nan, 1.5],
    "empty": [None, None],
    "infinite": [np.inf, 1e300],
    "nullable": pd.array([None, 2**62], "Int64"),
    "grouped": ["1,234", "12%"],
    "list": [[1, 2], []],
}


def write_parts(frame, path):
    path.mkdir()
    frame[:1].to_csv(path / "part-0.csv", index=False)
    frame[1:].iloc[:, ::-1].to_csv(path / "part-1.csv", index=False)


WRITERS = {
    "a.csv": lambda frame, path: frame.to_csv(path, index=False),
    "a.tsv": lambda frame, path: frame.to_csv(path, sep="\t"),
    "a.parquet": pd.DataFrame.to_parquet,
    "parts": write_parts,
}


@pytest.fixture(params=["pandas", "polars", *WRITERS])
def store_frame(request, tmp_path):
    def store(frame):
        if request.param not in WRITERS:
            return frame if request.param == "pandas" else pl.from_pandas(frame)
        WRITERS[request.param](frame, tmp_path / request.param)
        return tmp_path / request.param

    return store


@pytest.mark.parametrize("kind", UNUSED_COLUMNS)
def test_unused_column_is_read_as_zero(store_frame, kind):
    columns = {"patient_id": ["p1", "p2"], "age": [54, 61], "other": UNUSED_COLUMNS[kind], "visits": [2, 0]}
    source = store_frame(pd.DataFrame(columns))
    rows, matrix = read_matrix(source, used_columns={"age", "visits"})
    assert (rows, matrix.column_names) == ([[54, 0, 2], [61, 0, 0]], ["age", "other", "visits"])
    assert matrix.row_ids == ["p1", "p2"]
    with pytest.raises(InvalidInputError):
        read_matrix(source, used_columns={"age", "other"}, value_bits=32)


def test_unused_columns_of_an_array_and_of_a_wide_table(tmp_path):
    values, names = np.ones((2, 600)), [f"f{index}" for index in range(600)]
    values[:, 100:400] = np.nan
    frame = pd.DataFrame(values, columns=names).astype(dict.fromkeys(names[120:390], str))
    frame.to_parquet(tmp_path / "a.parquet")
    used_columns, expected = {*names[:100], *names[400:]}, np.nan_to_num(values).tolist()
    assert read_matrix(values, column_names=names, used_columns=used_columns)[0] == expected
    assert read_matrix(tmp_path / "a.parquet", used_columns=used_columns)[0] == expected


def test_width_does_not_depend_on_which_columns_are_used():
    frame = pd.DataFrame({"a": np.int8([1]), "b": np.int32([2]), "note": ["x"]})
    assert {read_matrix(frame, used_columns={name})[1].value_bits for name in "ab"} == {32}


def test_every_column_without_a_name_is_used(tmp_path):
    (tmp_path / "a.csv").write_text("1,5;2\n")
    for source in (tmp_path / "a.csv", pd.DataFrame([[1.5, 2]], dtype=object), np.array([[1.5, 2]])):
        assert read_matrix(source, used_columns={"0"}, header=False, fractional_bits=1)[0] == [[3, 4]]


@pytest.mark.parametrize("cells", [[None, "smoker"], [datetime.date(1970, 1, 2)] * 2, [[1], [2]]], ids=str)
def test_unlisted_object_column_is_left_out_as_in_parquet(tmp_path, cells):
    frame = pd.DataFrame({"id": ["p1", "p2"], "age": [54, 61], "note": pd.Series(cells, dtype=object)})
    frame.to_parquet(tmp_path / "a.parquet")
    for source in (frame, tmp_path / "a.parquet"):
        assert read_matrix(source, listed_columns={"age"})[0] == [[54], [61]]


def test_fill_value_is_no_evidence_of_the_dialect(tmp_path):
    (path := tmp_path / "a.csv").write_text("id;age;visits\np1;54;3\np2;61;\n")
    assert read_matrix(path, fill_missing=2.125, fractional_bits=3)[0] == [[432, 24], [488, 17]]
    (path := tmp_path / "a.tsv").write_text("id\tcost\np1\t987\np2\t1.234\np3\tNA\n")
    with pytest.raises(InvalidInputError, match=r"'1\.234' is either"):
        read_matrix(path, fill_missing=2.5, fractional_bits=3)
