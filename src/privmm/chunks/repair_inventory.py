"""Compares a coordinator's disk with the chunks that list it as a holder, and publishes the outcome."""

import asyncio
import time
from collections.abc import Callable, Iterable

from privmm.chunks.context import MaintenanceContext
from privmm.chunks.copies import restore_open_uploads
from privmm.chunks.index import get_chunk_index
from privmm.metadata.records import CoordinatorRecord, InventoryRecord

INVENTORY_INTERVAL_S = 60.0
SCRUB_BYTES_PER_SECOND = 4 << 20
SCRUB_MIN_FILE_BYTES = 256 << 10
"""A smaller file costs this much of the scrub rate."""
SCRUB_PASS_DELAY_S = 10.0


class Inventory:
    def __init__(self, context: MaintenanceContext, on_missing: Callable[[Iterable[str]], None]) -> None:
        self.missing_ids: set[str] = set()
        self._context = context
        self._store = context.chunks.store
        self._index = get_chunk_index(context.catalog)
        self._on_missing = on_missing
        self._unchecked_ids: set[str] = set()
        self._registration_revision = 0
        self._next_listing_at = 0.0
        self._index.subscribe(self._observe_chunk)

    async def check_disk(self) -> None:
        """Check the chunks that changed. List the whole disk after each registration, and periodically."""
        context, name = self._context, self._context.config.name
        if not context.membership.is_registered:
            return
        revision = context.catalog.get_revision(CoordinatorRecord, name)
        if revision != self._registration_revision:
            await restore_open_uploads(context, includes_peers=True)
        if revision != self._registration_revision or time.monotonic() > self._next_listing_at:
            held_ids = set(self._get_held_ids())
            self._unchecked_ids |= held_ids - await self._store.list_chunks()
            self._registration_revision = revision
            self._next_listing_at = time.monotonic() + INVENTORY_INTERVAL_S
        corrupt_ids = set(await self._store.pop_corrupt_ids())
        self._unchecked_ids |= corrupt_ids
        if self._unchecked_ids:
            chunk_ids, self._unchecked_ids = self._unchecked_ids, set()
            absent_ids = chunk_ids - (await self._store.get_sizes(chunk_ids)).keys()
            missing_ids = (absent_ids | corrupt_ids) & self._get_held_ids()
            self.missing_ids -= chunk_ids
            self.missing_ids |= missing_ids
            self._on_missing(missing_ids)
        record = InventoryRecord(registration_revision=revision, missing_chunk_count=len(self.missing_ids))
        if record != context.catalog.get(InventoryRecord, name):
            await context.catalog.transact(context.membership.fence, {(InventoryRecord, name): record})

    def mark_repaired(self, chunk_id: str) -> None:
        self.missing_ids.discard(chunk_id)
        self._observe_chunk(chunk_id)

    async def scrub_disk(self) -> None:
        """Read every held chunk once, slowly. The store removes a corrupt copy, as on any read."""
        await asyncio.sleep(SCRUB_PASS_DELAY_S)
        for chunk_id in list(self._get_held_ids()):
            if chunk_id in self._get_held_ids() and chunk_id not in self.missing_ids:
                size_bytes = await self._store.get_size(chunk_id)
                if await self._store.read(chunk_id) is None and not await self._store.get_size(chunk_id):
                    self._observe_chunk(chunk_id)
                await asyncio.sleep(max(size_bytes, SCRUB_MIN_FILE_BYTES) / SCRUB_BYTES_PER_SECOND)

    def _get_held_ids(self) -> set[str]:
        return self._index.chunk_ids_by_holder.get(self._context.config.name, set())

    def _observe_chunk(self, chunk_id: str) -> None:
        # A new reference needs a check too: the disk may have been replaced between the write and the commit.
        if chunk_id in self._get_held_ids():
            self._unchecked_ids.add(chunk_id)
        else:
            self.missing_ids.discard(chunk_id)
