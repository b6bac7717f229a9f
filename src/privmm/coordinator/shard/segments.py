"""Segments: ranges of a sharing's tiles, with their plaintext and their projections.

The shard that encodes a segment projects it in the same pass. A shard that collects a cell gathers the
projections of both sharings from the owners of their segments.
"""

import asyncio
import contextlib
import logging
from collections.abc import AsyncIterator, Collection
from dataclasses import dataclass, field

import aiohttp
import numpy as np
from aiohttp import web
from yarl import URL

from privmm.chunks.concurrency import map_concurrently, run_computation
from privmm.chunks.replication import ChunkReplicator
from privmm.coding.geometry import get_set_id
from privmm.coding.masks import draw_keys
from privmm.coding.sharing import Sharing, Source
from privmm.coding.verification import (
    FULL_REPETITION_COUNT,
    REPETITION_COUNT,
    CheckedSide,
    CheckSecret,
    Projection,
    Projector,
    get_projection_size,
)
from privmm.coordinator.shard.failures import retry_while_unavailable
from privmm.coordinator.shard.memory import LruCache, MemoryBudget, TaskCache
from privmm.coordinator.shard.operands import LiveOperand, OperandStore
from privmm.coordinator.silence import SilenceLimit
from privmm.coordinator.stored_masks import get_mask_rows
from privmm.field.integer_check import CHECK_DTYPE, CHECK_WIDTH
from privmm.planning.memory import PROJECTION_MEMORY_FRACTION, SOURCE_MEMORY_FRACTION
from privmm.scheduling.specs import SegmentSpec

PROJECTION_ROUTE = r"/internal/projections/{sharing_id}/{first:\d+}/{stop:\d+}"
_PEER_TIMEOUT_FACTOR = 1.5
"""Times the silence limit, so that a frozen owner's segments have moved by then."""
_PEER_REQUEST_COUNT = 6
_SMALL_SOURCE_BYTES = 1 << 20
_logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class Segment:
    spec: SegmentSpec
    operand: LiveOperand = field(repr=False)
    sharing: Sharing

    @property
    def tiles(self) -> range:
        return range(self.spec.first_tile, self.spec.stop_tile)

    @property
    def coefficient_residue_count(self) -> int:
        """A measure of the work of one pass over the segment, before any point is evaluated."""
        sharing, (start, stop) = self.sharing, self.sharing.get_block_range(self.tiles)
        return sharing.code.prime_count * sharing.coefficient_count * sharing.block_width * (stop - start)

    @property
    def source_bytes(self) -> int:
        start, stop = self.sharing.get_plaintext_range(self.tiles)
        mask_bytes = 2 * self.coefficient_residue_count if self.operand.sharing_set.chunks else 0
        return self.sharing.width * (stop - start) * self.operand.chunks[0].item_size + mask_bytes


class SegmentStore:
    def __init__(
        self,
        chunks: ChunkReplicator,
        operands: OperandStore,
        shard_name: str,
        memory_bytes: int,
        silence: SilenceLimit,
    ) -> None:
        self._chunks, self._operands, self._shard_name = chunks, operands, shard_name
        self._silence = silence
        self.source_budget = MemoryBudget(int(SOURCE_MEMORY_FRACTION * memory_bytes))
        self._projectors = LruCache[Projector](int(PROJECTION_MEMORY_FRACTION * memory_bytes / 2))
        self._projections = TaskCache[Projection](int(PROJECTION_MEMORY_FRACTION * memory_bytes / 2))
        self.shard_urls: dict[str, URL] = {}

    def forget_sets(self, set_ids: Collection[str]) -> None:
        self._operands.forget_sets(set_ids)
        for cache in (self._projectors, self._projections):
            cache.discard_sets(set(set_ids))

    async def get_segment(self, spec: SegmentSpec) -> Segment:
        operand = await self._operands.get_operand(get_set_id(spec.sharing_id))
        return Segment(spec, operand, operand.get_sharing(spec.sharing_id))

    def get_projector(self, segment: Segment) -> Projector:
        sharing, tiles = segment.sharing, segment.tiles
        vector_bytes = 2 * sharing.code.prime_count * REPETITION_COUNT * sharing.block_width
        return self._projectors.get_or_create(
            (sharing.set_id, (sharing.index, tiles)),
            get_projection_size(sharing, tiles) + vector_bytes,
            lambda: Projector(sharing, tiles, CheckSecret.from_sharing(sharing)),
        )

    @contextlib.asynccontextmanager
    async def open_source(self, segment: Segment, size_class: int) -> AsyncIterator[Source]:
        is_small = segment.source_bytes <= _SMALL_SOURCE_BYTES
        async with (
            contextlib.nullcontext()
            if is_small
            else self.source_budget.reserve(segment.source_bytes, size_class)
        ):
            yield await retry_while_unavailable(lambda: self._read_source(segment))

    async def project_sharing(self, specs: list[SegmentSpec]) -> CheckedSide:
        """Return the projection of a whole sharing, from the owners of its segments."""
        segments = [await self.get_segment(spec) for spec in specs]
        sharing = segments[0].sharing

        async def gather_parts() -> Projection:
            return Projection.concatenate(
                await map_concurrently(self._fetch_projection, segments, _PEER_REQUEST_COUNT)
            )

        if len(specs) == 1 and specs[0].shard == self._shard_name:
            projection = await self._project_segment(segments[0], self.get_projector(segments[0]))
        else:
            size_bytes = get_projection_size(sharing, range(sharing.tile_count))
            projection = await self._projections.get_or_compute(
                (sharing.set_id, sharing.index), size_bytes, gather_parts
            )
        return CheckedSide(sharing, CheckSecret.from_sharing(sharing), projection)

    async def project_with_new_secret(self, segments: list[Segment]) -> CheckedSide:
        """Return a projection at full strength, with vectors that no worker can have probed."""
        sharing, secret = segments[0].sharing, CheckSecret(draw_keys(1), FULL_REPETITION_COUNT)
        parts = [await self._project_segment(s, Projector(sharing, s.tiles, secret)) for s in segments]
        return CheckedSide(sharing, secret, Projection.concatenate(parts))

    async def send_projection(self, request: web.Request) -> web.Response:
        path = request.match_info
        segment = await self.get_segment(
            SegmentSpec(self._shard_name, path["sharing_id"], int(path["first"]), int(path["stop"]))
        )
        projection = await self._project_segment(segment, self.get_projector(segment))
        return web.Response(body=b"".join(np.ascontiguousarray(array).data for array in projection))

    async def _project_segment(self, segment: Segment, projector: Projector) -> Projection:
        if projector.projection is not None:
            return projector.projection
        async with self.open_source(segment, 0) as source:
            return await run_computation(segment.coefficient_residue_count, projector.finish, source)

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

    async def _fetch_projection(self, segment: Segment) -> Projection:
        spec = segment.spec
        if spec.shard != self._shard_name and spec.shard in self.shard_urls:
            url = self.shard_urls[spec.shard].with_path(
                f"/internal/projections/{spec.sharing_id}/{spec.first_tile}/{spec.stop_tile}"
            )
            timeout_s = _PEER_TIMEOUT_FACTOR * self._silence.timeout_s
            try:
                async with asyncio.timeout(timeout_s), self._chunks.session.get(url) as response:
                    response.raise_for_status()
                    return _parse_projection(segment, await response.read())
            except (aiohttp.ClientError, OSError) as error:
                _logger.info(
                    "projection_recomputed", extra={"owner": spec.shard, "error": type(error).__name__}
                )
        return await self._project_segment(segment, self.get_projector(segment))


def _parse_projection(segment: Segment, data: bytes) -> Projection:
    sharing, (start, stop) = segment.sharing, segment.sharing.get_block_range(segment.tiles)
    shape = (sharing.code.prime_count, sharing.coefficient_count, REPETITION_COUNT, stop - start)
    coefficients = np.ndarray(shape, np.int16, data)
    plaintext = np.frombuffer(data, CHECK_DTYPE, offset=coefficients.nbytes).reshape(-1, CHECK_WIDTH)
    return Projection(coefficients, plaintext)
