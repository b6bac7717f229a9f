"""Restores lost copies of chunks. The main process decides and records; a shard moves the bytes.

A holder repairs its own missing files, and hands on all its chunks if its disk has failed. When a holder is
absent or retiring, the first live holder copies the chunk to another coordinator. If that drain stalls,
every coordinator joins in. Concurrent repairs of a chunk are harmless: trimming.py deletes the surplus copy.
"""

import asyncio
import itertools
import logging
import secrets
import time
from collections.abc import Iterable, Mapping, Sized

from privmm.chunks.concurrency import map_concurrently
from privmm.chunks.context import MaintenanceContext
from privmm.chunks.copies import CONCURRENT_REPAIR_COUNT, request_repair, restore_open_uploads
from privmm.chunks.index import get_chunk_index, replace_holders
from privmm.chunks.repair_inventory import Inventory
from privmm.errors import ClusterUnavailableError
from privmm.metadata.catalog import RecordKey
from privmm.metadata.records import Chunk, CoordinatorRecord

BATCH_SIZE = 64
BATCH_DURATION_S = 5.0
"""A batch starts no repair after this long, since only its commit shows progress to the peers."""
MIN_RETRY_DELAY_S = 0.25
MAX_RETRY_DELAY_S = 8.0
DRAIN_TIMEOUT_S = 30.0
"""A drain has stalled once the unusable holder's chunk count has not changed for this long."""

logger = logging.getLogger(__name__)

HolderChange = tuple[set[str], tuple[str, ...]]
"""The holders to remove, and the holders to add."""


def _pop_batch(queue: dict[str, None]) -> list[str]:
    batch = list(itertools.islice(queue, BATCH_SIZE))
    for chunk_id in batch:
        del queue[chunk_id]
    return batch


async def commit_holder_changes(context: MaintenanceContext, changes: Mapping[str, HolderChange]) -> None:
    """Apply each change to the current holders, so that concurrent repairs of one record merge."""

    def get_holders(chunk: Chunk) -> tuple[str, ...]:
        removed, added = changes.get(chunk.id, (set(), ()))
        retained = [name for name in dict.fromkeys(chunk.holders) if name not in removed]
        holder_count = max(len(retained), context.chunks.copy_count)
        return tuple(dict.fromkeys([*retained, *added]))[:holder_count]

    async def update_record(key: RecordKey) -> None:
        catalog = context.catalog
        while (record := catalog.get(*key)) and (updated := replace_holders(record, get_holders)) != record:
            if await catalog.transact({key: catalog.get_revision(*key)}, {key: updated}):
                return

    references = get_chunk_index(context.catalog).references
    keys = {key for chunk_id in changes for key in references.get(chunk_id, ())}
    await map_concurrently(update_record, list(keys), CONCURRENT_REPAIR_COUNT)


class Repairer:
    def __init__(self, context: MaintenanceContext, preserved_ids: Sized = ()) -> None:
        self.inventory = Inventory(context, self._enqueue_chunks, preserved_ids)
        self._context = context
        self._name = context.config.name
        self._coordinators = context.catalog.get_all(CoordinatorRecord)
        self._index = get_chunk_index(context.catalog)
        self._absent_since: dict[str, float] = {}
        self._unusable_holders: set[str] = set()
        self._drain_progress: dict[str, tuple[int, float]] = {}
        """By unusable holder: its chunk count, and when that last changed."""
        self._stalled_holders = frozenset[str]()
        self._cluster_state: object = None
        self._live_names = set(self._coordinators)
        # Ordered sets. Failed chunks wait in the second, so they never delay a first attempt.
        self._queue: dict[str, None] = {}
        self._retry_queue: dict[str, None] = {}
        self._retry_at = 0.0
        self._retry_delay_s = MIN_RETRY_DELAY_S
        self._index.subscribe(lambda chunk_id: self._enqueue_chunks([chunk_id]))

    async def repair_chunks(self) -> None:
        """Repair batches until none is due."""
        while True:
            self._update_cluster_state()
            is_retry = not self._queue
            if is_retry and (not self._retry_queue or time.monotonic() < self._retry_at):
                return
            batch = _pop_batch(self._retry_queue if is_retry else self._queue)
            self._retry_queue.update(dict.fromkeys(batch))
            chunks = [chunk for chunk_id in batch if (chunk := self._get_repairable_chunk(chunk_id))]
            outcomes = await self._repair_batch(chunks)
            changes = {chunk.id: change for chunk, change in zip(chunks, outcomes, strict=True) if change}
            await commit_holder_changes(self._context, changes)
            failed_ids = {chunk.id for chunk in chunks} - changes.keys()
            for chunk_id in set(batch) - failed_ids:
                del self._retry_queue[chunk_id]
            if changes:
                logger.info("chunks_repaired", extra={"chunk_count": len(changes)})
                self._retry_delay_s = MIN_RETRY_DELAY_S
            elif failed_ids and is_retry:
                self._retry_at = time.monotonic() + self._retry_delay_s
                self._retry_delay_s = min(2 * self._retry_delay_s, MAX_RETRY_DELAY_S)
            await asyncio.sleep(0)

    async def repair_uploads(self) -> None:
        """After a coordinator has left, copy uncommitted chunks early, so that their commit stays short."""
        previous_names, self._live_names = self._live_names, set(self._coordinators)
        if previous_names - self._live_names:
            await restore_open_uploads(self._context, includes_peers=False)

    async def _repair_batch(self, chunks: list[Chunk]) -> list[HolderChange | None]:
        deadline = time.monotonic() + BATCH_DURATION_S

        async def repair_or_enqueue(chunk: Chunk) -> HolderChange | None:
            if time.monotonic() < deadline:
                return await self._request_repair(chunk)
            self._queue[chunk.id] = None
            return None

        return await map_concurrently(repair_or_enqueue, chunks, CONCURRENT_REPAIR_COUNT)

    def _update_cluster_state(self) -> None:
        """Reconsider the chunks of unusable holders, but only after a change of membership or a stall."""
        context, now = self._context, time.monotonic()
        holders = self._index.chunk_ids_by_holder
        self._absent_since = {
            name: self._absent_since.get(name, now) for name in holders.keys() - self._coordinators.keys()
        }
        self._unusable_holders = {
            name for name, since in self._absent_since.items() if now - since >= context.config.repair_delay_s
        } | {name for name, record in self._coordinators.items() if record.is_retiring}
        revisions = {
            name: context.catalog.get_revision(CoordinatorRecord, name) for name in self._coordinators
        }
        self._update_stalled_holders(now)
        state = (self._unusable_holders, self._stalled_holders, revisions, context.membership.is_leader)
        if state == self._cluster_state:
            return
        self._cluster_state = state
        self._retry_at, self._retry_delay_s = 0.0, MIN_RETRY_DELAY_S
        for name in self._unusable_holders:
            # In sorted order a batch changes few records. A random start keeps concurrent repairers apart.
            chunk_ids = sorted(holders.get(name, ()))
            start = secrets.randbelow(len(chunk_ids) + 1)
            self._enqueue_chunks(chunk_ids[start:] + chunk_ids[:start])
        if context.chunks.copy_count > 1:
            self._enqueue_chunks(self._index.single_holder_ids)

    def _update_stalled_holders(self, now: float) -> None:
        """A holder stays stalled until it is drained or usable again."""
        previous, self._drain_progress = self._drain_progress, {}
        for name in self._unusable_holders.intersection(self._index.chunk_ids_by_holder):
            chunk_count = len(self._index.chunk_ids_by_holder[name])
            previous_count, changed_at = previous.get(name, (0, now))
            if chunk_count != previous_count:
                changed_at = now
            self._drain_progress[name] = (chunk_count, changed_at)
            if now - changed_at >= DRAIN_TIMEOUT_S:
                self._stalled_holders |= {name}
        self._stalled_holders = self._stalled_holders.intersection(self._drain_progress)

    def _enqueue_chunks(self, chunk_ids: Iterable[str]) -> None:
        self._queue.update(dict.fromkeys(filter(self._get_repairable_chunk, chunk_ids)))

    def _get_retained_holders(self, chunk: Chunk) -> tuple[str, ...]:
        unusable_names = self._unusable_holders | ({self._name} if self.inventory.disk_error else set())
        return tuple(name for name in dict.fromkeys(chunk.holders) if name not in unusable_names)

    def _get_repairable_chunk(self, chunk_id: str) -> Chunk | None:
        """Return the chunk if it needs a repair that is possible, and that is this coordinator's task."""
        chunk = self._index.get_chunk(chunk_id)
        if chunk is None or chunk_id in self.inventory.missing_ids:
            return chunk
        retained = self._get_retained_holders(chunk)
        missing_count = self._context.chunks.copy_count - len(retained)
        if missing_count <= 0 and len(retained) == len(chunk.holders):
            return None
        live_holders = [name for name in chunk.holders if name in self._coordinators]
        # Without a live holder, the leader looks for a copy that a former holder has kept.
        is_responsible = live_holders[0] == self._name if live_holders else self._context.membership.is_leader
        is_responsible |= not self._stalled_holders.isdisjoint(chunk.holders)
        target_count = len(self._coordinators.keys() - self._unusable_holders - set(retained))
        return chunk if is_responsible and target_count >= missing_count else None

    async def _request_repair(self, chunk: Chunk) -> HolderChange | None:
        try:
            holders = await request_repair(self._context.chunks, chunk, self._get_retained_holders(chunk))
        except ClusterUnavailableError as error:
            logger.warning("repair_failed", extra={"chunk_id": chunk.id, "error": str(error)})
            return None
        if self._name in holders:
            self.inventory.mark_repaired(chunk.id)
        return set(chunk.holders) - set(holders), tuple(name for name in holders if name not in chunk.holders)
