"""Reader of long tables, which have a row for each cell of the matrix, in any order.

One pass collects the labels. Each pass over the matrix then sorts runs of cells by position, spools them,
and fills each block of rows from its range of every run.
"""

import itertools
import re
from collections.abc import Callable, Generator, Iterator, Sequence
from contextlib import ExitStack, closing
from typing import Any, NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from privmm.client.formats.names import check_text_ids
from privmm.client.formats.options import ReadSettings, convert_to_list
from privmm.client.formats.source import READ_SIZE_BYTES, MatrixReader
from privmm.client.formats.spools import Spool, SpooledArray
from privmm.client.formats.values import FloatConverter, IntegerBlock, ValueConverter
from privmm.errors import FailureKind, InvalidInputError

_RUN_CELL_COUNT = 1 << 21
_INTEGER_PATTERN = re.compile(r"-?[0-9]{1,30}")


class _Run(NamedTuple):
    positions: SpooledArray
    """Ascending, in the row-major matrix."""
    values: SpooledArray
    offsets: NDArray[np.intp]
    """Where each block of rows starts."""


class LongTable:
    """`open_cells` opens the table as its one column of values, with `label_blocks`."""

    def __init__(
        self, open_cells: Callable[[ReadSettings, ExitStack], MatrixReader], options: ReadSettings
    ) -> None:
        value = options["long"]
        names = value.split(",") if isinstance(value, str) else list(map(str, convert_to_list(value)))
        if len(names) != 3 or len(set(names)) != 3:
            raise InvalidInputError(f"long must name three columns: row ID, code and value, not {value!r}.")
        for name in ("id_column", "partition_columns"):
            if options.get(name) is not None:
                raise InvalidInputError(f"long names all columns that are read: remove {name}.")
        self._open_cells, self._label_names = open_cells, names[:2]
        self._options: ReadSettings = {**options, "long": names, "id_column": False, "skip_empty_rows": True}
        with ExitStack() as resources:
            cells = open_cells(self._options, resources)
        if cells.label_blocks is None:
            raise InvalidInputError(f"long is for tables, which {cells.description} is not.")
        if cells.unproven_columns:
            raise InvalidInputError(cells.unproven_columns)
        self._description, self._dtype_bits = cells.description, cells.dtype_bits
        cache = options.get("cache", {})
        if "labels" not in cache:
            cache["labels"] = self._collect_labels()
        self._rows, self._columns, self._cell_count = cache["labels"]
        for name in convert_to_list(options.get("ignore_columns")):
            if str(name) in self._columns:
                raise InvalidInputError(
                    f"ignore_columns lists the code {name!r} of {self._description}, but cannot leave out "
                    "a code of a long table. Remove the code's rows instead."
                )

    def create_reader(self) -> MatrixReader:
        row_ids, names = list(self._rows), list(self._columns)
        self._reader = MatrixReader(
            self._description, len(row_ids), len(names), self._dtype_bits, names, row_ids
        )
        self._reader.read_blocks = self._read_blocks
        self._reader.row_id_name = self._label_names[0]
        self._reader.reordered_labels = (
            f"{self._description} is a long table, whose codes have no positions. Label the other input."
        )
        return self._reader

    def _read_cells(self, converter: ValueConverter) -> Iterator[tuple[list[Any], IntegerBlock]]:
        """Yield the dictionary-encoded row IDs and codes, and the values, of each run."""
        labels, values = list[list[Any]](), list[IntegerBlock]()

        def encode_run() -> tuple[list[Any], IntegerBlock]:
            columns = [pc.dictionary_encode(pa.concat_arrays(parts)) for parts in zip(*labels, strict=True)]
            return columns, np.concatenate(values)

        with ExitStack() as resources:
            cells = self._open_cells(self._options, resources)
            cells.fill_value = self._options.get("fill_missing")  # type: ignore[assignment]
            blocks = resources.enter_context(closing(cells.read_blocks(converter, _RUN_CELL_COUNT)))
            first_row = run_start = 0
            for block in filter(len, blocks):
                columns = cells.pop_labels()
                labels.append(
                    [self._format_labels(name, columns[name], first_row) for name in self._label_names]
                )
                values.append(block[:, 0])
                if (first_row := first_row + len(block)) - run_start >= _RUN_CELL_COUNT:
                    yield encode_run()
                    labels, values, run_start = [], [], first_row
        if values:
            yield encode_run()

    def _format_labels(self, name: str, column: Any, first_row: int) -> Any:
        column = column.dictionary_decode() if pa.types.is_dictionary(column.type) else column
        text = column.cast(pa.large_string())
        if (row := pc.index(pc.equal(text.fill_null(""), ""), True).as_py()) >= 0:
            raise InvalidInputError(
                f"{self._description}, row {first_row + row} (zero-based): missing {name!r}. "
                "Fill it in or remove the row."
            )
        if pa.types.is_floating(column.type):
            raise InvalidInputError(
                f"{self._description} has floats in {name!r}. Convert them to integers or text."
            )
        return text

    def _collect_labels(self) -> tuple[dict[str, int], dict[str, int], int]:
        label_sets, cell_count = (set[str](), set[str]()), 0
        for columns, values in self._read_cells(FloatConverter()):
            for column, labels in zip(columns, label_sets, strict=True):
                labels.update(column.dictionary.to_pylist())
            cell_count += len(values)
        rows, codes = map(_index_labels, label_sets)
        check_text_ids(list(rows), self._label_names[0], self._options, lambda row: self._description)
        return rows, codes, cell_count

    def _sort_runs(self, converter: ValueConverter, block_starts: Sequence[int]) -> Iterator[_Run]:
        """Cells beyond the last of `block_starts` are left out."""
        spool, cell_count = Spool(self._options.get("memory_budget")), 0
        error = InvalidInputError(
            f"{self._description} changed while it was read.", kind=FailureKind.CHANGED_INPUT
        )
        for (row_ids, codes), values in self._read_cells(converter):
            try:
                positions = _find_indexes(row_ids, self._rows) * len(self._columns)
                positions += _find_indexes(codes, self._columns)
            except KeyError:
                raise error from None
            cell_count += len(values)
            order = np.flatnonzero(positions < block_starts[-1])
            order = order[np.argsort(positions[order])]
            positions = positions[order]
            offsets = np.searchsorted(positions, block_starts)
            yield _Run(spool.store_array(positions), spool.store_array(values[order]), offsets)
        if cell_count != self._cell_count:
            raise error

    def _read_blocks(self, converter: ValueConverter, preferred_row_count: int) -> Generator[IntegerBlock]:
        row_count = min(len(self._rows), self._reader.sample_row_count or len(self._rows))
        width = self._reader.column_count
        height = 1 + READ_SIZE_BYTES // (8 * width or 1)
        block_starts = [row * width for row in (*range(0, row_count, height), row_count)]
        runs = list(self._sort_runs(converter, block_starts))
        if converter.max_rounding_error:  # The converter saw no columns, so it cannot tell their underflow.
            converter.record_rounding_error(0.0)
        for index, (start, stop) in enumerate(itertools.pairwise(block_starts)):
            ranges = [(run, slice(*run.offsets[index : index + 2])) for run in runs]
            positions = np.concatenate([run.positions[cells] for run, cells in ranges])
            self._check_unique_cells(positions)
            block = np.zeros(stop - start, converter.dtype)
            block[positions - start] = np.concatenate([run.values[cells] for run, cells in ranges])
            yield block.reshape(-1, width)

    def _check_unique_cells(self, positions: NDArray[np.int64]) -> None:
        positions = np.sort(positions)
        if len(repeated := positions[1:][positions[1:] == positions[:-1]]):
            row, column = divmod(int(repeated[0]), self._reader.column_count)
            raise InvalidInputError(
                f"{self._description} has several rows for {self._label_names[0]} {list(self._rows)[row]!r} "
                f"and {self._label_names[1]} {list(self._columns)[column]!r}. Aggregate them, or keep one."
            )


def _find_indexes(column: Any, indexes: dict[str, int]) -> NDArray[np.int64]:
    entries = np.fromiter(map(indexes.__getitem__, column.dictionary.to_pylist()), np.int64)
    return np.asarray(entries[column.indices.to_numpy()])


def _index_labels(labels: set[str]) -> dict[str, int]:
    """Sort by value if all are integers, and otherwise as text, so the order of the rows does not matter."""
    names = sorted(labels)
    if all(map(_INTEGER_PATTERN.fullmatch, names)):
        names.sort(key=int)
    return {name: index for index, name in enumerate(names)}
