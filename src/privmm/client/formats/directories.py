"""The data files of a table that is a directory. It is read only if it is plainly whole and current."""

import json
import posixpath
import re
from collections import defaultdict
from collections.abc import Collection
from contextlib import suppress
from typing import NamedTuple
from urllib.parse import unquote

from privmm.client.formats.locations import FileStatus, Location
from privmm.client.formats.part_names import UUID, check_part_names
from privmm.client.formats.suffixes import PARQUET_SUFFIXES, TEXT_SUFFIXES, get_suffix
from privmm.errors import InvalidInputError

_NULL_PARTITIONS = ("", "__HIVE_DEFAULT_PARTITION__")
_LOG_DIRECTORIES = ("_delta_log", "_spark_metadata", ".hoodie")
_TABLE_LOG_PATTERN = re.compile(
    r"_delta_log|_spark_metadata|\.hoodie.*"  # Delta Lake, Spark's streams and Hudi.
    r"|.*\.metadata\.json(\.gz)?"  # Iceberg.
    rf"|(\d{{5,}}-\d+|ducklake)-{UUID}.*\.parquet"  # The data files of Iceberg and DuckLake.
    r"|(base|(delete_)?delta_\d{7})_\d{7}(_v?\d+)*"  # Hive's transactional tables.
)
_UNFINISHED_PATTERN = re.compile(r"_temporary|\.(spark|hive)-staging.*|__magic.*|\..*\.inprogress.*")
_HIDDEN_PATTERN = re.compile(r"\..*|_[^=]*")
_NON_DATA_PATTERN = re.compile(
    r".*\.crc|\._.*|\.git|\.ipynb_checkpoints|.*_\$folder\$|.*-metadata\.json|README(\.md|\.txt)?|Thumbs\.db"
)


class Part(NamedTuple):
    status: FileStatus
    keys: dict[str, str | None]
    """The key=value directories above the file."""


def check_directory(directory: Location) -> None:
    """Raise InvalidInputError if `directory` belongs to a table whose files may be stale or incomplete."""
    _check_entries(directory, _list_names(directory))
    _check_ancestors(directory)


def list_parts(directory: Location) -> list[Part]:
    """Return the data files, in the order of their paths with numbers compared by value."""
    tree = directory.list_tree()
    names_by_parent = defaultdict(list)
    for parent, name in map(posixpath.split, tree):
        names_by_parent[parent].append(name)
    for parent, names in names_by_parent.items():
        _check_entries(directory / parent if parent else directory, names)
    _check_ancestors(directory)
    parts, paths = [], []
    for path in sorted(tree, key=_get_sort_key):
        if (status := tree[path]) and _holds_rows(path, status):
            parts.append(Part(status, parse_partition_keys(posixpath.dirname(path))))
            paths.append(path)
    if not parts:
        raise InvalidInputError(f"{directory} is a directory with no Parquet or text file.")
    if other := next((part for part in parts if list(part.keys) != list(parts[0].keys)), None):
        raise InvalidInputError(
            f"{parts[0].status.location} and {other.status.location} have different partition keys, "
            "so they come from different writes. Write the table to an empty directory."
        )
    check_part_names(directory, paths, tree)
    return parts


def parse_partition_keys(directory_path: str) -> dict[str, str | None]:
    """Return the keys and values of the key=value directories in `directory_path`."""
    pairs = [map(unquote, name.split("=", 1)) for name in directory_path.split("/") if "=" in name]
    return {key: None if value in _NULL_PARTITIONS else value for key, value in pairs}


def find_outer_keys(directory: Location) -> dict[str, str | None]:
    """Return the partition keys of `directory` itself and of those above it, with and without links."""
    return parse_partition_keys(f"{directory.resolve()}/{directory}")


def _get_sort_key(path: str) -> list[str | int]:
    return [int(token) if index % 2 else token for index, token in enumerate(re.split(r"([0-9]+)", path))]


def _list_names(directory: Location) -> list[str]:
    return [child.name for child in directory.list_children()]


def _holds_rows(path: str, status: FileStatus) -> bool:
    *parents, name = names = path.split("/")
    if any(map(_NON_DATA_PATTERN.fullmatch, names)):
        return False
    is_hidden = _HIDDEN_PATTERN.fullmatch(name)
    has_table_suffix = any(suffix in name.lower() for suffix in (*PARQUET_SUFFIXES, *TEXT_SUFFIXES))
    if any(map(_HIDDEN_PATTERN.fullmatch, parents)) or (is_hidden and has_table_suffix):
        raise InvalidInputError(
            f"{status.location} is hidden by a leading _ or dot, as an unfinished copy is. "
            "Wait for the copy, rename the file if its rows belong to the table, or else delete it."
        )
    # An object store may mark an empty partition with an empty object.
    is_empty = not status.size_bytes and (get_suffix(status.location) in TEXT_SUFFIXES or "=" in name)
    return not (is_hidden or is_empty)


def _check_ancestors(directory: Location) -> None:
    """A table's markers are above its partitions, and above Iceberg's `data`. Its log is at any height."""
    directory, is_partition = directory.resolve(), True
    while directory.parent != directory:
        is_data = directory.name == "data"
        is_partition &= is_data or "=" in directory.name
        directory = directory.parent
        if is_partition:
            with suppress(PermissionError):  # A credential may be limited to one directory.
                _check_entries(directory, _list_names(directory))
        with suppress(PermissionError):  # These need no permission to list `directory`.
            _check_log(directory, [name for name in _LOG_DIRECTORIES if (directory / name).is_directory()])
            if is_data and (directory / "metadata").is_directory():
                _check_log(directory, _list_names(directory / "metadata"))


def _check_log(directory: Location, names: Collection[str]) -> None:
    if marker := next(filter(_TABLE_LOG_PATTERN.fullmatch, names), None):
        raise InvalidInputError(
            f"{directory} belongs to a table whose log says which files are current ({marker!r}), so its "
            "files may hold deleted rows. Query the table, and export that snapshot to an empty directory. "
            "From Python, pass the Arrow Dataset or stream of the table's own library."
        )


def _check_entries(directory: Location, names: Collection[str]) -> None:
    """Refuse the evidence in one directory's `names` that its files are not the table's current ones."""
    is_iceberg_layout = "data" in names and "metadata" in names and (directory / "metadata").is_directory()
    _check_log(directory, [*names, *_list_names(directory / "metadata")] if is_iceberg_layout else names)
    for name in names:
        is_uncommitted = name.startswith("_started_") and name.replace("started", "committed") not in names
        if is_uncommitted or _UNFINISHED_PATTERN.fullmatch(name):
            raise InvalidInputError(
                f"{directory} is still being written, or its writer failed ({name!r}). "
                "Wait for the writer, or run it again with an empty directory."
            )
    _check_commits(directory, names)
    if "_metadata" in names:
        _check_summary(directory)


def _check_commits(directory: Location, names: Collection[str]) -> None:
    """Databricks lists the files that each write added and removed, and leaves removed files in place."""
    added, removed, committed_ids = set[str](), set[str](), set[str]()
    for name in names:
        if name.startswith("_committed_"):
            with suppress(ValueError, LookupError, TypeError):  # A marker without lists shows nothing.
                commit = json.loads((directory / name).read_bytes())
                added.update(commit["added"])
                removed.update(commit["removed"])
                committed_ids.add(name.removeprefix("_committed_"))
    # A failed task's file has the ID of a committed write, which does not list it.
    written = {
        name
        for name in names
        if (match := re.match(r"[^.].*-tid-(\d+)-", name)) and match[1] in committed_ids
    }
    expected = {name for name in added - removed if "/" not in name}
    _check_manifest(directory, "_committed_*", expected, written | (added | removed).intersection(names))


def _check_summary(directory: Location) -> None:
    """Dask and fastparquet list the file of every row group in `_metadata`."""
    import pyarrow as pa
    import pyarrow.parquet as pq

    with suppress(pa.ArrowInvalid):
        summary = pq.read_metadata(pa.BufferReader((directory / "_metadata").read_bytes()))
        expected = {summary.row_group(index).column(0).file_path for index in range(summary.num_row_groups)}
        if any(expected):
            tree = directory.list_tree()
            present = {path for path, status in tree.items() if status and _holds_rows(path, status)}
            _check_manifest(directory, "_metadata", expected, present)


def _check_manifest(directory: Location, manifest_name: str, expected: set[str], present: set[str]) -> None:
    if path := min(expected ^ present, default=None):
        verb, state = ("lacks", "lists") if path in expected else ("holds", "does not list")
        raise InvalidInputError(
            f"{directory} {verb} {path!r}, which its {manifest_name} {state} as current. "
            "Write the table again, to an empty directory."
        )
