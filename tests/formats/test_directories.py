"""A directory is read only if it is whole and current."""

import json

import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from privmm.client.formats import open_source, parse_location
from privmm.errors import InvalidInputError
from tests.formats.reading import read_matrix

CURRENT = pd.DataFrame({"patient_id": ["p1", "p2"], "age": [54, 61]})
DELETED = pd.DataFrame({"patient_id": ["p3"], "age": [47]})
UUID = "d9b3c756-5577-4c6b-ba8b-8777fb092c1c"
LOG, UNFINISHED = "log says which files are current", "still being written"


def encode_commit(added=(), removed=()):
    return json.dumps({"added": list(added), "removed": list(removed)}).encode()


def encode_summary(*paths):
    """Return a `_metadata` file, as Dask and fastparquet write it."""
    footers = [pq.read_metadata(pa.BufferReader(CURRENT.to_parquet(index=False))) for _ in paths]
    for footer, path in zip(footers, paths, strict=True):
        footer.set_file_path(path)
    for footer in footers[1:]:
        footers[0].append_row_groups(footer)
    footers[0].write_metadata_file(stream := pa.BufferOutputStream())
    return stream.getvalue().to_pybytes()


ICEBERG = {"metadata/v2.metadata.json": b"{}", "data/s=a/1.parquet": CURRENT, "data/s=a/0.parquet": DELETED}
DELTA = {"_delta_log/0.json": b"{}", "s=a/y=1/1.parquet": CURRENT, "s=a/y=1/0.parquet": DELETED}
# Name: (files, the subdirectory to read, the expected message). A name that ends with / is a directory.
# No row ID occurs twice, so only the listing shows the fault.
STALE_DIRECTORIES = {
    "iceberg_root": (ICEBERG, "", LOG),
    "iceberg_data": (ICEBERG, "data", LOG),
    "iceberg_partition": (ICEBERG, "data/s=a", LOG),
    "iceberg_data_moved": ({f"00000-0-{UUID}.parquet": DELETED, f"00001-0-{UUID}.parquet": CURRENT}, "", LOG),
    "delta_root": (DELTA, "", LOG),
    "delta_partition": (DELTA, "s=a", LOG),
    "delta_subpartition": (DELTA, "s=a/y=1", LOG),
    "delta_plain_directory": ({"_delta_log/0.json": b"{}", "north/2026/a.pq": CURRENT}, "north/2026", LOG),
    "iceberg_plain_directory": ({"metadata/v2.metadata.json": b"{}", "data/x/a.pq": CURRENT}, "data/x", LOG),
    "hudi_partition": ({"2026/.hoodie_partition_metadata": b"", "2026/a.parquet": CURRENT}, "2026", LOG),
    "stream_partition": ({"_spark_metadata/0": b"v1", "s=a/a.parquet": CURRENT}, "s=a", LOG),
    "hive_acid": ({"base_0000002/000000_0": CURRENT, "delta_0000001_0000001/000000_0": DELETED}, "", LOG),
    "ducklake": ({f"ducklake-{UUID}.parquet": CURRENT}, "", LOG),
    "uncommitted": ({"_started_111": b"", "part-0-tid-111-0.parquet": CURRENT}, "", UNFINISHED),
    "uncommitted_above": ({"_started_111": b"", "s=a/a.parquet": CURRENT}, "s=a", UNFINISHED),
    "temporary_directories": ({"_temporary/0/": b"", "a.parquet": CURRENT}, "", UNFINISHED),
    "temporary_above": ({"_temporary/0/": b"", "s=a/a.parquet": CURRENT}, "s=a", UNFINISHED),
    "spark_staging": ({f".spark-staging-{UUID}/": b"", "s=a/a.parquet": CURRENT}, "", UNFINISHED),
    "hive_staging": ({".hive-staging_hive_1/-ext-1/000000_0": DELETED, "a.pq": CURRENT}, "", UNFINISHED),
    "s3a_magic": ({"__magic_job-1/b.parquet.pending": b"{}", "a.parquet": CURRENT}, "", UNFINISHED),
    "flink": ({f".part-0-1.inprogress.{UUID}": b"PAR1", "part-0-0.pq": CURRENT}, "", UNFINISHED),
    "removed_by_commit": (
        {"_committed_2": encode_commit(["b.pq"], ["a.pq"]), "a.pq": DELETED, "b.pq": CURRENT},
        "",
        r"holds 'a\.pq', which .*_committed_",
    ),
    "failed_task": (
        {"_committed_2": encode_commit(["p-tid-2-1.pq"]), "p-tid-2-0.pq": DELETED, "p-tid-2-1.pq": CURRENT},
        "",
        r"holds 'p-tid-2-0\.pq'",
    ),
    "committed_part_lost": (
        {"_committed_2": encode_commit(["a.pq", "b.pq"]), "b.pq": CURRENT},
        "",
        r"lacks 'a\.pq'",
    ),
    "part_not_in_summary": (
        {"_metadata": encode_summary("s=a/0.pq"), "s=a/0.pq": CURRENT, "s=a/1.pq": DELETED},
        "s=a",
        r"holds 's=a/1\.pq', which .*_metadata",
    ),
    "summarized_part_lost": (
        {"_metadata": encode_summary("0.pq", "1.pq"), "0.pq": CURRENT},
        "",
        r"lacks '1\.pq'",
    ),
}
# These are faults only of a directory that is one table.
INCOMPLETE_TABLES = {
    "uncommitted_below": ({"s=a/_started_1": b"", "s=a/a.parquet": CURRENT}, "", UNFINISHED),
    "rsync": ({".b.parquet.Xy12Ab": b"PAR1", "a.parquet": CURRENT}, "", "is hidden"),
    "hidden_part": ({"_b.parquet": DELETED, "a.parquet": CURRENT}, "", "is hidden"),
    "hidden_directory": ({"_north/b.parquet": DELETED, "south/a.parquet": CURRENT}, "", "is hidden"),
    "numbered_part_lost": ({"a-00000-of-00003.pq": CURRENT, "a-00002-of-00003.pq": DELETED}, "", "2 of 3"),
    "dask_part_lost": ({"part.0.parquet": CURRENT, "part.2.parquet": DELETED}, "", r"lacks part\.1"),
    "arrow_part_lost": ({"part-0.parquet": CURRENT, "part-2.parquet": DELETED}, "", "lacks part-1"),
    "repartitioned": ({"a.parquet": DELETED, "s=a/a.parquet": CURRENT}, "", "different partition keys"),
}


def write_files(root, files):
    for name, content in files.items():
        location = root / name
        location.parent.create_directory()
        if not name.endswith("/"):
            location.write_bytes(content if isinstance(content, bytes) else content.to_parquet(index=False))
        elif str(root).startswith("s3:"):
            location.file_system.call_s3("put_object", Bucket=str(root).split("/")[2], Key=f"table/{name}")
        else:
            location.create_directory()


@pytest.fixture(params=["local", "s3"])
def root(request, tmp_path):
    is_remote = request.param == "s3"
    return parse_location(request.getfixturevalue("bucket_url") if is_remote else tmp_path) / "table"


@pytest.mark.parametrize("case", STALE_DIRECTORIES | INCOMPLETE_TABLES)
def test_stale_or_incomplete_table_is_refused(root, case):
    files, subdirectory, message = (STALE_DIRECTORIES | INCOMPLETE_TABLES)[case]
    write_files(root, files)
    with pytest.raises(InvalidInputError, match=message) as error:
        read_matrix(f"{root}/{subdirectory}", allow_duplicate_ids=True)
    assert "Move" not in str(error.value)


@pytest.mark.parametrize("path", ["link", ".", "../s=a/y=1/.."])
def test_partition_is_recognized_through_any_path(tmp_path, monkeypatch, path):
    write_files(parse_location(tmp_path / "table"), DELTA)
    (tmp_path / "link").symlink_to(tmp_path / "table/s=a")
    monkeypatch.chdir(tmp_path if path == "link" else tmp_path / "table/s=a")
    with pytest.raises(InvalidInputError, match=LOG):
        read_matrix(path)


@pytest.mark.parametrize(
    "files",
    [
        {
            "data/_started_1": b"",
            "data/_committed_1": encode_commit(["p-tid-1-0.pq"]),
            "data/_started_2": b"",
            "data/_committed_2": encode_commit(["p-tid-2-0.pq"], ["p-tid-1-0.pq"]),
            "data/p-tid-2-0.pq": CURRENT,
        },
        {"data/_metadata": encode_summary("s=a/0.pq"), "data/s=a/0.pq": CURRENT},
        {"data/a-00000-of-00002.pq": CURRENT[:1], "data/a-00001-of-00002.pq": CURRENT[1:]},
        {"data/part-00000-a.parquet": CURRENT[:1], "data/part-00002-a.parquet": CURRENT[1:]},
        {"data/s=a/part.0.parquet": CURRENT[:1], "data/s=a/part.2.parquet": CURRENT[1:]},
        {"data/a.pq": CURRENT, "metadata/columns.json": b"{}"},
        {
            "data/a.pq": CURRENT,
            "data/._a.pq": b"x",
            "data/.DS_Store": b"x",
            "data/_manifest.json": b"{}",
            "data/.ipynb_checkpoints/a-checkpoint.csv": b"1",
        },
    ],
    ids=[
        "vacuumed",
        "summary",
        "numbered",
        "spark_gap",
        "partition_gap",
        "unrelated_metadata",
        "hidden_files",
    ],
)
def test_whole_table_needs_no_option(root, files):
    write_files(root, files)
    assert read_matrix(root / "data")[0] == [[54], [61]]


def test_log_is_found_in_a_parent_that_may_not_be_listed(root, monkeypatch):
    def refuse_listing(location):
        raise PermissionError(str(location))

    write_files(root, DELTA)
    monkeypatch.setattr(type(root), "list_children", refuse_listing)
    with pytest.raises(InvalidInputError, match=LOG):
        read_matrix(root / "s=a/y=1")


def test_part_that_appears_during_the_read_is_refused(root):
    write_files(root, {"a.parquet": CURRENT})
    with open_source(root) as source:
        write_files(root, {"b.parquet": DELETED})
        with pytest.raises(InvalidInputError, match="changed while it was read"):
            list(source.iterate_blocks(10))


def test_directory_markers_without_a_slash(s3, bucket_url):
    root = parse_location(f"{bucket_url}/cohorts")
    for name in ("", "/north", "/north/2026", "/north/2026/s=a", "/north/2026/s=empty"):
        s3.pipe_file(f"{root}{name}", b"")
    write_files(root, {"north/2026/s=a/0.parquet": CURRENT})
    assert root.is_directory() and root.list_children() == [root / "north"]
    assert read_matrix(root / "north")[0] == [[54], [61]]


@pytest.mark.parametrize(
    "names",
    [("part.1.pq", "part.2.pq"), ("part.0.pq", "part.1.pq"), ("part-00000-a.pq", "part-00002-a.pq")],
    ids=["first", "last", "spark"],
)
def test_row_count_detects_a_lost_part_that_leaves_no_evidence(tmp_path, names):
    write_files(parse_location(tmp_path), dict(zip(names, (CURRENT[:1], CURRENT[1:]), strict=True)))
    with pytest.raises(InvalidInputError, match="row_count"):
        read_matrix(tmp_path, row_count=3)
    assert read_matrix(tmp_path, row_count=2)[0] == [[54], [61]]


def test_row_count_detects_deleted_rows_of_a_table_whose_log_is_denied(tmp_path, monkeypatch):
    root = parse_location(tmp_path / "table")
    write_files(root, DELTA)

    def restrict_access(method):
        def call_method(location):
            if not str(location).startswith(str(root / "s=a")):
                raise PermissionError(str(location))
            return method(location)

        return call_method

    for name in ("list_children", "is_directory"):
        monkeypatch.setattr(type(root), name, restrict_access(getattr(type(root), name)))
    with pytest.raises(InvalidInputError, match="row_count"):
        read_matrix(root / "s=a", row_count=len(CURRENT))
