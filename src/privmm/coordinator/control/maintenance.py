"""Runs a coordinator's inventory, scrub, repair, trimming and collection, and reports on replication."""

import asyncio
import logging
import time
from collections.abc import Awaitable, Callable

from privmm.chunks.collection import Collector
from privmm.chunks.index import get_chunk_index
from privmm.chunks.preservation import Preserver
from privmm.chunks.repair import Repairer
from privmm.chunks.trimming import Trimmer
from privmm.coordinator.context import Context
from privmm.errors import PrivmmError
from privmm.metadata.batch_records import BatchPartRecord, ProductPageRecord
from privmm.metadata.records import CoordinatorRecord, InventoryRecord, RequestRecord
from privmm.protocol.operations_api import ReplicationInfo
from privmm.runtime import wait_for_event

MIN_STEP_INTERVAL_S = 0.25
IDLE_STEP_INTERVAL_S = 1.0
"""A step runs after each change of a record. This interval serves only its own delays and expiry times."""
WARNING_INTERVAL_S = 10.0
_REPORT_TYPES = (BatchPartRecord, ProductPageRecord, RequestRecord)
"""Each part of a batch writes these every few seconds, and no step depends on them."""

logger = logging.getLogger(__name__)


def get_replication_status(context: Context) -> ReplicationInfo:
    """Describe the chunks and inventories alone. The caller adds the state of the etcd members."""
    catalog, index = context.catalog, get_chunk_index(context.catalog)
    live_names = set(catalog.get_all(CoordinatorRecord))
    inventories = {
        name: inventory
        for name, inventory in catalog.get_all(InventoryRecord).items()
        if inventory.registration_revision == catalog.get_revision(CoordinatorRecord, name)
    }
    if not context.membership.is_registered:
        # Any registration under this name belongs to the previous process, which may have had another disk.
        live_names.add(context.config.name)
        inventories.pop(context.config.name, None)
    copy_count = context.chunks.copy_count
    suspect_ids = set(index.single_holder_ids if copy_count > 1 else ())
    for name in index.chunk_ids_by_holder.keys() - inventories.keys():
        suspect_ids |= index.chunk_ids_by_holder[name]
    count = sum(
        len(inventories.keys() & chunk.holders) < copy_count
        for chunk in map(index.get_chunk, suspect_ids)
        if chunk is not None
    )
    count += sum(inventory.missing_chunk_count for inventory in inventories.values())
    pending_names = sorted(live_names - inventories.keys())
    return ReplicationInfo(
        is_healthy=not count and not pending_names,
        chunk_count=len(index.references),
        under_replicated_count=min(count, len(index.references)),
        chunks_by_holder={name: len(ids) for name, ids in sorted(index.chunk_ids_by_holder.items())},
        pending_inventories=pending_names,
    )


async def run_maintenance(context: Context, preserver: Preserver) -> None:
    """Run until cancelled. Each step has its own task, so a long repair does not delay collection."""
    repairer = Repairer(context, preserver.chunk_ids)
    inventory, collector = repairer.inventory, Collector(context, preserver)

    async with asyncio.TaskGroup() as tasks:
        # Shards report a corrupt copy through the file system, so check_disk has no event to wait for.
        for step in (inventory.check_disk, inventory.monitor_disk, inventory.scrub_disk):
            tasks.create_task(_repeat_step(step, None))
        for step in (
            repairer.repair_chunks,
            repairer.repair_uploads,
            Trimmer(context, inventory, preserver).delete_surplus_copies,
            collector.delete_files,
            collector.delete_records,
            preserver.save_state,
        ):
            tasks.create_task(_repeat_step(step, _create_change_event(context)))


def _create_change_event(context: Context) -> asyncio.Event:
    changed = asyncio.Event()
    context.catalog.subscribe(lambda record_type, *_: None if record_type in _REPORT_TYPES else changed.set())
    return changed


async def _repeat_step(step: Callable[[], Awaitable[None]], changed: asyncio.Event | None) -> None:
    next_warning_at = 0.0
    while True:
        try:
            await step()
        except (PrivmmError, OSError) as error:
            if time.monotonic() >= next_warning_at:
                next_warning_at = time.monotonic() + WARNING_INTERVAL_S
                logger.warning("maintenance_step_failed", extra={"step": step.__name__, "error": str(error)})
        earliest_at = time.monotonic() + MIN_STEP_INTERVAL_S
        if changed is not None:
            await wait_for_event(changed, IDLE_STEP_INTERVAL_S)
        await asyncio.sleep(earliest_at - time.monotonic())
