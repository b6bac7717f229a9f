"""Segments: ranges of a sharing's tiles, with their plaintext and their projections.

A sharing of side a is one segment, on the shard that runs its stripe. A sharing of side b serves every
stripe, so its segments are spread over the job's shards, which exchange the projections.
"""

import asyncio
import collections
import itertools
import logging
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field
from typing import TypeVar

import aiohttp
import numpy as np

from privmm.chunks.concurrency import map_concurrently, run_computation
from privmm.chunks.replication import ChunkReplicator
from privmm.coding.sharing import Sharing, Source
from privmm.coding.verification import (
    REPETITION_COUNT,
    CheckSecret,
    Projection,
    Projector,
    get_projection_size,
)
from privmm.coordinator.shard.control import Operand
from privmm.coordinator.shard.memory import LruCache, TaskCache
from privmm.coordinator.stored_masks import get_mask_rows
from privmm.errors import ClusterUnavailableError
from privmm.field.integer_check import CHECK_DTYPE, CHECK_WIDTH
from privmm.scheduling.specs import SegmentSpec, ShareSpec

ResultT = TypeVar("ResultT")
_RETRY_DELAY_S = 0.5
_PEER_TIMEOUT_S = 4.0
_PEER_REQUEST_COUNT = 16
_logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class Segment:
    operand: Operand = field(repr=False)
    sharing: Sharing
    tiles: range

    @property
    def spec(self) -> SegmentSpec:
        return SegmentSpec(self.sharing.id, self.tiles.start, self.tiles.stop)

    @property
    def cache_key(self) -> tuple[str, SegmentSpec]:
        return self.sharing.set_id, self.spec

    @property
    def coefficient_residue_count(self) -> int:
        """A measure of the work of one pass over the segment, before any point is evaluated."""
        sharing, (start, stop) = self.sharing, self.sharing.get_block_range(self.tiles)
        return sharing.code.prime_count * sharing.coefficient_count * sharing.block_width * (stop - start)


@dataclass
class SegmentState:
    projector: Projector
    sent_tile_counts: collections.Counter[str] = field(default_factory=collections.Counter)
    """By worker."""


def get_sharing(operand: Operand, range_index: int, part_index: int) -> Sharing:
    record = operand.sharing_set
    return Sharing(
        record.id, record.partition, range_index * record.partition.part_count + part_index, record.keys
    )


def get_share_spec(sharing: Sharing) -> ShareSpec:
    code, side = sharing.code, sharing.partition.side
    return ShareSpec(
        sharing.id,
        side,
        code.splits,
        code.prime_count,
        sharing.block_width,
        sharing.block_inner,
        sharing.tile_inner,
    )


def split_sharing(operand: Operand, sharing: Sharing, owners: list[str]) -> list[tuple[str, Segment]]:
    """Cut a sharing into at most one segment an owner."""
    count = min(len(owners), sharing.tile_count)
    bounds = [sharing.tile_count * index // count for index in range(count + 1)]
    return [
        (owners[(sharing.index * count + index) % len(owners)], Segment(operand, sharing, range(start, stop)))
        for index, (start, stop) in enumerate(itertools.pairwise(bounds))
    ]


async def retry_while_unavailable(attempt: Callable[[], Awaitable[ResultT]]) -> ResultT:
    """Repeat `attempt` until the chunk store can serve it. The job's deadline ends the wait."""
    for count in itertools.count():
        try:
            return await attempt()
        except ClusterUnavailableError as error:
            if count % 20 == 0:
                _logger.warning("chunks_unavailable", extra={"error": str(error)})
            await asyncio.sleep(_RETRY_DELAY_S)
    raise AssertionError("unreachable")


class SegmentStore:
    def __init__(self, chunks: ChunkReplicator, shard_name: str, memory_bytes: int) -> None:
        self._chunks = chunks
        self._shard_name = shard_name
        self._sources = TaskCache[Source](memory_bytes // 16)
        self._states = LruCache[SegmentState](memory_bytes // 16)
        self._projections = TaskCache[Projection](memory_bytes // 8)
        self.shard_urls: dict[str, str] = {}

    def forget_set(self, set_id: str) -> None:
        for cache in (self._sources, self._states, self._projections):
            cache.discard_set(set_id)

    def get_state(self, segment: Segment) -> SegmentState:
        sharing, tiles = segment.sharing, segment.tiles
        return self._states.get_or_create(
            segment.cache_key,
            get_projection_size(sharing, tiles),
            lambda: SegmentState(Projector(sharing, tiles, CheckSecret.from_sharing(sharing))),
        )

    async def load_source(self, segment: Segment) -> Source:
        start, stop = segment.sharing.get_plaintext_range(segment.tiles)
        size_bytes = segment.sharing.width * (stop - start) * segment.operand.chunks[0].item_size
        if segment.operand.sharing_set.chunks:
            size_bytes += 2 * segment.coefficient_residue_count
        return await self._sources.get_or_compute(
            segment.cache_key, size_bytes, lambda: self._read_source(segment)
        )

    async def project_segment(self, segment: Segment, projector: Projector | None = None) -> Projection:
        projector = projector or self.get_state(segment).projector
        if projector.projection is not None:
            return projector.projection
        source = await retry_while_unavailable(lambda: self.load_source(segment))
        return await run_computation(segment.coefficient_residue_count, projector.finish, source)

    async def gather_projection(self, segments: list[tuple[str, Segment]]) -> Projection:
        """Return the projection of a whole sharing, from the owners of its segments."""

        async def gather_parts() -> Projection:
            return Projection.concatenate(
                await map_concurrently(self._fetch_projection, segments, _PEER_REQUEST_COUNT)
            )

        sharing = segments[0][1].sharing
        size_bytes = get_projection_size(sharing, range(sharing.tile_count))
        return await self._projections.get_or_compute(
            (sharing.set_id, sharing.index), size_bytes, gather_parts
        )

    async def _read_source(self, segment: Segment) -> Source:
        operand, sharing = segment.operand, segment.sharing
        width, inner = sharing.width_range, sharing.get_plaintext_range(segment.tiles)
        if sharing.partition.is_left_factor:
            values = await self._chunks.read_region(operand.chunks, width, inner)
        else:
            values = (await self._chunks.read_region(operand.chunks, inner, width)).T
        if not operand.sharing_set.chunks:
            return Source(segment.tiles.start, values)
        rows, columns = get_mask_rows(sharing), sharing.get_block_range(segment.tiles)
        masks = await self._chunks.read_region(operand.sharing_set.chunks, rows, columns)
        return Source(segment.tiles.start, values, masks.astype(np.int16, copy=False))

    async def _fetch_projection(self, owned_segment: tuple[str, Segment]) -> Projection:
        owner, segment = owned_segment
        if owner != self._shard_name and owner in self.shard_urls:
            spec = segment.spec
            path = f"/internal/projections/{spec.sharing_id}/{spec.first_tile}/{spec.stop_tile}"
            url = self.shard_urls[owner] + path
            try:
                async with asyncio.timeout(_PEER_TIMEOUT_S), self._chunks.session.get(url) as response:
                    response.raise_for_status()
                    return _parse_projection(segment, await response.read())
            except (aiohttp.ClientError, OSError) as error:
                _logger.info("projection_recomputed", extra={"owner": owner, "error": type(error).__name__})
        return await self.project_segment(segment)


def serialize_projection(projection: Projection) -> bytes:
    return b"".join(np.ascontiguousarray(array).data for array in projection)


def _parse_projection(segment: Segment, data: bytes) -> Projection:
    sharing, (start, stop) = segment.sharing, segment.sharing.get_block_range(segment.tiles)
    shape = (sharing.code.prime_count, sharing.coefficient_count, REPETITION_COUNT, stop - start)
    coefficients = np.ndarray(shape, np.int16, data)
    plaintext = np.frombuffer(data, CHECK_DTYPE, offset=coefficients.nbytes).reshape(-1, CHECK_WIDTH)
    return Projection(coefficients, plaintext)
