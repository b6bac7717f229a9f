"""A coordinator's access to chunks: its own disk first, and its peers for second copies and other chunks."""

import asyncio
import contextlib
import itertools
import math
from collections.abc import Collection

import aiohttp
import xxhash
from msgspec.structs import replace

from privmm.chunks.concurrency import SMALL_FRAME_BYTES, FrameLimiter, map_concurrently, run_computation
from privmm.chunks.format import (
    Frame,
    IntegerMatrix,
    Interval,
    create_chunk_id,
    encode_frame,
    get_chunk_shape,
    get_frame_size,
)
from privmm.chunks.http import TlsConnector, send_request
from privmm.chunks.parts import create_part_query
from privmm.chunks.routing import Attempt
from privmm.chunks.store import FULL_DISK_ERRORS, STALL_DURATION_S, ChunkStore
from privmm.chunks.transfer import ChunkTransfer
from privmm.config import CoordinatorConfig
from privmm.errors import ClusterUnavailableError, PrivmmError
from privmm.metadata.records import Chunk, CoordinatorRecord
from privmm.protocol.identity import create_transport_context

FRAME_COUNT = 8
PEER_FRAME_COUNT = 2
"""Large frames that a process reads from other coordinators at a time, and as many that it writes to them.
More would only queue on the links between coordinators, ahead of etcd's heartbeats."""
READ_BUFFER_BYTES = 1 << 20
KEEPALIVE_TIMEOUT_S = 600.0


class ChunkReplicator(ChunkTransfer):
    """Construct it on a running event loop."""

    def __init__(self, config: CoordinatorConfig) -> None:
        self.name = config.name
        self.copy_count = 1 if config.etcd is None else 2
        self.store = ChunkStore(
            config.data_directory, config.etcd is not None and config.name in config.etcd.members
        )
        self._peer_read_limiter = FrameLimiter(PEER_FRAME_COUNT)
        self._peer_write_limiter = FrameLimiter(PEER_FRAME_COUNT)
        connector = TlsConnector(create_transport_context(config.credential_directory), KEEPALIVE_TIMEOUT_S)
        super().__init__(
            aiohttp.ClientSession(connector=connector, read_bufsize=READ_BUFFER_BYTES),
            FRAME_COUNT,
            CoordinatorRecord(name=config.name, endpoint=config.endpoint, shard_count=config.shard_count),
        )

    async def close(self) -> None:
        await self.session.close()
        self.store.close()

    async def write_matrix(
        self, owner_id: str, values: IntegerMatrix, row_start: int, column_start: int, item_size: int
    ) -> list[Chunk]:
        """Store `values` as chunks, each fsynced on `copy_count` coordinators."""
        row_count, column_count = values.shape
        height, width = get_chunk_shape(column_count, item_size, row_count)

        async def write_chunk(origin: tuple[int, int]) -> Chunk:
            row, column = origin
            block = values[row : row + height, column : column + width]
            chunk_id = create_chunk_id(owner_id)
            async with self._write_limiter.reserve(block.size * item_size):
                frame = await run_computation(block.nbytes, encode_frame, block, 8 * item_size, chunk_id)
                holders = await self.write_frame(chunk_id, frame)
            rows = (row_start + row, row_start + row + block.shape[0])
            columns = (column_start + column, column_start + column + block.shape[1])
            return Chunk(chunk_id, rows, columns, item_size, holders)

        origins = list(itertools.product(range(0, row_count, height), range(0, column_count, width)))
        return await map_concurrently(write_chunk, origins, FRAME_COUNT)

    async def write_frame(
        self, chunk_id: str, frame: Frame, holders: Collection[str] = (), preferred: Collection[str] = ()
    ) -> tuple[str, ...]:
        """Add copies in parallel until `copy_count` exist, `holders` included. Return all the holders.

        The `preferred` coordinators are tried first. The default is this one.
        """

        async def write_copy(attempt: Attempt) -> None:
            with self.router.time_request("PUT", attempt.peer, frame.size):
                if attempt.peer.record.name == self.name:
                    attempt.probed_at = math.inf  # This process needs no probe.
                    await self.write_local_copy(chunk_id, frame)
                    return
                path = f"/replicas/{chunk_id}"
                async with send_request(self.session, attempt, "PUT", path, frame.size, frame=frame):
                    pass

        # The wait precedes the attempts, because a waiting attempt would count as a silent peer.
        limit = (
            self._peer_write_limiter.reserve(frame.size) if self.copy_count > 1 else contextlib.nullcontext()
        )
        async with limit:
            self._suspect_stalled_disk()
            candidates = [
                peer
                for peer in self.router.order_peers(preferred or [self.name])
                if not peer.record.is_retiring and peer.record.name not in holders
            ]
            description = f"store a chunk on {self.copy_count} coordinator{'s' * (self.copy_count > 1)}"
            missing_count = max(0, self.copy_count - len(holders))
            if frame.size <= SMALL_FRAME_BYTES and not preferred:  # Large frames must fill the disks evenly.
                candidates = self.router.demote_slow_peers("PUT", candidates, missing_count)
            new_holders = await self.router.run_hedged(
                description, candidates, write_copy, missing_count, frame.size
            )
        return (*holders, *new_holders)

    async def restore_frame(self, chunk_id: str, frame: Frame) -> tuple[str, ...]:
        """Choose the holders by rendezvous hashing, so that a repeated restore replaces its own files."""
        names = sorted(
            self.router.peers, key=lambda name: xxhash.xxh3_64_intdigest(f"{name}/{chunk_id}".encode())
        )
        return await self.write_frame(chunk_id, frame, preferred=names[: self.copy_count])

    async def write_local_copy(self, chunk_id: str, frame: Frame) -> None:
        try:
            await self.store.write(chunk_id, frame)
        except OSError as error:
            state = "is full" if error.errno in FULL_DISK_ERRORS else "failed"
            raise ClusterUnavailableError(f"the disk of {self.name} {state}: {error.strerror}") from error

    async def read_part(self, chunk: Chunk, rows: Interval, columns: Interval) -> tuple[Chunk, Frame]:
        part = replace(chunk, rows=rows, columns=columns)
        is_local, frame = await self._read_any_copy(chunk, part)
        return chunk if is_local else part, frame

    async def read_frame(self, chunk: Chunk) -> Frame:
        return (await self.read_part(chunk, chunk.rows, chunk.columns))[1]

    async def repair_chunk(self, chunk: Chunk, retained_holders: Collection[str]) -> tuple[str, ...]:
        """Restore `copy_count` copies and return their holders. Peers in `retained_holders` are counted."""
        is_local, frame = await self._read_any_copy(chunk, chunk)
        if not is_local and self.name in retained_holders:
            try:
                await asyncio.wait_for(self.write_local_copy(chunk.id, frame), STALL_DURATION_S)
            except (ClusterUnavailableError, TimeoutError):
                retained_holders = [name for name in retained_holders if name != self.name]
        return await self.write_frame(chunk.id, frame, retained_holders)

    def _suspect_stalled_disk(self) -> None:
        """Make this coordinator the last choice of requests."""
        if self.store.is_stalled:
            self.router.peers[self.name].record_failure()

    async def _read_any_copy(self, chunk: Chunk, part: Chunk) -> tuple[bool, Frame]:
        """Return True and the whole local copy, or False and `part` of another.

        A slow disk may hold the only copy, so a stall starts a second read, and does not end the first.
        """
        if self.store.is_stalled and self.copy_count > 1:
            self._suspect_stalled_disk()
            with contextlib.suppress(ClusterUnavailableError):
                return False, await self._read_remote_copy(chunk, part)
        local_read = asyncio.create_task(self._read_local_copy(chunk))
        try:
            await asyncio.wait([local_read], timeout=STALL_DURATION_S if self.copy_count > 1 else None)
            if local_read.done() and (frame := local_read.result()) is not None:
                return True, frame
            self._suspect_stalled_disk()
            try:
                return False, await self._read_remote_copy(chunk, part)
            except ClusterUnavailableError:
                if (frame := await local_read) is None:
                    raise
                return True, frame
        finally:
            local_read.cancel()

    async def _read_remote_copy(self, chunk: Chunk, part: Chunk) -> Frame:
        async with self._peer_read_limiter.reserve(get_frame_size(part)):
            return await self._download_frame(part, create_part_query(chunk, part))

    async def _read_local_copy(self, chunk: Chunk) -> Frame | None:
        with contextlib.suppress(OSError, PrivmmError):
            frame = await self.store.read(chunk.id, use_page_cache=True)
            if frame is not None and frame.size == get_frame_size(chunk):
                return frame
        return None
