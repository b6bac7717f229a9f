"""Writers of the labelled formats: Parquet, CSV and TSV."""

import gzip
import re
from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import Any, BinaryIO

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
from numpy.typing import NDArray

from privmm.chunks.labels import Labels
from privmm.client.formats.locations import Location
from privmm.client.formats.names import check_unique_names
from privmm.client.formats.parallel import map_in_threads
from privmm.client.formats.parquet_writer import ParquetWriter
from privmm.client.formats.provenance import Provenance, open_text_output
from privmm.client.formats.suffixes import PARQUET_SUFFIXES, get_suffix
from privmm.client.formats.text.header import is_evident_header
from privmm.client.formats.text.numbers import is_label

ID_COLUMN_KEY = b"privmm.id_column"
_ROW_GROUP_SIZE_BYTES = 128 << 20
_MAX_ROW_GROUP_HEIGHT = 1 << 20
_TEXT_BATCH_CELL_COUNT = 1 << 18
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
    row_count: int,
    labels: TableLabels,
    dtype: np.dtype[Any],
    get_provenance: Callable[[], Provenance],
    buffer_size_bytes: int | None,
) -> None:
    check_unique_names(labels.names, "column name in a Parquet output")
    size_bytes = min(_ROW_GROUP_SIZE_BYTES, buffer_size_bytes or _ROW_GROUP_SIZE_BYTES)
    height = size_bytes // (dtype.itemsize * max(1, labels.column_count))
    writer = ParquetWriter(file, labels.names, dtype, labels.row_ids)
    writer.write_blocks(blocks, row_count, min(max(1, height), _MAX_ROW_GROUP_HEIGHT))
    id_name = "" if labels.row_ids is None else labels.names[0]
    writer.write_footer(get_provenance().get_fields() | {ID_COLUMN_KEY.decode(): id_name})


def write_ranking(
    location: Location, scores: NDArray[Any], rows: NDArray[np.intp], labels: Labels, provenance: Provenance
) -> None:
    """Write a long table. `scores` and their `rows` have a row for each outcome, in the order of rank."""
    suffix, (outcome_count, rank_count) = get_suffix(location), scores.shape
    is_parquet, id_name = suffix in PARQUET_SUFFIXES, labels.row_id_name or "id"

    def select_labels(texts: Sequence[str], indexes: NDArray[np.intp]) -> Any:
        return pa.array(texts if is_parquet else map(_escape_text, texts), pa.large_string()).take(indexes)

    outcomes = labels.column_names or list(map(str, range(outcome_count)))
    columns = {
        "outcome": select_labels(outcomes, np.arange(outcome_count).repeat(rank_count)),
        "rank": np.tile(np.arange(1, rank_count + 1), outcome_count),
    }
    if labels.row_ids is None:
        columns["row"] = rows.ravel()
    else:
        id_name = f"row_{id_name}" if id_name in (*columns, "score") else id_name
        columns[id_name] = select_labels(labels.row_ids, rows.ravel())
    table = pa.table(columns | {"score": scores.ravel()})
    if is_parquet:
        with (
            location.open_output() as file,
            pq.ParquetWriter(file, table.schema, store_schema=False) as writer,
        ):
            writer.write_table(table)
            writer.add_key_value_metadata(provenance.get_fields())
        return
    with open_text_output(location, provenance, has_header=True, is_header_evident=True) as file:
        delimiter = _get_delimiter(suffix)
        file.write(
            _compress_text(f"{delimiter.join(map(_escape_text, table.column_names))}\n".encode(), suffix)
        )
        for batch in table.to_batches(_TEXT_BATCH_CELL_COUNT):
            lines = pc.binary_join_element_wise(*(column.cast(pa.string()) for column in batch), delimiter)
            file.write(_compress_text(_join_lines(lines), suffix))


def _get_delimiter(suffix: str) -> str:
    return "\t" if suffix.startswith(".tsv") else ","


def _compress_text(data: Any, suffix: str) -> Any:
    """Concatenated gzip members are one valid file, and compress in parallel."""
    return gzip.compress(data, 1, mtime=0) if suffix.endswith(".gz") else data


def write_text(file: BinaryIO, blocks: Iterable[NDArray[Any]], labels: TableLabels, suffix: str) -> None:
    """Write UTF-8 lines, with a header only if there are labels."""
    delimiter = _get_delimiter(suffix)
    step = max(1, _TEXT_BATCH_CELL_COUNT // max(1, labels.column_count))

    def iterate_batches() -> Iterator[tuple[NDArray[Any], Sequence[str] | None]]:
        first_row = 0
        for block in blocks:
            for start in range(0, len(block), step):
                rows = block[start : start + step].copy()  # The caller may reuse its buffer.
                yield rows, labels.row_ids and labels.row_ids[first_row : first_row + len(rows)]
                first_row += len(rows)

    header = f"{delimiter.join(map(_escape_text, labels.names))}\n" if labels.is_labelled else ""
    file.write(_compress_text(header.encode(), suffix))
    file.writelines(
        map_in_threads(
            lambda batch: _compress_text(_format_rows(*batch, delimiter), suffix), iterate_batches()
        )
    )


def _format_rows(rows: NDArray[Any], row_ids: Sequence[str] | None, delimiter: str) -> Any:
    """Return a buffer of lines. Formatting all cells as one array avoids Arrow's cost per column."""
    offsets = np.arange(len(rows) + 1, dtype=np.int32) * rows.shape[1]
    cells = pc.cast(pa.array(rows.reshape(-1)), pa.string())
    lines = pc.binary_join(pa.ListArray.from_arrays(offsets, cells), delimiter)
    if row_ids:
        id_cells = pa.array([_escape_text(row_id) for row_id in row_ids], pa.string())
        lines = pc.binary_join_element_wise(id_cells, lines, delimiter) if rows.shape[1] else id_cells
    return _join_lines(lines)


def _join_lines(lines: Any) -> Any:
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
