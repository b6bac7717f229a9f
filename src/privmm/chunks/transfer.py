"""Moves chunks to and from the coordinators' data ports. Clients use it, so it must not import Numba."""

from collections import Counter
from collections.abc import Collection, Iterable, Mapping, Sequence

import aiohttp
import msgspec
import numpy as np

from privmm.chunks.concurrency import SMALL_FRAME_BYTES, FrameLimiter, map_concurrently, run_computation
from privmm.chunks.format import (
    MAX_FRAME_BYTES,
    MAX_PAYLOAD_BYTES,
    Frame,
    IntegerMatrix,
    Interval,
    create_chunk_id,
    decode_frame,
    encode_frame,
    get_frame_size,
    get_item_dtype,
    get_item_size,
    get_shape,
    verify_frame,
)
from privmm.chunks.http import receive_frame, send_request
from privmm.chunks.parts import create_part_query
from privmm.chunks.routing import Attempt, ChunkRouter, Peer
from privmm.chunks.statistics import ChunkReceipt
from privmm.errors import InvalidInputError
from privmm.metadata.records import Chunk, CoordinatorRecord

__all__ = ["ChunkReceipt", "ChunkTransfer", "is_exact_cover"]


def _intersect(first: Interval, second: Interval) -> Interval:
    return max(first[0], second[0]), min(first[1], second[1])


def _get_length(interval: Interval) -> int:
    return max(0, interval[1] - interval[0])


def _get_slice(interval: Interval, origin: int) -> slice:
    return slice(interval[0] - origin, interval[1] - origin)


def is_exact_cover(
    rectangles: Iterable[tuple[Interval, Interval]], rows: Interval, columns: Interval
) -> bool:
    """Return whether each entry of the region is in exactly one of `rectangles`, and no other entry in any.

    The count of rectangles at an entry is a prefix sum of their signed corners. So it is 1 inside the region
    and 0 outside only if those corners cancel the region's own.
    """
    corners: Counter[tuple[int, int]] = Counter()
    for sign, ((top, bottom), (left, right)) in [(-1, (rows, columns)), *((1, item) for item in rectangles)]:
        corners[top, left] += sign
        corners[top, right] -= sign
        corners[bottom, left] -= sign
        corners[bottom, right] += sign
    return not any(corners.values())


class ChunkTransfer:
    """Holds at most `frame_count` large frames for reads, and as many for writes."""

    def __init__(
        self, session: aiohttp.ClientSession, frame_count: int = 16, local: CoordinatorRecord | None = None
    ) -> None:
        self.session = session
        self.router = ChunkRouter(local)
        self._frame_count = frame_count
        self._read_limiter = FrameLimiter(frame_count)
        self._write_limiter = FrameLimiter(frame_count)

    def set_coordinators(self, coordinators: Sequence[CoordinatorRecord]) -> None:
        """Replace the live coordinators. Requests to any other coordinator are abandoned."""
        self.router.set_coordinators(coordinators)

    async def upload_chunk(
        self,
        owner_id: str,
        values: IntegerMatrix,
        row_start: int,
        column_start: int,
        value_bits: int,
        preferred_hosts: Collection[str] = (),
    ) -> ChunkReceipt:
        """Store `values`, of at most `get_chunk_shape`, durably through any coordinator."""
        create_chunk_id(owner_id)  # Validates owner_id before it becomes part of a URL.
        size_bytes = values.size * get_item_size(value_bits)
        async with self._write_limiter.reserve(size_bytes):
            frame = await run_computation(size_bytes, encode_frame, values, value_bits, owner_id)
            query = {
                "row_start": row_start,
                "column_start": column_start,
                "row_count": values.shape[0],
                "column_count": values.shape[1],
                "value_bits": min(value_bits, 64),
            }

            async def upload(attempt: Attempt) -> ChunkReceipt:
                path = f"/uploads/{owner_id}"
                with self.router.time_request("PUT", attempt.peer, frame.size):
                    async with send_request(
                        self.session, attempt, "PUT", path, frame.size, query, frame, needs_peers=True
                    ) as reply:
                        return msgspec.json.decode(await reply.read(), type=ChunkReceipt)

            records = [peer.record for peer in self.router.peers.values() if not peer.record.is_retiring]
            records = [record for record in records if record.endpoint.host in preferred_hosts] or records
            candidates = self._order_candidates("PUT", [record.name for record in records], frame.size)
            receipts = await self.router.run_hedged(
                "upload a chunk", candidates, upload, size_bytes=frame.size
            )
        return receipts.popitem()[1]

    async def read_region(
        self,
        chunks: Sequence[Chunk],
        rows: Interval,
        columns: Interval,
        out: IntegerMatrix | None = None,
        copied_ids: set[str] | None = None,
    ) -> IntegerMatrix:
        """Return a rectangle of the matrix that the disjoint `chunks` form, in `out` if given.

        Without `out`, the dtype is the smallest signed one that holds the chunks' `item_size`.
        `copied_ids` has the chunks that are in `out`, and grows. A repeated call reads only the rest.
        """
        shape = (_get_length(rows), _get_length(columns))
        dtype = get_item_dtype(max((chunk.item_size for chunk in chunks), default=1))
        overlaps = [
            (chunk, _intersect(chunk.rows, rows), _intersect(chunk.columns, columns))
            for chunk in chunks
            if chunk.rows[0] < rows[1] and rows[0] < chunk.rows[1]
        ]
        overlaps = [overlap for overlap in overlaps if _get_length(overlap[1]) and _get_length(overlap[2])]
        if not is_exact_cover([overlap[1:] for overlap in overlaps], rows, columns):
            raise InvalidInputError(f"the chunks do not cover rows {rows} and columns {columns} exactly once")
        result = np.empty(shape, dtype) if out is None else out
        if result.shape != shape or not np.can_cast(dtype, result.dtype):
            raise InvalidInputError(f"out must have shape {shape} and a dtype that holds {dtype}")

        async def read_overlap(overlap: tuple[Chunk, Interval, Interval]) -> None:
            chunk, overlap_rows, overlap_columns = overlap
            target = result[_get_slice(overlap_rows, rows[0]), _get_slice(overlap_columns, columns[0])]
            async with self._read_limiter.reserve(get_frame_size(chunk)):
                await self.copy_part(chunk, overlap_rows, overlap_columns, target)
            if copied_ids is not None:
                copied_ids.add(chunk.id)

        overlaps = [overlap for overlap in overlaps if overlap[0].id not in (copied_ids or ())]
        await map_concurrently(read_overlap, overlaps, self._frame_count)
        return result

    async def copy_part(self, chunk: Chunk, rows: Interval, columns: Interval, out: IntegerMatrix) -> None:
        part, frame = await self.read_part(chunk, rows, columns)
        region = _get_slice(rows, part.rows[0]), _get_slice(columns, part.columns[0])
        await run_computation(out.nbytes, decode_frame, frame, get_shape(part), chunk.item_size, region, out)

    async def read_part(self, chunk: Chunk, rows: Interval, columns: Interval) -> tuple[Chunk, Frame]:
        """Return a rectangle of `chunk` that contains `rows` and `columns`, and its frame."""
        if (part := msgspec.structs.replace(chunk, rows=rows, columns=columns)) == chunk:
            return chunk, await self.read_frame(chunk)
        return part, await self._download_frame(part, create_part_query(chunk, part))

    async def read_frame(self, chunk: Chunk) -> Frame:
        return await self._download_frame(chunk)

    async def _download_frame(self, chunk: Chunk, query: Mapping[str, int] | None = None) -> Frame:
        """Return the verified frame from a holder, or else from any coordinator that has a copy."""
        size_bytes = get_frame_size(chunk)
        if size_bytes > MAX_FRAME_BYTES:
            raise InvalidInputError(f"chunk {chunk.id} is larger than {MAX_FRAME_BYTES} bytes")

        async def download(attempt: Attempt) -> Frame:
            path = f"/chunks/{chunk.id}"
            with self.router.time_request("GET", attempt.peer, size_bytes):
                async with send_request(self.session, attempt, "GET", path, size_bytes, query) as response:
                    frame = await receive_frame(response.content, size_bytes, attempt.record_progress)
            verify_frame(frame, chunk.id)
            return frame

        candidates = self._order_candidates("GET", chunk.holders, size_bytes)
        return (await self.router.run_hedged(f"read chunk {chunk.id}", candidates, download)).popitem()[1]

    def _order_candidates(self, method: str, preferred: Sequence[str], size_bytes: int) -> list[Peer]:
        peers = self.router.order_peers(preferred)
        count = sum(peer.record.name in preferred for peer in peers) if size_bytes <= SMALL_FRAME_BYTES else 0
        return self.router.demote_slow_peers(method, peers[:count]) + peers[count:]

    async def upload_bytes(self, owner_id: str, data: bytes) -> list[Chunk]:
        """Store opaque `data` as a one-column int8 matrix."""
        values = np.frombuffer(data, np.int8).reshape(len(data), 1)

        async def upload(start: int) -> Chunk:
            return (
                await self.upload_chunk(owner_id, values[start : start + MAX_PAYLOAD_BYTES], start, 0, 8)
            ).chunk

        return await map_concurrently(upload, range(0, len(data), MAX_PAYLOAD_BYTES), self._frame_count)

    async def read_bytes(self, chunks: Sequence[Chunk]) -> bytes:
        size_bytes = max((chunk.rows[1] for chunk in chunks), default=0)
        return (await self.read_region(chunks, (0, size_bytes), (0, 1))).tobytes()
