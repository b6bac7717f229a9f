"""The status of a batch, from the last reports of its parts."""

import time

import msgspec

from privmm.metadata.batch_records import BatchPartRecord, BatchRecord
from privmm.metadata.catalog import Catalog
from privmm.protocol.batch_api import (
    MAX_EXAMPLE_COUNT,
    PART_LEASE_S,
    BatchState,
    BatchStatus,
    FailureCause,
    PartStatus,
)


def is_running(part: BatchPartRecord) -> bool:
    return part.progress.state == "running" and time.time() < part.updated_at + PART_LEASE_S


def _describe_part(record: BatchPartRecord) -> PartStatus:
    part = msgspec.convert(record, PartStatus, from_attributes=True)
    if record.progress.state == "running" and not is_running(record):
        progress = msgspec.structs.replace(part.progress, state="interrupted", claimed_keys=[])
        return msgspec.structs.replace(part, progress=progress)
    return part


def _merge_failures(parts: list[PartStatus]) -> list[FailureCause]:
    failures: dict[str, FailureCause] = {}
    for part in parts:
        for item in part.progress.failures:
            total = failures.get(item.cause, FailureCause(item.cause, 0, []))
            names = (total.names + item.names)[:MAX_EXAMPLE_COUNT]
            failures[item.cause] = FailureCause(item.cause, total.count + item.count, names)
    return list(failures.values())


def describe_batch(catalog: Catalog, batch: BatchRecord) -> BatchStatus:
    """During a restore, a batch may have no part yet."""
    records = catalog.get_group(BatchPartRecord, batch.id).values()
    parts = sorted(map(_describe_part, records), key=lambda part: part.index)
    states = [part.progress.state for part in parts]
    failed_count = sum(part.progress.failed_count for part in parts)
    state: BatchState = "running" if "running" in states else "incomplete"
    if states.count("finished") == batch.part_count:
        state = "failed" if failed_count else "succeeded"
    return BatchStatus(
        id=batch.id,
        name=batch.name,
        state=state,
        part_count=batch.part_count,
        product_count=batch.product_count,
        succeeded_count=sum(part.progress.succeeded_count for part in parts),
        failed_count=failed_count,
        failures=_merge_failures(parts),
        started_at=min((part.started_at for part in parts), default=0.0),
        updated_at=max((part.updated_at for part in parts), default=0.0),
        parts=parts,
    )


def describe_running_batches(catalog: Catalog) -> list[BatchStatus]:
    parts = catalog.get_all(BatchPartRecord).items()
    batch_ids = {name.partition("/")[0] for name, part in parts if is_running(part)}
    return [describe_batch(catalog, batch) for key in batch_ids if (batch := catalog.get(BatchRecord, key))]
