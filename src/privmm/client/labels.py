"""Row IDs and column names, stored beside a matrix as opaque chunks that no worker receives."""

import hashlib
from collections.abc import Sequence
from typing import Literal

import msgspec

from privmm.chunks.manifests import Matrix
from privmm.client.formats.names import Coordinate, DefaultNames, is_counter
from privmm.client.transport import Transport
from privmm.metadata.records import Chunk, LabelDigest


class Labels(msgspec.Struct, frozen=True, kw_only=True):
    format_version: Literal[1] = 1
    row_ids: list[str] | None = None
    row_id_name: str | None = None
    column_names: list[str] | None = None
    may_hide_ids: bool = False
    """Whether the source was a table that may have labels which the reader took for values."""
    has_id_like_column: bool = False
    """Whether a column of values, which has a name, may hold row IDs that are numbers."""
    has_default_column_names: bool = False
    """Whether the columns are 0, 1, ... of a pandas frame. column_names is then None."""
    default_column_names: list[str] | None = None
    """Those names, if a column was left out so that they are no longer the positions."""
    row_coordinates: tuple[Coordinate, ...] | None = None
    column_coordinates: tuple[Coordinate, ...] | None = None
    """All that may identify the features of an array. With None, only row_ids or column_names do."""
    residuals: bytes | None = None
    """See Scales."""
    is_headerless: bool = False
    """Whether the source was text without a header."""
    may_hide_header: bool = False
    """Whether the first row of such text has an ID that may be the name of the ID column."""

    def __post_init__(self) -> None:
        if isinstance(self.column_names, DefaultNames):
            if not is_counter(self.column_names, [0]):
                msgspec.structs.force_setattr(self, "default_column_names", list(self.column_names))
            msgspec.structs.force_setattr(self, "column_names", None)
            msgspec.structs.force_setattr(self, "has_default_column_names", True)


def compute_digest(labels: Sequence[str] | None) -> LabelDigest | None:
    if labels is None:
        return None
    sha256 = hashlib.sha256(msgspec.msgpack.encode(labels)).hexdigest()
    return LabelDigest(sha256, is_counter(labels), len(set(labels)) < len(labels))


def compute_row_digest(labels: Labels) -> LabelDigest | None:
    """Rows with only coordinates have a digest too, so that weights with them never count as a bare array."""
    if labels.row_ids is None and labels.row_coordinates:
        return compute_digest(labels.row_coordinates[0].labels)
    return compute_digest(labels.row_ids)


def describe_lost_ids(features: Matrix, output_suffix: str | None, may_skip_columns: bool) -> str | None:
    """Return the predicate of a notice, if the scores lack row IDs that `features` has or may have."""
    if features.row_labels and output_suffix == ".npy":
        return (
            "have row IDs, which .npy cannot hold. The scores are in their order; parquet and csv keep them"
        )
    if not features.row_labels and features.column_labels and may_skip_columns:
        return "have no row IDs. If a column that no model uses holds them, name it in id_column"
    return None


async def write_labels(transport: Transport, matrix_id: str, labels: Labels) -> tuple[Chunk, ...]:
    if labels == Labels():
        return ()
    data = msgspec.msgpack.encode(labels)
    return tuple(await transport.retry_transfer(lambda: transport.chunks.upload_bytes(matrix_id, data)))


async def read_labels(transport: Transport, chunks: Sequence[Chunk]) -> Labels:
    if not chunks:
        return Labels()
    data = await transport.retry_transfer(lambda: transport.chunks.read_bytes(chunks))
    return msgspec.msgpack.decode(data, type=Labels)
