"""A rectangle of a chunk, which its holder cuts out so that the rest does not cross the network."""

from collections.abc import Mapping

import msgspec

from privmm.chunks.format import HEADER, Frame, allocate_frame, get_shape, write_header
from privmm.chunks.routing import ChunkNotFoundError
from privmm.config import NonNegative, Positive
from privmm.metadata.records import Chunk


class PartQuery(msgspec.Struct, forbid_unknown_fields=True):
    """A rectangle of the payload, seen as a matrix of bytes."""

    row_size_bytes: Positive
    row_start: NonNegative
    row_stop: Positive
    byte_start: NonNegative
    byte_stop: Positive


def create_part_query(chunk: Chunk, part: Chunk) -> dict[str, int]:
    """Return the URL query that selects `part`. It is empty for the whole chunk."""
    query = PartQuery(
        get_shape(chunk)[1] * chunk.item_size,
        *(row - chunk.rows[0] for row in part.rows),
        *((column - chunk.columns[0]) * chunk.item_size for column in part.columns),
    )
    return {} if part == chunk else msgspec.structs.asdict(query)


def extract_part(frame: Frame, chunk_id: str, url_query: Mapping[str, str]) -> Frame:
    """Return a new frame with the rectangle of the verified `frame`."""
    query = msgspec.convert(dict(url_query), PartQuery, strict=False)
    if (frame.size - HEADER.size) % query.row_size_bytes:
        raise ChunkNotFoundError(f"the copy does not consist of rows of {query.row_size_bytes} bytes")
    rows = frame[HEADER.size :].reshape(-1, query.row_size_bytes)
    values = rows[query.row_start : query.row_stop, query.byte_start : query.byte_stop]
    part = allocate_frame(HEADER.size + values.size)
    part[HEADER.size :].reshape(values.shape)[...] = values
    write_header(part, chunk_id)
    return part
