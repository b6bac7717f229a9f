"""Writers of the labelled formats: Parquet, CSV and TSV."""

import gzip
import re
from collections.abc import Iterable, Iterator, Sequence
from typing import Any, BinaryIO

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
from numpy.typing import NDArray

from privmm.client.formats.names import check_unique_names
from privmm.client.formats.parallel import map_in_threads
from privmm.client.formats.provenance import Provenance
from privmm.client.formats.text.header import is_evident_header
from privmm.client.formats.text.numbers import is_label

ID_COLUMN_KEY = b"privmm.id_column"
_ROW_GROUP_SIZE_BYTES = 128 << 20
_WRITE_BUFFER_BYTES = 1 << 20
_TEXT_BATCH_CELL_COUNT = 1 << 18
_TRANSPOSE_ROW_COUNT = 64
_FORMULA_PATTERN = re.compile(r"[\t\r\n]|\s*[=+\-@]")
_SIGNED_NUMBER_PATTERN = re.compile(r"[+-][0-9]+(\.[0-9]+)?")
_QUOTED_CHARACTER_PATTERN = re.compile(r'[",;\t\r\n]')


class TableLabels:
    """The labels of an output. Unnamed columns are numbered from 0, and unnamed row IDs are "id"."""

    def __init__(
        self,
        column_count: int,
        column_names: Sequence[str] | None,
        row_ids: Sequence[str] | None,
        row_id_name: str | None,
    ) -> None:
        self.column_count = column_count
        self.row_ids = row_ids
        self.is_labelled = column_names is not None or row_ids is not None
        self.names = [str(name) for name in column_names or range(column_count)]
        if row_ids is not None:
            row_id_name = row_id_name or "id"
            while row_id_name in self.names:
                row_id_name = f"row_{row_id_name}"
            self.names.insert(0, row_id_name)

    @property
    def is_header_evident(self) -> bool:
        """Whether the text reader finds the header without the `header` option."""
        return self.is_labelled and (all(map(is_label, self.names)) or is_evident_header(self.names, {}))


def write_parquet(
    file: BinaryIO,
    blocks: Iterable[NDArray[Any]],
    labels: TableLabels,
    dtype: np.dtype[Any],
    provenance: Provenance,
) -> None:
    check_unique_names(labels.names, "column name in a Parquet output")
    types = [pa.from_numpy_dtype(dtype)] * labels.column_count
    metadata = {key.encode(): value for key, value in provenance.get_fields().items()}
    if labels.row_ids is not None:
        types.insert(0, pa.string())
    metadata[ID_COLUMN_KEY] = "" if labels.row_ids is None else labels.names[0]
    schema = pa.schema(zip(labels.names, types, strict=True), metadata)
    columns = np.empty((labels.column_count, _choose_row_group_height(labels.column_count, dtype)), dtype)
    # These arrays are views of the reused buffer. Arrow's cost for each is paid once, not in each row group.
    cells, height = pa.array(columns.reshape(-1)), columns.shape[1]
    values = pa.Table.from_arrays(
        [cells.slice(index * height, height) for index in range(labels.column_count)],
        labels.names[labels.row_ids is not None :],
    )
    # Arrow makes several small writes for each column, and each one to a Python file takes the GIL.
    stream = pa.BufferedOutputStream(pa.PythonFile(file, "w"), _WRITE_BUFFER_BYTES)
    first_row = 0
    try:
        # Scores rarely repeat and are not sorted, so dictionaries and statistics would only cost time.
        # The time to compress them depends on their values, and would show in the pace of workers' tasks.
        with pq.ParquetWriter(
            stream, schema, compression="none", use_dictionary=False, write_statistics=False
        ) as writer:
            for row_count in _fill_row_groups(blocks, columns):
                table = values if row_count == height else values.slice(0, row_count)
                if labels.row_ids is not None:
                    ids = pa.array(labels.row_ids[first_row : first_row + row_count], pa.string())
                    table = (
                        table.add_column(0, labels.names[0], ids) if len(columns) else pa.table([ids], schema)
                    )
                writer.write_table(table, row_group_size=row_count)
                first_row += row_count
    finally:
        stream.detach()  # Flushes, and leaves `file` open.


def _choose_row_group_height(column_count: int, dtype: np.dtype[Any]) -> int:
    """A row group has a fixed cost per column, so that of a wide table is up to twice the usual size."""
    row_count = max(1, _ROW_GROUP_SIZE_BYTES // (dtype.itemsize * max(1, column_count)))
    return min(1 << 20, max(row_count, min(2 * row_count, 4000)))


def _fill_row_groups(blocks: Iterable[NDArray[Any]], columns: NDArray[Any]) -> Iterator[int]:
    """Transpose each row group into `columns`, and yield its row count."""
    column_count, capacity = columns.shape
    step = max(_TRANSPOSE_ROW_COUNT, (1 << 15) // max(1, column_count))
    row_count = 0
    for block in blocks:
        while len(block):
            part = block[: min(step, capacity - row_count)]
            columns[:, row_count : row_count + len(part)] = part.T
            block = block[len(part) :]
            row_count += len(part)
            if row_count == capacity:
                yield capacity
                row_count = 0
    if row_count:
        yield row_count


def write_text(file: BinaryIO, blocks: Iterable[NDArray[Any]], labels: TableLabels, suffix: str) -> None:
    """Write UTF-8 lines, with a header only if there are labels."""
    delimiter = "\t" if suffix.startswith(".tsv") else ","
    step = max(1, _TEXT_BATCH_CELL_COUNT // max(1, labels.column_count))

    def encode(data: Any) -> Any:
        # Concatenated gzip members are one valid file, and compress in parallel.
        return gzip.compress(data, 1, mtime=0) if suffix.endswith(".gz") else data

    def iterate_batches() -> Iterator[tuple[NDArray[Any], Sequence[str] | None]]:
        first_row = 0
        for block in blocks:
            for start in range(0, len(block), step):
                rows = block[start : start + step].copy()  # The caller may reuse its buffer.
                yield rows, labels.row_ids and labels.row_ids[first_row : first_row + len(rows)]
                first_row += len(rows)

    header = f"{delimiter.join(map(_escape_text, labels.names))}\n" if labels.is_labelled else ""
    file.write(encode(header.encode()))
    file.writelines(map_in_threads(lambda batch: encode(_format_rows(*batch, delimiter)), iterate_batches()))


def _format_rows(rows: NDArray[Any], row_ids: Sequence[str] | None, delimiter: str) -> Any:
    """Return a buffer of lines. Formatting all cells as one array avoids Arrow's cost per column."""
    offsets = np.arange(len(rows) + 1, dtype=np.int32) * rows.shape[1]
    cells = pc.cast(pa.array(rows.reshape(-1)), pa.string())
    lines = pc.binary_join(pa.ListArray.from_arrays(offsets, cells), delimiter)
    if row_ids:
        id_cells = pa.array([_escape_text(row_id) for row_id in row_ids], pa.string())
        lines = pc.binary_join_element_wise(id_cells, lines, delimiter) if rows.shape[1] else id_cells
    lines = pa.concat_arrays([lines, pa.array([""])])  # Terminates the last line.
    return pc.binary_join(pa.ListArray.from_arrays([0, len(lines)], lines), "\n")[0].as_buffer()


def _escape_text(text: str) -> str:
    """Quote a label, and prefix an apostrophe if a spreadsheet would evaluate it as a formula."""
    if text.isalnum():
        return text
    if _FORMULA_PATTERN.match(text) and not _SIGNED_NUMBER_PATTERN.fullmatch(text):
        text = f"'{text}"
    if _QUOTED_CHARACTER_PATTERN.search(text) or text != text.strip():
        return '"' + text.replace('"', '""') + '"'
    return text
