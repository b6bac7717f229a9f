"""Reader of a directory of tables, as Spark, Hive, Dask and Arrow write it."""

import math
import re
from collections.abc import Callable, Generator, Iterable
from contextlib import ExitStack, closing, suppress
from decimal import Decimal, InvalidOperation
from typing import NamedTuple
from urllib.parse import unquote

import numpy as np

from privmm.client.formats.columns import is_id_name
from privmm.client.formats.locations import FileStatus, Location
from privmm.client.formats.names import check_unique_names, format_names, format_row_ids
from privmm.client.formats.options import ReadOptions
from privmm.client.formats.parallel import map_in_threads
from privmm.client.formats.source import READ_SIZE_BYTES, MatrixReader, translate_read_errors
from privmm.client.formats.suffixes import PARQUET_SUFFIXES, TEXT_SUFFIXES, get_suffix
from privmm.client.formats.values import MAX_VALUE_BITS, IntegerBlock, ValueConverter
from privmm.errors import InvalidInputError

_NULL_PARTITION = "__HIVE_DEFAULT_PARTITION__"
_IGNORED_NAME_PATTERN = re.compile(r"\..*|_[^=]*|.*_\$folder\$")
_TABLE_LOG = "is a table whose log says which files are current. Export a snapshot as Parquet"
_REFUSED_DIRECTORIES = {
    "_temporary": "is still being written, or its writer failed. Wait for the writer, or run it again",
    "_delta_log": _TABLE_LOG,
    "_spark_metadata": _TABLE_LOG,
    ".hoodie": _TABLE_LOG,
}

TableOpener = Callable[[FileStatus, ReadOptions, ExitStack], MatrixReader]


class Part(NamedTuple):
    status: FileStatus
    keys: dict[str, str | None]
    """The key=value directories above the file."""


class _OpenPart(NamedTuple):
    table: MatrixReader
    blocks: Iterable[IntegerBlock]
    resources: ExitStack


def list_parts(directory: Location) -> list[Part]:
    """Return the data files, in the order of their paths with numbers compared by value."""
    parts, statuses = [], directory.list_files()
    for status in sorted(statuses, key=lambda item: _get_sort_key(str(item.location))):
        names = str(status.location).removeprefix(f"{directory}/").split("/")
        if problem := next(
            (_REFUSED_DIRECTORIES[name] for name in names if name in _REFUSED_DIRECTORIES), None
        ):
            raise InvalidInputError(f"{directory} {problem}.")
        suffix = get_suffix(status.location)
        if any(map(_IGNORED_NAME_PATTERN.fullmatch, names)) or (
            suffix in TEXT_SUFFIXES and not status.size_bytes
        ):
            continue
        if suffix not in (*PARQUET_SUFFIXES, *TEXT_SUFFIXES) and "." in names[-1]:
            raise InvalidInputError(f"{status.location} is not Parquet or text. Move it out of {directory}.")
        pairs = [map(unquote, name.split("=", 1)) for name in names[:-1] if "=" in name]
        parts.append(Part(status, {key: None if value == _NULL_PARTITION else value for key, value in pairs}))
    if not parts:
        raise InvalidInputError(f"{directory} is a directory with no Parquet or text file.")
    return parts


def _get_sort_key(path: str) -> list[str | int]:
    return [int(token) if index % 2 else token for index, token in enumerate(re.split(r"([0-9]+)", path))]


def open_partitions(directory: Location, options: ReadOptions, open_table: TableOpener) -> MatrixReader:
    """Concatenate the rows of the files. Their columns are matched by name."""
    parts = list_parts(directory)
    keys, requested_keys = list(parts[0].keys), options.get("partition_columns") or []
    value_keys = [requested_keys] if isinstance(requested_keys, str) else list(requested_keys)
    id_column, ignore_columns = options.get("id_column"), options.get("ignore_columns") or []
    id_key = id_column if isinstance(id_column, str) and id_column in keys else None
    ignore_columns = [ignore_columns] if isinstance(ignore_columns, str | int) else ignore_columns
    part_options: ReadOptions = {
        **options,
        "id_column": False if id_key else id_column,
        "ignore_columns": [column for column in ignore_columns if column not in keys],
    }
    with ExitStack() as resources, translate_read_errors(str(parts[0].status.location)):
        first = open_table(parts[0].status, part_options, resources)
    if (
        first.row_ids is None
        and id_column is None
        and keys
        and (first.row_count == 1 or is_id_name(keys[-1]))
    ):
        id_key = keys[-1]
    for part in parts:
        if absent_keys := [key for key in (*value_keys, id_key) if key and key not in part.keys]:
            raise InvalidInputError(
                f"{part.status.location} is in no directory {absent_keys[0]}=VALUE. "
                "Move it, or change partition_columns or id_column."
            )

    def open_part(part: Part, converter: ValueConverter, preferred_row_count: int) -> _OpenPart:
        """Runs on a thread. A small file is also decoded, so that several are decoded at once."""
        with ExitStack() as resources, translate_read_errors(str(part.status.location)):
            table = open_table(part.status, part_options, resources)
            table.fill_value = reader.fill_value
            blocks = _read_part(
                first, table, [part.keys[key] for key in value_keys], converter, preferred_row_count
            )
            cell_count = math.inf if table.row_count is None else table.row_count * table.column_count
            if cell_count * converter.dtype.itemsize <= READ_SIZE_BYTES // 4:
                return _OpenPart(table, list(blocks), ExitStack())
            return _OpenPart(table, resources.enter_context(closing(blocks)), resources.pop_all())

    def read_blocks(converter: ValueConverter, preferred_row_count: int) -> Generator[IntegerBlock]:
        open_parts = map_in_threads(lambda part: open_part(part, converter, preferred_row_count), parts)
        for part, (table, blocks, resources) in zip(parts, open_parts, strict=True):
            row_count = 0
            with resources, translate_read_errors(table.description):
                for block in blocks:
                    row_count += len(block)
                    yield block
            if reader.row_ids is not None and id_key:
                reader.row_ids += format_row_ids(table.description, [part.keys[id_key]] * row_count)
            elif reader.row_ids is not None:
                reader.row_ids += table.row_ids or []

    if value_keys and first.column_names is None:
        raise InvalidInputError(
            f"partition_columns needs files with a header, but {first.description} has none."
        )
    reader = MatrixReader(
        str(directory),
        None,
        first.column_count + len(value_keys),
        MAX_VALUE_BITS if value_keys else first.dtype_bits,
        read_blocks,
        first.column_names and [*first.column_names, *value_keys],
        [] if id_key or first.row_ids is not None else None,
        id_key or first.row_id_name,
        first.may_hide_ids and not id_key,
    )
    return reader


def _read_part(
    first: MatrixReader,
    table: MatrixReader,
    key_values: list[str | None],
    converter: ValueConverter,
    preferred_row_count: int,
) -> Generator[IntegerBlock]:
    """Yield the blocks of `table` with the columns of `first`, followed by the partition values."""
    order = _get_column_order(first, table)
    cells = [table.fill_value if value is None else _parse_key_value(value) for value in key_values]
    constants = converter.convert_block(
        np.array([cells], object), lambda row, column: f"{table.description}, partition_columns[{column}]"
    )
    with closing(table.read_blocks(converter, preferred_row_count)) as blocks:
        for block in blocks:
            block = block if order is None else block.take(order, axis=1)
            yield np.hstack([block, constants.repeat(len(block), axis=0)]) if key_values else block


def _parse_key_value(text: str) -> object:
    """Return a number, or else the text, which the converter refuses."""
    with suppress(InvalidOperation):
        return Decimal({"true": "1", "false": "0"}.get(text.lower(), text))
    return text


def _get_column_order(first: MatrixReader, table: MatrixReader) -> list[int] | None:
    """Return the index in `table` of each column of `first`, or None if they are in the same order."""
    expected_names, names = first.column_names or [], table.column_names or []
    lacks_ids = first.row_ids is not None and table.row_ids is None and table.row_count != 0
    if differing_names := sorted({*expected_names} ^ {*names}):
        problem = f"only one has {format_names(differing_names)}"
    elif table.column_count != first.column_count:
        problem = f"they have {first.column_count} and {table.column_count}"
    elif lacks_ids or table.row_id_name != first.row_id_name:
        problem = "their row IDs come from different columns, so set id_column"
    elif names == expected_names:
        return None
    else:
        check_unique_names(names, f"column name in {table.description}")
        indexes = {name: index for index, name in enumerate(names)}
        return [indexes[name] for name in expected_names]
    raise InvalidInputError(
        f"{first.description} and {table.description} differ in their columns: {problem}."
    )
