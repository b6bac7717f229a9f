"""Reads ranges of rows from the blocks that shards hold, and decides how far a stream reads ahead."""

import asyncio
import contextlib
import time
from typing import NamedTuple

import aiohttp
import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray
from yarl import URL

from privmm.chunks.concurrency import FrameLimiter, run_computation
from privmm.chunks.format import (
    BufferPool,
    CorruptChunkError,
    Frame,
    Interval,
    decode_frame,
    get_frame_size,
    verify_frame,
)
from privmm.chunks.http import check_response, receive_frame
from privmm.chunks.manifests import Manifest, split_rows
from privmm.chunks.parts import create_part_query
from privmm.chunks.shared_frames import SHARED_FRAME_HEADER, SharedFrameReader
from privmm.chunks.streams import HeldBlock
from privmm.chunks.transfer import ChunkTransfer
from privmm.metadata.records import Chunk

READ_TIMEOUT_S = 10.0
"""For a connection, and between two parts of a response."""
_MAX_RANGE_BYTES = 24 << 20
_MIN_READ_AHEAD_BYTES = 4 * _MAX_RANGE_BYTES
_GROWTH_FACTOR = 4
_FRAME_COUNT, _HOST_FRAME_COUNT = 32, 4
_MAX_READ_COUNT = 1024
_SHARED_READ_COUNT = 3
"""Of one product. They hide a busy shard's latency. With more, the rows leave the CPU's cache unused."""

Rows = NDArray[np.int64]


class RowRange(NamedTuple):
    rows: tuple[int, int]
    band: list[HeldBlock]
    """The blocks that hold the rows."""
    manifest: Manifest

    @property
    def shape(self) -> tuple[int, int]:
        return self.rows[1] - self.rows[0], self.manifest.shape[1]

    @property
    def size_bytes(self) -> int:
        return 8 * self.shape[0] * self.shape[1]


def list_ranges(band: list[HeldBlock], row: int) -> list[RowRange]:
    """Divide the rows from `row` to the end of `band`, which may be empty."""
    if not band:
        return []
    manifest = Manifest(
        shape=(band[0].rows[1], max(block.columns[1] for block in band)),
        chunks=tuple(chunk for block in band for chunk in block.chunks),
        row_label_chunks=(),
        column_label_chunks=(),
        coordinators=[],
    )
    return [RowRange(rows, band, manifest) for rows in split_rows(manifest, _MAX_RANGE_BYTES, row)]


class BlockReader(ChunkTransfer):
    """A block is on one coordinator, and the link to one may be much slower than the cluster.

    So the read-ahead grows while the consumer waits for the network, until it spans blocks on many
    coordinators. It shrinks while the consumer is the limit. Blocks in shared memory leave it to the others.
    """

    def __init__(self, session: aiohttp.ClientSession, max_read_ahead_bytes: int) -> None:
        super().__init__(session, _MAX_READ_COUNT)
        self._host_limiter = FrameLimiter(_FRAME_COUNT, _HOST_FRAME_COUNT)
        self._max_limit_bytes = max_read_ahead_bytes
        self._limit_bytes, self._size_bytes, self._read_count = _MIN_READ_AHEAD_BYTES, 0, 0
        self._timeout = aiohttp.ClientTimeout(total=None, connect=READ_TIMEOUT_S, sock_read=READ_TIMEOUT_S)
        self._probes: dict[str, tuple[float, asyncio.Task[None]]] = {}
        """By a shard's address: since when it has not answered, and the task that waits until it does."""
        self._is_shared: dict[str, bool] = {}
        """By the address of a shard that has offered shared memory: whether this process can open it."""
        self._rings = SharedFrameReader(max_read_ahead_bytes // 2)
        max_free_count = max_read_ahead_bytes // _MAX_RANGE_BYTES
        self._buffers = BufferPool(_MAX_RANGE_BYTES // 4, _MAX_RANGE_BYTES, max_free_count)

    def is_unreachable(self, chunk: Chunk) -> bool:
        """Return whether the chunk's shard has not answered for a whole timeout, and still does not."""
        probe = self._probes.get(chunk.holders[0])
        return probe is not None and time.monotonic() >= probe[0] + READ_TIMEOUT_S

    def cancel_probes(self) -> None:
        for _, task in self._probes.values():
            task.cancel()

    @property
    def has_room(self) -> bool:
        return self._size_bytes < self._limit_bytes and self._read_count < _MAX_READ_COUNT

    def may_read_ahead(self, item: RowRange, index: int, follows_gap: bool) -> bool:
        """`index` ranges precede `item`. Those behind a missing block leave half of the limit to it."""
        if index >= _SHARED_READ_COUNT and self._is_in_shared_memory(item):
            return False
        return not follows_gap or 2 * self._size_bytes < self._limit_bytes

    def start_read(self, item: RowRange) -> asyncio.Task[Rows]:
        self._size_bytes += item.size_bytes
        self._read_count += 1
        out = self._buffers.allocate_bytes(item.size_bytes).view(np.int64).reshape(item.shape)
        task = asyncio.create_task(self.read_region(item.manifest.chunks, item.rows, (0, item.shape[1]), out))
        task.add_done_callback(lambda done: done.cancelled() or done.exception())
        return task

    def end_read(self, item: RowRange, task: asyncio.Task[Rows], has_waited: bool) -> None:
        """Cancel a read, or record that its rows are consumed. `has_waited` is whether they came late."""
        task.cancel()
        if not self._is_in_shared_memory(item):
            # A stream that has caught up with the cluster waits too, but has no use for a higher limit.
            is_limited = has_waited and 2 * self._size_bytes > self._limit_bytes
            limit_bytes = self._limit_bytes + item.size_bytes * (_GROWTH_FACTOR if is_limited else -1)
            self._limit_bytes = max(_MIN_READ_AHEAD_BYTES, min(limit_bytes, self._max_limit_bytes))
        self._size_bytes -= item.size_bytes
        self._read_count -= 1

    async def copy_part(self, chunk: Chunk, rows: Interval, columns: Interval, out: Rows) -> None:
        """A held chunk's one holder is the address of its shard's data port."""

        def copy_out(frame: Frame) -> None:
            decode_frame(frame, (len(out), out.shape[1]), chunk.item_size, out=out)

        address, part = chunk.holders[0], replace(chunk, rows=rows, columns=columns)
        url = URL(f"https://{address}/held/{chunk.id}").with_query(create_part_query(chunk, part))
        size_bytes = get_frame_size(part)
        async with self._host_limiter.reserve(size_bytes, url.host):
            headers = {SHARED_FRAME_HEADER: "1"} if self._is_shared.get(address, True) else {}
            response = await self._request_frame(chunk, url, headers)
            if location := response.headers.get(SHARED_FRAME_HEADER):
                response.release()
                self._is_shared.setdefault(address, True)
                try:
                    await asyncio.to_thread(self._rings.read_frame, location, size_bytes, chunk.id, copy_out)
                    return
                except (OSError, CorruptChunkError) as error:
                    self._is_shared[address] &= not isinstance(error, OSError)
                response = await self._request_frame(chunk, url, {})
            async with response:
                await check_response(response)
                frame = await receive_frame(response.content, size_bytes, lambda: None)
        verify_frame(frame, chunk.id)
        await run_computation(out.nbytes, copy_out, frame)

    def _is_in_shared_memory(self, item: RowRange) -> bool:
        """Small ranges count as remote, since only many at once hide the latency of their requests."""
        addresses = (block.chunks[0].holders[0] for block in item.band)
        return item.size_bytes >= _MAX_RANGE_BYTES // 4 and all(map(self._is_shared.get, addresses))

    async def _request_frame(self, chunk: Chunk, url: URL, headers: dict[str, str]) -> aiohttp.ClientResponse:
        address = chunk.holders[0]
        if self.is_unreachable(chunk):
            raise ConnectionError(f"{address} has not answered for {READ_TIMEOUT_S:g} s")
        started_at = time.monotonic()
        try:
            return await self.session.get(url, headers=headers, timeout=self._timeout)
        except (TimeoutError, asyncio.CancelledError):
            # Another read's failure cancels this one. If its wait did not count, each shard
            # would cost a timeout.
            if address not in self._probes and not self.session.closed:
                self._probes[address] = started_at, asyncio.create_task(self._wait_for_shard(address))
            raise

    async def _wait_for_shard(self, address: str) -> None:
        """Any outcome but a timeout ends the probe: a read that fails at once needs no shortcut."""
        try:
            with contextlib.suppress(aiohttp.ClientError, OSError):
                while not self.session.closed:
                    with contextlib.suppress(TimeoutError):
                        async with self.session.get(f"https://{address}/held/probe", timeout=self._timeout):
                            return
        finally:
            del self._probes[address]
