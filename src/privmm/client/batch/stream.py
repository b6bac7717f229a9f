"""A batch's consumer: it holds a lease by polling the leader, and pulls blocks from the shards' memory.

All methods run on the client's event loop.
"""

import asyncio
import secrets
import time
from collections import deque
from collections.abc import AsyncIterator, Callable, Collection, Sequence
from contextlib import suppress
from typing import NamedTuple

import aiohttp
import numpy as np
from numpy.typing import NDArray
from yarl import URL

from privmm.chunks.concurrency import FrameLimiter
from privmm.chunks.format import Frame, get_frame_size, verify_frame
from privmm.chunks.http import TlsConnector, check_response, receive_frame
from privmm.chunks.manifests import Manifest, split_rows
from privmm.chunks.streams import HeldBlock, StreamPoll, StreamReply
from privmm.chunks.transfer import ChunkTransfer
from privmm.client.connection import Connection
from privmm.client.transport import KEEPALIVE_TIMEOUT_S, READ_BUFFER_BYTES, RETRY_DELAY_S, create_path
from privmm.config import ClientConfig
from privmm.errors import ClusterUnavailableError, PrivmmError
from privmm.machine import get_memory_bytes
from privmm.metadata.records import Chunk
from privmm.protocol.api import JobInfo
from privmm.protocol.identity import create_transport_context

_POLL_WAIT_S = 0.5
_READ_TIMEOUT = aiohttp.ClientTimeout(total=None, connect=10, sock_read=10)
_MAX_RANGE_BYTES = 24 << 20  # Below this, the allocator reuses a freed array's pages.
_MAX_READ_COUNT = max(16, min(96, get_memory_bytes() // 6 // _MAX_RANGE_BYTES))
"""A busy coordinator divides its link among hundreds of hosts, so a stream reads several blocks at once."""
_HOST_READ_COUNT = 4

Rows = NDArray[np.int64]


class _Range(NamedTuple):
    rows: tuple[int, int]
    band: list[HeldBlock]
    """The blocks that hold the rows."""
    chunks: Sequence[Chunk]


class _HeldChunkReader(ChunkTransfer):
    def __init__(self, config: ClientConfig) -> None:
        connector = TlsConnector(create_transport_context(config.credential_directory), KEEPALIVE_TIMEOUT_S)
        super().__init__(
            aiohttp.ClientSession(connector=connector, read_bufsize=READ_BUFFER_BYTES), 2 * _MAX_READ_COUNT
        )
        self._host_limiter = FrameLimiter(_MAX_READ_COUNT, _HOST_READ_COUNT)

    async def read_frame(self, chunk: Chunk) -> Frame:
        """A held chunk's one holder is the address of its shard's data port."""
        url = URL(f"https://{chunk.holders[0]}/held/{chunk.id}")
        async with (
            self._host_limiter.reserve(get_frame_size(chunk), url.host),
            self.session.get(url, timeout=_READ_TIMEOUT) as response,
        ):
            await check_response(response)
            frame = await receive_frame(response.content, get_frame_size(chunk), lambda: None)
        verify_frame(frame, chunk.id)
        return frame


class BlockStream:
    def __init__(self, connection: Connection, config: ClientConfig, consumer_id: str) -> None:
        self._connection, self._config = connection, config
        self._path, self._session_id = create_path("consumers", consumer_id), secrets.token_hex(8)
        self._blocks: dict[str, list[HeldBlock]] = {}
        self._delivered_rows: dict[str, int] = {}
        self._lost_ids: set[int] = set()
        self._error: BaseException | None = None
        self._changed, self._has_news = asyncio.Event(), asyncio.Event()
        self._reader: _HeldChunkReader
        self.read_slots = asyncio.Semaphore(_MAX_READ_COUNT)
        """Bounds the rows in memory. The caller of `iterate_rows` releases one for each array."""
        self.outcomes: dict[str, JobInfo | None] = {}
        """By run ID: the watched jobs that have ended, or None for a deleted one."""

    async def run(self) -> None:
        """Hold the lease until cancelled."""
        self._reader = _HeldChunkReader(self._config)
        try:
            async with self._reader.session, asyncio.TaskGroup() as tasks:
                tasks.create_task(self._follow_blocks())
                tasks.create_task(self._report_progress())
        except* PrivmmError as errors:
            self.abort(errors.exceptions[0])

    def abort(self, error: BaseException) -> None:
        """Make every wait raise `error`."""
        self._error = self._error or error
        self._announce_change()

    def watch_jobs(self, run_ids: Collection[str]) -> None:
        self._connection.watcher.subscribe(run_ids, self._record_outcome)

    def forget_job(self, run_id: str) -> None:
        self._connection.watcher.unsubscribe([run_id], self._record_outcome)
        for entries in (self.outcomes, self._delivered_rows):
            entries.pop(run_id, None)

    async def wait_for_jobs(self, run_ids: Collection[str]) -> list[str]:
        """Return those of the watched `run_ids` that have a block or have ended, once there is one."""

        def list_available() -> list[str]:
            return [run_id for run_id in self._blocks | self.outcomes if run_id in run_ids]

        await self._wait_until(list_available)
        return list_available()

    async def iterate_rows(self, run_id: str, shape: tuple[int, int]) -> AsyncIterator[Rows]:
        """Yield consecutive rows of a product, to its end or until the job ends in another way."""
        row, failed_at = 0, None
        while row < shape[0]:
            await self._wait_until(lambda: run_id in self.outcomes or self._find_band(run_id, row, shape[1]))  # noqa: B023
            if run_id in self.outcomes:
                return
            try:
                async for rows in self._read_rows(run_id, row, shape[1]):
                    row, failed_at = row + len(rows), None
                    self._delivered_rows[run_id] = row
                    yield rows
            except (PrivmmError, aiohttp.ClientError, OSError) as error:
                failed_at = failed_at or time.monotonic()
                if self._error or time.monotonic() > failed_at + self._connection.transport.retry_timeout_s:
                    raise self._error or ClusterUnavailableError(
                        f"cannot read a block from a shard: {error!r}"
                    ) from error
                self._has_news.set()
                await asyncio.sleep(RETRY_DELAY_S / 5)

    def _find_band(self, run_id: str, row: int, column_count: int) -> list[HeldBlock]:
        """Return the blocks that hold all of `row`, or nothing."""
        band = [
            b
            for b in self._blocks.get(run_id, ())
            if b.rows[0] <= row < b.rows[1] and b.id not in self._lost_ids
        ]
        return band if sum(block.columns[1] - block.columns[0] for block in band) == column_count else []

    def _list_ranges(self, run_id: str, row: int, column_count: int) -> list[_Range]:
        """Return the reads from `row` to the end of its band, or nothing if a block of it is missing."""
        if not (band := self._find_band(run_id, row, column_count)):
            return []
        manifest = Manifest(
            shape=(band[0].rows[1], column_count),
            chunks=tuple(chunk for block in band for chunk in block.chunks),
            row_label_chunks=(),
            column_label_chunks=(),
            coordinators=[],
        )
        return [_Range(rows, band, manifest.chunks) for rows in split_rows(manifest, _MAX_RANGE_BYTES, row)]

    async def _read_rows(self, run_id: str, row: int, column_count: int) -> AsyncIterator[Rows]:
        """Yield rows until the next block is missing. Reads run ahead, into the later blocks too."""
        ranges, reads = deque[_Range](), deque[tuple[_Range, asyncio.Task[Rows]]]()
        try:
            while True:
                while not (reads and self.read_slots.locked()):
                    ranges = ranges or deque(self._list_ranges(run_id, row, column_count))
                    if not ranges:
                        break
                    await self.read_slots.acquire()
                    item = ranges.popleft()
                    out, row = np.empty((item.rows[1] - row, column_count), np.int64), item.rows[1]
                    read = self._reader.read_region(item.chunks, item.rows, (0, column_count), out)
                    reads.append((item, asyncio.create_task(read)))
                if not reads:
                    return
                item, task = reads[0]
                rows = await self._finish_read(run_id, item, task, column_count)
                reads.popleft()
                yield rows
                if item.rows[1] == item.band[0].rows[1]:
                    self._has_news.set()
        finally:
            for _, task in reads:
                if not task.cancel() and not task.cancelled():
                    task.exception()
                self.read_slots.release()

    async def _finish_read(
        self, run_id: str, item: _Range, task: asyncio.Task[Rows], column_count: int
    ) -> Rows:
        def has_moved() -> (
            bool
        ):  # A frozen shard never fails a read, but the scheduler soon moves its blocks.
            return self._find_band(run_id, item.rows[0], column_count) != item.band

        if not task.done():
            task.add_done_callback(lambda _: self._announce_change())
            await self._wait_until(lambda: task.done() or has_moved())
        if not task.done():
            raise ClusterUnavailableError("the block has moved")
        if task.exception() and not has_moved():
            self._lost_ids |= {block.id for block in item.band}
        return task.result()

    async def _wait_until(self, predicate: Callable[[], object]) -> None:
        while not predicate():
            if self._error:
                raise self._error
            await self._changed.wait()

    def _record_outcome(self, run_id: str, outcome: JobInfo | PrivmmError | None) -> None:
        if isinstance(outcome, PrivmmError):
            self.abort(outcome)
        else:
            self.outcomes[run_id] = outcome
            self._announce_change()

    def _announce_change(self) -> None:
        self._changed.set()
        self._changed.clear()

    async def _poll(self, version: int, wait_s: float) -> StreamReply:
        poll = StreamPoll(
            session_id=self._session_id,
            delivered_rows=self._delivered_rows,
            lost_block_ids=tuple(self._lost_ids),
            version=version,
            wait_s=wait_s,
        )
        return await self._connection.transport.request("POST", self._path, StreamReply, poll, wait_s=wait_s)

    async def _follow_blocks(self) -> None:
        version = -1
        while True:
            reply = await self._poll(version, _POLL_WAIT_S)
            version, self._blocks = reply.version, reply.blocks
            self._lost_ids &= {block.id for blocks in reply.blocks.values() for block in blocks}
            self._announce_change()

    async def _report_progress(self) -> None:
        """Free the shards' memory without waiting for the next poll."""
        while True:
            await self._has_news.wait()
            self._has_news.clear()
            with suppress(ClusterUnavailableError):
                await self._poll(-1, 0.0)
