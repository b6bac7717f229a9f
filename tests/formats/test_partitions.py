import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from privmm.client.formats import parse_location, partitions
from privmm.errors import InvalidInputError
from tests.formats.reading import read_matrix
from tests.formats.test_row_ids import read_written_ids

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
    _, matrix = read_matrix(path, id_column="site", ignore_columns="patient_id", allow_duplicate_ids=True)
    assert matrix.row_ids == ["a", "a", "b/c"]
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
    path = write_dataset({"x=visits/a.pq": weights[:1], "x=age/a.pq": weights[1:]})
    assert "id_column" in read_matrix(path)[1].refusals.undeclared_rows
    rows, matrix = read_matrix(path, id_column="x")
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


def encode_csv(frame):
    return frame.to_csv(index=False).encode()


@pytest.mark.parametrize(
    "files",
    [
        {"a.parquet": FRAME, "a (1).parquet": FRAME[1:2]},
        {"a.parquet": FRAME[1:2], "a.csv": encode_csv(FRAME)},
        {"a.parquet": FRAME[1:2], "backup/a.parquet": FRAME},
        {"day=1/a.parquet": FRAME[:2], "day=2/a.parquet": FRAME[2:], "day=3/a.parquet": FRAME[1:2]},
    ],
    ids=["copy", "two_formats", "backup", "snapshots"],
)
def test_row_id_in_two_files_is_refused(write_dataset, files):
    path = write_dataset(files)
    with pytest.raises(InvalidInputError, match=r"row ID '7' is in .*cohort/.* and .*allow_duplicate_ids"):
        read_matrix(path)
    assert sorted(read_matrix(path, allow_duplicate_ids=True)[1].row_ids) == ["007", "655", "7", "7"]


def test_row_id_may_repeat_within_a_file(write_dataset):
    path = write_dataset({"a.parquet": FRAME.iloc[[0, 0]], "b.parquet": FRAME[1:2]})
    assert read_matrix(path)[1].row_ids == ["007", "007", "7"]


VALUES = FRAME.drop(columns="patient_id")


@pytest.mark.parametrize(
    "template",
    [
        "patient_id={}/year=2026/a.parquet",
        "year=2026/patient_id={}/a.parquet",
        "patient_id={}/year=2026/month=1/a.csv",
    ],
)
def test_partition_key_is_the_row_id(write_dataset, template):
    parts = {template.format(name): VALUES[row : row + 1] for row, name in enumerate(["a", "b", "c"])}
    files = {name: encode_csv(part) if name.endswith(".csv") else part for name, part in parts.items()}
    rows, matrix = read_matrix(write_dataset(files))
    assert (rows, matrix.row_ids) == (ROWS, ["a", "b", "c"])


@pytest.mark.parametrize(
    ("names", "key"),
    [
        (["PATNO=a/year=1", "PATNO=b/year=1"], "PATNO"),
        (["site_id=1/patient_id=a", "site_id=1/patient_id=b"], "patient_id"),
        (["patient_id=a/visit_id=1", "patient_id=b/visit_id=1"], "patient_id"),
        (["site=a", "site=b"], "site"),
        (["site_id=a", "site_id=b"], "site_id"),
    ],
)
def test_key_that_may_not_be_the_row_id_needs_id_column(write_dataset, names, key):
    path = write_dataset({f"{names[0]}/0.pq": VALUES[:1], f"{names[1]}/0.pq": VALUES[1:]})
    with pytest.raises(InvalidInputError, match="id_column"):
        read_written_ids(path)
    assert read_matrix(path, id_column=key)[1].row_ids == ["a", "b", "b"]
    rows, matrix = read_matrix(path, id_column=False)
    assert (rows, matrix.row_ids) == (ROWS, None)


def test_row_numbers_do_not_replace_an_id_key(write_dataset):
    path = write_dataset({f"patient_id=p{row}/0.csv": VALUES[row:][:1].to_csv().encode() for row in range(3)})
    with pytest.raises(InvalidInputError, match="id_column"):
        read_matrix(path)
    assert read_matrix(path, id_column="patient_id")[1].row_ids == ["p0", "p1", "p2"]


@pytest.mark.parametrize(
    "index",
    [
        pd.RangeIndex(100, 103, name="patient_id"),
        pd.RangeIndex(3, name="patient_id"),
        pd.RangeIndex(10, 40, 10, name="PATNO"),
        pd.RangeIndex(1, 4),
    ],
    ids=str,
)
def test_index_that_pandas_dropped_is_refused(tmp_path, index):
    frame = VALUES.assign(site=list("aba")).set_axis(index)
    frame.to_parquet(tmp_path / "dropped", partition_cols=["site"])
    with pytest.raises(InvalidInputError, match=r"index=True.*id_column=False"):
        read_matrix(tmp_path / "dropped")
    assert read_matrix(tmp_path / "dropped", id_column=False)[0] == [ROWS[0], ROWS[2], ROWS[1]]
    frame.to_parquet(tmp_path / "kept", partition_cols=["site"], index=True)
    rows, matrix = read_matrix(tmp_path / "kept")
    assert dict(zip(matrix.row_ids, rows, strict=True)) == dict(zip(map(str, index), ROWS, strict=True))


def test_dropped_row_numbers_need_no_option(tmp_path):
    frame = FRAME.assign(site=list("aab")).set_axis(pd.RangeIndex(5, 8))
    frame.to_parquet(tmp_path / "a", partition_cols=["site"])
    assert read_matrix(tmp_path / "a")[1].row_ids == ["007", "7", "655"]


@pytest.mark.parametrize("sites", [list("aab"), [1, 1, 2], [pd.Timestamp(2026, 1, day) for day in (1, 1, 2)]])
@pytest.mark.parametrize("options", [{}, {"ignore_columns": "site"}])
def test_key_that_is_also_in_the_files(tmp_path, sites, options):
    frame = pl.from_pandas(FRAME.assign(site=sites)).select("site", *FRAME.columns)
    frame.write_parquet(tmp_path / "a", partition_by="site")
    rows, matrix = read_matrix(tmp_path / "a", **options)
    assert (rows, matrix.row_ids) == (ROWS, ["007", "7", "655"])


def test_key_in_the_files_as_a_feature_or_the_row_id(tmp_path):
    pl.from_pandas(FRAME).write_parquet(tmp_path / "a", partition_by="age")
    rows, matrix = read_matrix(tmp_path / "a", partition_columns="age")
    assert (rows, matrix.column_names) == (sorted(ROWS), ["age", "visits"])
    pl.from_pandas(FRAME).write_parquet(tmp_path / "b", partition_by="patient_id")
    assert sorted(read_matrix(tmp_path / "b")[1].row_ids) == ["007", "655", "7"]


@pytest.mark.parametrize(
    ("dtypes", "age", "value_bits"),
    [
        (("int32", "float64"), 2**40, 64),
        (("int8", "int16"), 300, 16),
        (("int16", "uint16"), 40000, 17),
        (("int16", "int16"), 47, 16),
    ],
)
def test_value_bits_cover_every_file(write_dataset, dtypes, age, value_bits):
    first, last = VALUES.astype(dtypes[0]), VALUES.assign(age=age).astype(dtypes[1])
    rows, matrix = read_matrix(write_dataset({"a.pq": first, "b.pq": first, "c.pq": last}))
    assert (rows[-1], matrix.value_bits) == ([age, 5], value_bits)


@pytest.mark.parametrize("empty_name", ["part-0.csv", "part-2.csv"])
@pytest.mark.parametrize("header", [b"who,age,visits\n", b"who,age,visits", b"who,age,visits\r\n\r\n"])
def test_text_part_with_only_a_header(write_dataset, empty_name, header):
    path = write_dataset({empty_name: header, "part-1.csv": b"who,age,visits\np1,54,2\np2,61,0\n"})
    rows, matrix = read_matrix(path)
    assert (rows, matrix.row_ids) == (ROWS[:2], ["p1", "p2"])


def test_parquet_part_without_rows_does_not_set_the_types(write_dataset):
    empty = FRAME[:0].astype(object)
    path = write_dataset({"a.pq": empty, "b.pq": FRAME.astype({"age": "int8", "visits": "int8"})})
    rows, matrix = read_matrix(path)
    assert (rows, matrix.value_bits) == (ROWS, 8)


@pytest.mark.parametrize("suffix", [".c000", ".c001.snappy", ".parq", ".parquet.gzip"])
def test_parquet_part_may_have_any_suffix(write_dataset, suffix):
    assert read_matrix(write_dataset({f"part-0{suffix}": FRAME[:1], f"part-1{suffix}": FRAME[1:]}))[0] == ROWS


@pytest.mark.parametrize(
    ("suffix", "codec"),
    [(".tsv.bgz", "gzip"), (".txt.bgz", "gzip"), (".tsv.bz2", "bz2"), (".csv.zst", "zstd")],
)
def test_compressed_text_of_several_members(write_dataset, suffix, codec):
    text, data = FRAME.to_csv(index=False, sep="\t").encode(), b""
    for member in (text[:30], text[30:], b""):  # bgzip ends a file with an empty member.
        with pa.CompressedOutputStream(sink := pa.BufferOutputStream(), codec) as stream:
            stream.write(member)
        data += sink.getvalue().to_pybytes()
    path = write_dataset({f"a{suffix}": data})
    assert read_matrix(path)[0] == read_matrix(f"{path}/a{suffix}")[0] == ROWS


def test_one_partition_that_holds_its_own_key(tmp_path):
    """A batch reads each partition of a table as a cohort."""
    pl.from_pandas(FRAME.assign(site="a")).write_parquet(tmp_path / "a", partition_by="site")
    assert read_matrix(tmp_path / "a/site=a")[0] == ROWS
    assert read_matrix(tmp_path / "a/site=a", ignore_columns="site")[0] == ROWS
    pl.from_pandas(FRAME).write_parquet(tmp_path / "b", partition_by="age")
    assert read_matrix(tmp_path / "b/age=54", partition_columns="age")[0] == ROWS[:1]
    pl.from_pandas(FRAME).write_parquet(tmp_path / "c", partition_by="patient_id")
    assert read_matrix(tmp_path / "c/patient_id=007")[1].row_ids == ["007"]


@pytest.mark.parametrize("keys", [["site"], None])
def test_unsaved_index_of_one_rewritten_part_is_refused(tmp_path, keys):
    frame = VALUES.set_axis(pd.RangeIndex(100, 103, name="patient_id"))
    table = pa.Table.from_pandas(frame.assign(site=1)).sort_by("age")
    pq.write_to_dataset(table, tmp_path / "a", keys)
    for path in (tmp_path / "a", *(tmp_path / "a").glob("site=1/*")):
        with pytest.raises(InvalidInputError, match=r"index=True.*id_column=False"):
            read_matrix(path)


def test_slices_that_pandas_wrote_keep_their_ranges(tmp_path):
    frame = VALUES.set_axis(pd.RangeIndex(100, 103, name="patient_id"))
    frame[:2].to_parquet(tmp_path / "a.parquet")
    frame[2:].to_parquet(tmp_path / "b.parquet")
    assert read_matrix(tmp_path)[1].row_ids == ["100", "101", "102"]


@pytest.mark.parametrize("suffix", [".parquet", ".csv"])
def test_ids_of_two_types_are_refused(write_dataset, suffix):
    parts = {"a": VALUES[:2].assign(patient_id=[11, 25]), "b": VALUES[2:].assign(patient_id=37.0)}
    files = {name + suffix: encode_csv(part) if suffix == ".csv" else part for name, part in parts.items()}
    with pytest.raises(InvalidInputError, match=r"integers in .*a\..* and floats in .*b\."):
        read_matrix(write_dataset(files))


@pytest.mark.parametrize("value", ["", "NULL"])
def test_missing_key_is_not_a_row_id(write_dataset, value):
    path = write_dataset({"patient_id=a/0.pq": VALUES[:1], f"patient_id={value}/0.pq": VALUES[1:2]})
    with pytest.raises(InvalidInputError, match="missing row ID"):
        read_matrix(path)


def test_decimal_commas_of_one_part_make_the_dots_of_another_ambiguous(write_dataset):
    path = write_dataset({"a.tsv": b"id\tcost\np1\t1.500\n", "b.tsv": b"id\tcost\np2\t0,5\n"})
    with pytest.raises(InvalidInputError, match="thousands="):
        read_matrix(path, fractional_bits=1)
    assert read_matrix(path, fractional_bits=1, thousands=".")[0] == [[3000], [1]]


def test_file_beside_numbered_parts_without_ids_is_refused(write_dataset):
    path = write_dataset(
        {"part.0.parquet": VALUES[:1], "part.1.parquet": VALUES[1:2], "z.parquet": VALUES[2:]}
    )
    with pytest.raises(InvalidInputError, match=r"'z\.parquet'.*allow_duplicate_ids"):
        read_matrix(path)
    assert read_matrix(path, allow_duplicate_ids=True)[0] == ROWS


def test_row_of_missing_values_is_not_a_part_with_only_a_header(write_dataset):
    path = write_dataset({"a.csv": b"p1,F,54\np2,M,61\n", "b.csv": b"p3,F,NA\n"})
    options = {"ignore_columns": [1], "fill_missing": 9}
    with pytest.raises(InvalidInputError, match="header=False"):
        read_matrix(path, **options)
    assert read_matrix(path, header=False, **options)[0] == [[54], [61], [9]]


def test_key_value_with_an_underscore_is_no_number(tmp_path):
    pd.DataFrame({"sbp": [120], "age": "18_30"}).to_parquet(tmp_path, partition_cols=["age"])
    with pytest.raises(InvalidInputError, match="18_30"):
        read_matrix(tmp_path, partition_columns=["age"])


@pytest.mark.parametrize("notes", [("seen", ""), ("", "seen"), ("", "")], ids=str)
def test_unlisted_text_column_may_be_empty_in_some_parts(tmp_path, notes):
    for index, note in enumerate(notes):
        (tmp_path / f"part-{index}.csv").write_text(f"patient_id,age,note\np{index},5{index},{note}\n")
    matrix = read_matrix(tmp_path, listed_columns={"age"}, fill_missing=0)[1]
    assert matrix.column_names == (["age"] if any(notes) else ["age", "note"])


def test_unlisted_text_columns_may_be_empty_in_different_parts(tmp_path):
    for index, cells in enumerate(["seen,", ",north", ","]):
        (tmp_path / f"part-{index}.csv").write_text(f"patient_id,age,note,ward\np{index},5{index},{cells}\n")
    assert read_matrix(tmp_path, listed_columns={"age"})[0] == [[50], [51], [52]]


def test_row_count_detects_a_stale_last_part(tmp_path):
    for part_count in (3, 2):
        for index in range(part_count):
            VALUES[index : index + 1].to_parquet(tmp_path / f"part.{index}.parquet", index=False)
    with pytest.raises(InvalidInputError, match="row_count"):
        read_matrix(tmp_path, row_count=2)
    (tmp_path / "part.2.parquet").unlink()
    assert read_matrix(tmp_path, row_count=2)[0] == ROWS[:2]


def test_set_of_partition_columns_is_refused(tmp_path):
    FRAME[:1].assign(bmi=27).to_parquet(tmp_path, partition_cols=["age", "visits"])
    with pytest.raises(InvalidInputError, match="partition_columns must be a sequence"):
        read_matrix(tmp_path, partition_columns={"visits", "age"})
    assert read_matrix(tmp_path, partition_columns=["visits", "age"])[0] == [[27, 2, 54]]


def test_id_key_competes_with_an_id_column(tmp_path):
    FRAME.assign(site_id=[4, 5, 6]).to_parquet(tmp_path, partition_cols=["patient_id"])
    with pytest.raises(InvalidInputError, match=r"'patient_id', 'site_id'.*id_column"):
        read_matrix(tmp_path)
    row_ids = read_written_ids(tmp_path, id_column="patient_id", ignore_columns="site_id")
    assert sorted(row_ids) == sorted(FRAME.patient_id)


def test_id_key_identifies_rows_with_an_unused_column(tmp_path):
    FRAME.to_parquet(tmp_path, partition_cols=["patient_id"])
    assert sorted(read_written_ids(tmp_path, used_columns={"age"})) == sorted(FRAME.patient_id)


def test_ids_must_be_unique_in_every_part_beside_an_unused_key(write_dataset):
    path = write_dataset({"mrn=1/a.pq": FRAME[:1], "mrn=2/a.pq": FRAME.iloc[[1, 1]]})
    with pytest.raises(InvalidInputError, match=r"repeats '7'.*'mrn'.*id_column"):
        read_written_ids(path)
    assert read_written_ids(path, ignore_columns="mrn") == ["007", "7", "7"]
