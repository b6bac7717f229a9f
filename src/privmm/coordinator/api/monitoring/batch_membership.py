"""Which batch a part without a `batch_id` belongs to, and which reports of the other parts still count."""

import hashlib
from collections.abc import Collection

from privmm.coordinator.api.monitoring.batch_status import is_running
from privmm.metadata.batch_records import BatchPartRecord, BatchRecord
from privmm.metadata.catalog import Catalog
from privmm.protocol.batch_api import PartIdentity, PartReport


def choose_batch_id(catalog: Catalog, report: PartReport, identity: PartIdentity) -> str:
    """Return the batch of the part's output directory, or else one with the same inputs, or else a new ID."""
    candidates = []
    for batch_id in _list_batch_ids(catalog, identity):
        parts = {part.index: part for part in catalog.get_group(BatchPartRecord, batch_id).values()}
        previous = parts.get(report.part_index)
        if not parts or (previous and is_running_elsewhere(previous, report)):
            continue
        shares_directory = any(_shares_directory(part, report, identity) for part in parts.values())
        if shares_directory or _accepts_other_directory(parts.values(), previous, identity):
            candidates.append((shares_directory, max(part.started_at for part in parts.values()), batch_id))
    return max(candidates)[-1] if candidates else derive_batch_id(catalog, identity)


def _list_batch_ids(catalog: Catalog, identity: PartIdentity) -> list[str]:
    return sorted(
        batch.id
        for batch in catalog.get_all(BatchRecord).values()
        if (batch.shared_id or batch.id) == identity.shared_id
        and batch.part_count == len(identity.input_keys)
    )


def derive_batch_id(catalog: Catalog, identity: PartIdentity) -> str:
    """Parts that start at once derive the same new ID, so one's transaction conflicts and is built again."""
    batch_ids = _list_batch_ids(catalog, identity)
    return hashlib.sha256(" ".join(batch_ids).encode()).hexdigest()[:12] if batch_ids else identity.shared_id


def is_running_elsewhere(previous: BatchPartRecord, report: PartReport) -> bool:
    return is_running(previous) and previous.progress.ledger_id != report.progress.ledger_id


def _shares_directory(part: BatchPartRecord, report: PartReport, identity: PartIdentity) -> bool:
    """A run writes its ledger before it lists the others, so at least one of two runs lists the other."""
    return part.progress.ledger_id in identity.ledger_ids or (
        part.identity is not None and report.progress.ledger_id in part.identity.ledger_ids
    )


def _accepts_other_directory(
    parts: Collection[BatchPartRecord], previous: BatchPartRecord | None, identity: PartIdentity
) -> bool:
    """Return whether the batch has inputs of the same content, and still needs the reporting part."""
    if not all(part.identity and part.identity.input_keys == identity.input_keys for part in parts):
        return False
    if not identity.is_run_recorded:  # A consumer has no ledger by which its rerun could return.
        return previous is None or previous.progress.state != "finished" or previous.progress.failed_count > 0
    # The ledger of an ended part at the same path may be absent because its directory was deleted.
    return previous is None and not any(
        part.identity and part.identity.destination_key == identity.destination_key and not is_running(part)
        for part in parts
    )


def is_displaced(previous: BatchPartRecord, report: PartReport) -> bool:
    """Return whether a part replaces `previous`, a run in another directory, to join that of its siblings."""
    return (
        report.is_joining
        and previous.progress.ledger_id != report.progress.ledger_id
        and previous.identity is not None
        and report.identity is not None
        and previous.identity.destination_key != report.identity.destination_key
    )


def list_covered_batch_ids(catalog: Catalog, batch_id: str, identity: PartIdentity) -> list[str]:
    """Return the other batches whose missing products the batch `batch_id` has."""
    repeated_ids = {
        name.partition("/")[0]
        for name, part in catalog.get_all(BatchPartRecord).items()
        if identity.call_key
        and part.identity
        and part.identity.call_key == identity.call_key
        and not is_running(part)
    }
    return sorted(repeated_ids.union(identity.covered_batch_ids) - {batch_id})


def is_outdated(other: BatchPartRecord, previous: BatchPartRecord | None, report: PartReport) -> bool:
    """Return whether the run that sends its first `report` has other inputs for `other`, or lost its outputs.

    With an explicit `batch_id`, the machines' copies may differ in their bytes. So the inputs count as other
    only if their names or options differ, or if they have changed since `previous`, this part's last run,
    which was then still current.
    """

    def get_input_key(identity: PartIdentity | None) -> tuple[str, str] | None:
        return (identity.shared_id, identity.input_keys[other.index]) if identity else None

    if (identity := report.identity) is None:
        return other.is_outdated
    key = get_input_key(identity)
    has_changed = (
        previous is not None and not previous.is_outdated and get_input_key(previous.identity) != key
    )
    has_other_names = other.identity is not None and other.identity.shared_id != identity.shared_id
    are_keys_comparable = report.is_joining or has_changed or other.is_outdated or has_other_names
    has_other_inputs = are_keys_comparable and key != get_input_key(other.identity)
    return has_other_inputs or other.progress.run_id in identity.lost_run_ids
