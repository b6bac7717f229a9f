import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from privmm.client.formats import parse_location, partitions
from privmm.errors import InvalidInputError
from tests.formats.reading import read_matrix

FRAME = pd.DataFrame({"patient_id": ["007", "7", "655"], "age": [54, 61, 47], "visits": [2, 0, 5]})
ROWS = [[54, 2], [61, 0], [47, 5]]


@pytest.fixture(params=["local", "s3", "large_parts"])
def write_dataset(request, tmp_path, monkeypatch):
    root = parse_location(request.getfixturevalue("bucket_url") if request.param == "s3" else tmp_path)
    if request.param == "large_parts":
        monkeypatch.setattr(partitions, "READ_SIZE_BYTES", -1)

    def write(files):
        for name, content in files.items():
            location = root / "cohort" / name
            location.parent.create_directory()
            location.write_bytes(content if isinstance(content, bytes) else content.to_parquet(index=False))
        return f"{root}/cohort"

    return write


def test_spark_and_hive_directories(write_dataset):
    path = write_dataset(
        {
            "_SUCCESS": b"",
            "_common_metadata": b"x",
            "site=a_$folder$": b"",
            "site=a/year=2/.part-2.snappy.parquet.crc": b"x",
            "site=a/year=2/part-0.snappy.parquet": FRAME[:0],
            "site=a/year=2/part-2.snappy.parquet": FRAME[:1],
            "site=a/year=2/part-10.snappy.parquet": FRAME[1:2].iloc[:, ::-1],
            "site=b%2Fc/year=10/000000_0": FRAME[2:].astype({"age": float}),
        }
    )
    rows, matrix = read_matrix(path, ignore_columns=["site"])
    assert (rows, matrix.column_names) == (ROWS, ["age", "visits"])
    assert (matrix.row_ids, matrix.row_id_name) == (["007", "7", "655"], "patient_id")
    rows, matrix = read_matrix(path, partition_columns=["year"])
    assert (rows, matrix.column_names) == ([[54, 2, 2], [61, 0, 2], [47, 5, 10]], ["age", "visits", "year"])
    assert read_matrix(path, id_column="site", ignore_columns="patient_id")[1].row_ids == ["a", "a", "b/c"]
    with pytest.raises(InvalidInputError, match=r"partition_columns.*'a' is not a number"):
        read_matrix(path, partition_columns=["site"])
    with pytest.raises(InvalidInputError, match="no directory month=VALUE"):
        read_matrix(path, partition_columns=["month"])


def test_null_partition_is_a_missing_value(write_dataset):
    path = write_dataset(
        {"sex=1/a.parquet": FRAME[:2], "sex=__HIVE_DEFAULT_PARTITION__/a.parquet": FRAME[2:]}
    )
    with pytest.raises(InvalidInputError, match="missing value"):
        read_matrix(path, partition_columns="sex")
    assert [row[2] for row in read_matrix(path, partition_columns="sex", fill_missing=9)[0]] == [1, 1, 9]


def test_weights_partitioned_by_feature_keep_their_ids(write_dataset):
    weights = pd.DataFrame({"risk": [2, 3]})
    rows, matrix = read_matrix(write_dataset({"x=visits/a.pq": weights[:1], "x=age/a.pq": weights[1:]}))
    assert (rows, matrix.row_ids) == ([[3], [2]], ["age", "visits"])


def test_directory_of_text_parts(write_dataset):
    files = {f"site={row}/part-0.csv": FRAME[row : row + 1].to_csv(index=False).encode() for row in range(3)}
    rows, matrix = read_matrix(write_dataset({**files, "site=0/part-1.csv": b""}))
    assert (rows, matrix.row_ids) == (ROWS, ["007", "7", "655"])


@pytest.mark.parametrize(
    ("name", "content", "message"),
    [
        ("b.parquet", FRAME.drop(columns="age"), "differ in their columns: only one has 'age'"),
        ("b.parquet", FRAME.assign(bmi=1), "only one has 'bmi'"),
        ("b.parquet", FRAME.drop(columns="patient_id"), "row IDs come from different columns"),
        ("b.parquet", FRAME.assign(age=np.nan), r"b\.parquet, row 0 \('007'\).*missing"),
        ("b.parquet", b"", r"b\.parquet"),
        ("b.orc", b"x", r"b\.orc is not Parquet"),
        ("_temporary/0/b.parquet", FRAME, "still being written"),
        ("_delta_log/0.json", b"{}", "snapshot"),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
def test_no_file_is_skipped_silently(write_dataset, name, content, message):
    with pytest.raises(InvalidInputError, match=message):
        read_matrix(write_dataset({"a.parquet": FRAME, name: content}))


def test_arrow_dataset_with_a_linked_partition(tmp_path):
    pq.write_to_dataset(pa.table(FRAME.assign(site=list("aab"))), tmp_path / "a.parquet", ["site"])
    (tmp_path / "a.parquet/site=b").rename(tmp_path / "elsewhere")
    (tmp_path / "a.parquet/site=b").symlink_to(tmp_path / "elsewhere")
    assert read_matrix(tmp_path / "a.parquet")[0] == ROWS


def test_directory_without_data_is_refused(write_dataset):
    with pytest.raises(InvalidInputError, match="no Parquet or text file"):
        read_matrix(write_dataset({"_SUCCESS": b""}))
