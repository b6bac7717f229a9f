"""Compares a coordinator's disk with the chunks that list it as a holder, and publishes the outcome."""

import asyncio
import logging
import time
from collections.abc import Callable, Iterable, Sized

from privmm.chunks.context import MaintenanceContext
from privmm.chunks.copies import restore_open_uploads
from privmm.chunks.index import get_chunk_index
from privmm.errors import PrivmmError
from privmm.metadata.records import CoordinatorRecord, InventoryRecord

INVENTORY_INTERVAL_S = 60.0
PROBE_INTERVAL_S = 5.0
SCRUB_BYTES_PER_SECOND = 4 << 20
SCRUB_MIN_FILE_BYTES = 256 << 10
"""A smaller file costs this much of the scrub rate."""
SCRUB_PASS_DELAY_S = 10.0
UNLISTED_REVISION = -1
"""Matches no registration, so that no copy on the disk counts."""

logger = logging.getLogger(__name__)


class Inventory:
    def __init__(
        self, context: MaintenanceContext, on_missing: Callable[[Iterable[str]], None], preserved_ids: Sized
    ) -> None:
        self.missing_ids = context.chunks.store.missing_ids
        self.unheld_ids: set[str] = set()
        """Referenced chunks that may have a file here, and do not list this holder. Trimming empties it."""
        self.disk_error = ""
        """Why the last probe failed. Until one succeeds, every chunk of this holder counts as missing."""
        self._preserved_ids = preserved_ids
        self._context = context
        self._store = context.chunks.store
        self._index = get_chunk_index(context.catalog)
        self._on_missing = on_missing
        self.unchecked_ids: set[str] = set()
        self._registration_revision = UNLISTED_REVISION
        self._next_listing_at = self._next_probe_at = 0.0
        self._publication_lock = asyncio.Lock()
        self._index.subscribe(self._observe_chunk)

    async def check_disk(self) -> None:
        """Check the chunks that changed. List the whole disk after each registration, and periodically."""
        if not self._context.membership.is_registered or self.disk_error:
            return
        try:
            await self._compare_files()
        except OSError:
            self._registration_revision, self._next_probe_at = UNLISTED_REVISION, 0.0
            await self._publish_record()
            raise
        await self._publish_record()

    async def monitor_disk(self) -> None:
        """Probe the disk if that is due. This is a step of its own, because a stalled disk blocks others."""
        if time.monotonic() >= self._next_probe_at:
            try:
                await self._store.probe_disk()
            except OSError as error:
                if not self.disk_error:
                    logger.error("disk_failed", extra={"error": str(error)})
                self.disk_error, self._registration_revision = str(error), UNLISTED_REVISION
            else:
                if self.disk_error:
                    self.unchecked_ids |= self.missing_ids
                self.disk_error = ""
            self._next_probe_at = time.monotonic() + PROBE_INTERVAL_S
        if self.disk_error:
            chunk_ids = self._get_held_ids() - self.missing_ids
            self.missing_ids |= chunk_ids
            self._on_missing(sorted(chunk_ids))
            await self._publish_record()

    def mark_repaired(self, chunk_id: str) -> None:
        self.missing_ids.discard(chunk_id)
        self._observe_chunk(chunk_id)

    async def scrub_disk(self) -> None:
        """Read every held chunk once, slowly. The store reports a bad copy, as on any read."""
        await asyncio.sleep(SCRUB_PASS_DELAY_S)
        for chunk_id in list(self._get_held_ids()):
            if chunk_id in self._get_held_ids() and chunk_id not in self.missing_ids:
                size_bytes = 0
                try:
                    size_bytes = await self._store.get_size(chunk_id)
                    if await self._store.read(chunk_id) is None and not await self._store.get_size(chunk_id):
                        self._observe_chunk(chunk_id)
                except (OSError, PrivmmError) as error:
                    logger.warning("scrub_failed", extra={"chunk_id": chunk_id, "error": str(error)})
                await asyncio.sleep(max(size_bytes, SCRUB_MIN_FILE_BYTES) / SCRUB_BYTES_PER_SECOND)

    async def _compare_files(self) -> None:
        context = self._context
        revision = context.catalog.get_revision(CoordinatorRecord, context.config.name)
        if revision != self._registration_revision:
            await restore_open_uploads(context, includes_peers=True)
        if revision != self._registration_revision or time.monotonic() > self._next_listing_at:
            held_ids = set(self._get_held_ids())
            file_ids = await self._store.list_chunks()
            self.unchecked_ids |= held_ids - file_ids
            self.unheld_ids |= (file_ids - held_ids) & self._index.references.keys()
            self._next_listing_at = time.monotonic() + INVENTORY_INTERVAL_S
        corrupt_ids = set(await self._store.pop_corrupt_ids())
        self.unchecked_ids |= corrupt_ids
        if self.unchecked_ids:
            chunk_ids, self.unchecked_ids = self.unchecked_ids, set()
            absent_ids = chunk_ids - (await self._store.get_sizes(chunk_ids, skips_errors=True)).keys()
            missing_ids = (absent_ids | corrupt_ids) & self._get_held_ids()
            self.missing_ids -= chunk_ids
            self.missing_ids |= missing_ids
            self._on_missing(missing_ids)
        self._registration_revision = revision

    async def _publish_record(self) -> None:
        catalog, name = self._context.catalog, self._context.config.name
        async with self._publication_lock:
            revision = catalog.get_revision(CoordinatorRecord, name)
            record = InventoryRecord(
                registration_revision=revision if self.disk_error else self._registration_revision,
                missing_chunk_count=len(self.missing_ids),
                disk_error=self.disk_error,
                preserved_chunk_count=len(self._preserved_ids),
                applied_revision=self._store.applied_revision,
                mount_point=str(self._store.mount_point),
            )
            if self._context.membership.is_registered and record != catalog.get(InventoryRecord, name):
                await catalog.transact(self._context.membership.fence, {(InventoryRecord, name): record})

    def _get_held_ids(self) -> set[str]:
        return self._index.chunk_ids_by_holder.get(self._context.config.name, set())

    def _observe_chunk(self, chunk_id: str) -> None:
        # A new reference needs a check too: the disk may have been replaced between the write and the commit.
        if chunk_id in self._get_held_ids():
            self.unchecked_ids.add(chunk_id)
        else:
            self.missing_ids.discard(chunk_id)
            if chunk_id in self._index.references:
                self.unheld_ids.add(chunk_id)
