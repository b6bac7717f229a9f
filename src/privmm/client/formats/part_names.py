"""Evidence of a lost or stale file in the names that Spark, Dask, Arrow and Beam give to a table's parts."""

import itertools
import math
import posixpath
import re
from collections import Counter, defaultdict
from collections.abc import Collection, Mapping
from contextlib import suppress

from privmm.client.formats.locations import FileStatus, Location
from privmm.errors import FailureKind, InvalidInputError

UUID = r"[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}"
SPARK_PART_PATTERN = re.compile(
    rf"part-(?P<task>[0-9]{{5,}})-(?P<write>{UUID})(?P<separator>[-.])c(?P<file>[0-9]{{3,}})(\..*)?"
)
"""The separator is a dot if the write has partition keys."""
_NUMBERED_PART_PATTERN = re.compile(r"(part[.-])([0-9]{1,9})(\.[a-z].*)")
_WRITER_NAME_PATTERN = re.compile(rf"(part[.-]|data_|[0-9a-f]{{32}}-|{UUID}-)(?P<number>[0-9]+)\b.*")
"""The default names of Spark, Dask, Arrow and DuckDB."""
_MIN_YEAR = 1900


def _match_series(names: Collection[str]) -> list[re.Match[str]]:
    """Match the names of Dask and Arrow, which skip no number. Dask pads only to the width of the last."""
    matches = list(filter(None, map(_NUMBERED_PART_PATTERN.fullmatch, names)))
    are_padded = [match[2] != str(int(match[2])) for match in matches]
    max_start = 1 if any(are_padded) else _MIN_YEAR - 1  # Later numbers may be months, days or years.
    return matches if not all(are_padded) and min(int(match[2]) for match in matches) <= max_start else []


def check_whole_tables(directory: Location, names: list[str]) -> None:
    """Refuse the parts of a long table as inputs of their own. Each may have some of an ID's cells."""
    numbers = {
        name: int(match["number"]) for name in names if (match := _WRITER_NAME_PATTERN.fullmatch(name))
    }
    # Dask and Spark number by task, so a key=value directory may lack any number. DuckDB always starts at 0.
    min_own_number = math.inf if "=" in directory.resolve().name else _MIN_YEAR
    are_parts = [
        number < (1 if name.startswith("data_") else min_own_number) for name, number in numbers.items()
    ]
    if len(numbers) > 1 and any(are_parts):
        raise InvalidInputError(
            f"{directory} holds the parts of one long table, such as {min(numbers)!r}, and each would "
            "give a part of a score. Pass the directory above it, or rename files that are separate tables."
        )


def check_single_series(directory: Location, names: list[str]) -> None:
    """Refuse a file beside a writer's numbered parts. It is for tables whose rows have no IDs to compare."""
    series = {match[0]: f"{match[1]}N{match[3]}" for match in _match_series(names)}
    first = next(iter(series.values()), None)
    if other_name := next((name for name in names if series.get(name) != first), None):
        raise InvalidInputError(
            f"{directory} holds {other_name!r} beside the files {first} of another write, and "
            "has no row IDs that would show a stale file. Write the table to an empty directory, "
            "or set allow_duplicate_ids=True if every file is current."
        )


def check_part_names(directory: Location, paths: list[str], tree: Mapping[str, FileStatus | None]) -> None:
    """`paths` are the data files among the entries of `tree`, except empty ones."""
    sizes = {path: status.size_bytes for path, status in tree.items() if status}
    _check_part_count(directory, list(map(posixpath.basename, paths)))
    _check_part_numbers(directory, [path for path in tree if "/" not in path])
    # A file of another name may be a part that was renamed.
    if all(map(_match_spark_part, paths)):
        _check_checksum_files(directory, sizes)
        _check_spark_numbers(directory, sizes)


def _check_part_numbers(directory: Location, names: list[str]) -> None:
    """Below a key=value directory, Dask skips the number of each part that has no rows for it."""
    if "=" in directory.resolve().name:
        return
    names_by_series = defaultdict[str, dict[int, str]](dict)
    for match in _match_series(names):
        names_by_series[match[1]][int(match[2])] = match[0]
    for prefix, numbers in names_by_series.items():
        start = min(numbers)
        if start and prefix == "part." and _has_dask_index(directory / numbers[start]):
            start = 0
        absent_number = next(number for number in itertools.count(start) if number not in numbers)
        if absent_number < max(numbers):
            raise InvalidInputError(
                f"{directory} lacks {prefix}{absent_number}, but holds {prefix}{max(numbers)}. "
                f"Add the missing file, or number the files consecutively from {start} "
                "if the table is whole.",
                kind=FailureKind.UNREADABLE,
            )


def _has_dask_index(location: Location) -> bool:
    """Dask numbers from 0, but a script may number from 1."""
    import pyarrow as pa
    import pyarrow.parquet as pq

    with suppress(pa.ArrowInvalid, IsADirectoryError), location.open_input(reads_ahead=False) as file:
        return "__null_dask_index__" in pq.read_schema(file).names
    return False


def _match_spark_part(path: str) -> re.Match[str] | None:
    return SPARK_PART_PATTERN.fullmatch(path, path.rfind("/") + 1)


def _check_checksum_files(directory: Location, sizes: Mapping[str, int]) -> None:
    """Hadoop writes `.NAME.crc` beside each local file, with a header of 8 bytes.

    Only those of a write that is still there count, because `rm *` leaves them. A part may have been
    compressed since, so its suffix does not count.
    """
    matches = [match for path, size in sizes.items() if size and (match := _match_spark_part(path))]
    write_ids = {match["write"] for match in matches}
    stems = {match.string[: match.end("file")] for match in matches}
    for checksum_path, size_bytes in sorted(sizes.items()):
        path, is_checksum = re.subn(r"(?<![^/])\.([^/]+)\.crc$", r"\1", checksum_path)
        match = _match_spark_part(path) if is_checksum and size_bytes > 8 else None
        if match and match["write"] in write_ids and path[: match.end("file")] not in stems:
            raise InvalidInputError(
                f"{directory} lacks the data of {path!r}, whose checksum file it holds. "
                f"Restore that part, or delete {checksum_path!r} if the table is whole without it.",
                kind=FailureKind.UNREADABLE,
            )


def _check_spark_numbers(directory: Location, paths: Collection[str]) -> None:
    """A task numbers its files from c000. Without partition keys, task 0 writes one even if it has no rows.

    That file of a text table may be empty, and a copy may omit it.
    """
    matches = list(filter(None, map(_match_spark_part, sorted(paths))))
    stems = {match.string[: match.end("file")] for match in matches}
    for match in matches:
        if file_number := int(match["file"]):
            expected_stem = f"{match.string[: match.start('file')]}{file_number - 1:03}"
        elif match["separator"] == "-" and match[0].endswith(".parquet") and "/" not in match.string:
            expected_stem = f"part-00000-{match['write']}-c000"
        else:
            continue
        if expected_stem not in stems:
            raise InvalidInputError(
                f"{directory} holds {match.string!r}, but lacks {expected_stem}*, which Spark wrote with it. "
                "Add the missing file, or rename the files if the table is whole without it.",
                kind=FailureKind.UNREADABLE,
            )


def _check_part_count(directory: Location, names: list[str]) -> None:
    """Beam and Hugging Face name their files like part-00001-of-00003."""
    matches = filter(None, (re.fullmatch(r"(.*)-\d+-of-(\d+)(.*)", name) for name in set(names)))
    for (prefix, total, _), file_count in Counter(match.groups() for match in matches).items():
        if file_count < int(total):
            raise InvalidInputError(
                f"{directory} holds {file_count} of {int(total)} files {prefix}-*-of-{total}. Add the others."
            )
