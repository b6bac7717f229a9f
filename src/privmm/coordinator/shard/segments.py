"""Segments: ranges of a sharing's tiles, with their plaintext and their projections.

The shard that encodes a segment projects it in the same pass.
"""

import asyncio
import contextlib
import math
import time
from collections.abc import AsyncIterator, Collection
from dataclasses import dataclass, field
from weakref import WeakKeyDictionary

import numpy as np

from privmm.chunks.concurrency import run_computation
from privmm.chunks.replication import ChunkReplicator
from privmm.coding.geometry import get_set_id
from privmm.coding.sharing import Sharing, Source
from privmm.coding.verification import (
    REPETITION_COUNT,
    CheckSecret,
    Projection,
    Projector,
    get_projection_size,
)
from privmm.coordinator.shard.failures import RETRY_TIMEOUT_S, retry_while_unavailable
from privmm.coordinator.shard.memory import LruCache, MemoryBudget
from privmm.coordinator.shard.operands import LiveOperand, OperandStore
from privmm.coordinator.stored_masks import get_mask_rows
from privmm.errors import ClusterUnavailableError
from privmm.planning.memory import OWN_PROJECTION_MEMORY_FRACTION, SOURCE_MEMORY_FRACTION
from privmm.protocol.specs import SegmentSpec

_FAILURE_MEMORY_S = 60.0
_SMALL_SOURCE_BYTES = 1 << 20
_SMALL_SOURCE_BUDGET_BYTES = 32 << 20
"""Small sources have a budget of their own, so that they wait for no large one."""
_RESUMED_PRIORITY = 1 << 10


@dataclass(frozen=True)
class Segment:
    spec: SegmentSpec
    operand: LiveOperand = field(repr=False)
    sharing: Sharing

    @property
    def tiles(self) -> range:
        return range(self.spec.first_tile, self.spec.stop_tile)

    @property
    def block_range(self) -> tuple[int, int]:
        return self.sharing.get_block_range(self.tiles)

    @property
    def coefficient_residue_count(self) -> int:
        return self.sharing.count_coefficient_residues(self.tiles)

    @property
    def source_bytes(self) -> int:
        start, stop = self.sharing.get_plaintext_range(self.tiles)
        mask_bytes = 2 * self.coefficient_residue_count if self.operand.sharing_set.chunks else 0
        return self.sharing.width * (stop - start) * self.operand.chunks[0].item_size + mask_bytes


class SegmentStore:
    def __init__(self, chunks: ChunkReplicator, operands: OperandStore, memory_bytes: int) -> None:
        self._chunks, self._operands = chunks, operands
        self._source_budget = MemoryBudget(int(SOURCE_MEMORY_FRACTION * memory_bytes))
        self._small_source_budget = MemoryBudget(_SMALL_SOURCE_BUDGET_BYTES)
        self._projectors = LruCache[Projector](int(OWN_PROJECTION_MEMORY_FRACTION * memory_bytes))
        self._projection_locks = WeakKeyDictionary[Projector, asyncio.Lock]()
        self._failed_at = -math.inf
        """When an input was last unreadable."""

    def forget_sets(self, set_ids: Collection[str]) -> None:
        self._operands.forget_sets(set_ids)
        self._projectors.discard_sets(set(set_ids))

    async def get_segment(self, spec: SegmentSpec) -> Segment:
        operand = await self._operands.get_operand(get_set_id(spec.sharing_id))
        return Segment(spec, operand, operand.get_sharing(spec.sharing_id))

    def list_projected_segments(self, shard_name: str) -> list[SegmentSpec]:
        return [
            SegmentSpec(shard_name, item.sharing.id, item.tiles.start, item.tiles.stop)
            for item in self._projectors.list_values()
            if item.projection is not None
        ]

    def get_projection_bytes(self) -> int:
        return self._projectors.size_bytes

    def get_projector(self, segment: Segment) -> Projector:
        sharing, tiles = segment.sharing, segment.tiles
        vector_bytes = 2 * sharing.code.prime_count * REPETITION_COUNT * sharing.block_width
        return self._projectors.get_or_create(
            (sharing.set_id, (sharing.index, tiles)),
            get_projection_size(sharing, tiles) + vector_bytes,
            lambda: Projector(sharing, tiles, CheckSecret.from_sharing(sharing)),
        )

    def get_source_budget(self, segment: Segment) -> MemoryBudget:
        is_small = segment.source_bytes <= _SMALL_SOURCE_BYTES
        return self._small_source_budget if is_small else self._source_budget

    @contextlib.asynccontextmanager
    async def open_source(
        self, segment: Segment, size_class: int, is_resumed: bool = False
    ) -> AsyncIterator[Source]:
        """A small source that `is_resumed` serves only workers that lag, and so waits for all others."""
        budget = self.get_source_budget(segment)
        priority = _RESUMED_PRIORITY if is_resumed and budget is self._small_source_budget else size_class
        async with budget.reserve(segment.source_bytes, priority):
            yield await self._read_with_retries(segment)

    async def project_segment(self, segment: Segment, secret: CheckSecret | None = None) -> Projection:
        """Project with the vectors of `secret`. The default is the sharing's own, whose result is cached."""
        projector = (
            Projector(segment.sharing, segment.tiles, secret) if secret else self.get_projector(segment)
        )
        # After a failover, many shards ask for one projection at once. Only the first reads the plaintext.
        async with self._projection_locks.setdefault(projector, asyncio.Lock()):
            if projector.projection is not None:
                return projector.projection
            async with self.open_source(segment, 0) as source:
                return await run_computation(segment.coefficient_residue_count, projector.finish, source)

    async def _read_with_retries(self, segment: Segment) -> Source:
        """Only the first job with an unreadable input waits for it. The others would hold cells in turn."""
        has_just_failed = time.monotonic() < self._failed_at + _FAILURE_MEMORY_S
        try:
            timeout_s = 0.0 if has_just_failed else RETRY_TIMEOUT_S
            return await retry_while_unavailable(lambda: self._read_source(segment), timeout_s)
        except ClusterUnavailableError:
            self._failed_at = time.monotonic()
            raise

    async def _read_source(self, segment: Segment) -> Source:
        operand, sharing = segment.operand, segment.sharing
        width, inner = sharing.width_range, sharing.get_plaintext_range(segment.tiles)
        if sharing.partition.is_left_factor:
            values = await self._chunks.read_region(operand.chunks, width, inner)
        else:
            values = (await self._chunks.read_region(operand.chunks, inner, width)).T
        if not operand.sharing_set.chunks:
            return Source(segment.tiles.start, values)
        rows, columns = get_mask_rows(sharing), segment.block_range
        masks = await self._chunks.read_region(operand.sharing_set.chunks, rows, columns)
        return Source(segment.tiles.start, values, masks.astype(np.int16, copy=False))
