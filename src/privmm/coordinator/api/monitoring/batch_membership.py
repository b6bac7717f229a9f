"""Which batch a starting part belongs to, and which reports of the other parts it makes outdated.

Parts agree only on `shared_id`, a key of names and options. Another site or night can have the same one.
"""

import hashlib
import time
from collections.abc import Sequence

from privmm.coordinator.api.monitoring.batch_status import is_running
from privmm.metadata.batch_records import BatchPartRecord, BatchRecord
from privmm.metadata.catalog import Catalog
from privmm.protocol.batch_api import PartIdentity, PartReport


def choose_batch_id(catalog: Catalog, report: PartReport, identity: PartIdentity) -> str:
    """Return the newest batch with the best claim to the part, or a new ID.

    Parts that start at once derive the same new ID, so one's transaction conflicts and is built again.
    """
    candidates = []
    for batch_id in _list_batch_ids(catalog, identity):
        parts = list(catalog.get_group(BatchPartRecord, batch_id).values())
        if any(evidence := _weigh_evidence(parts, report, identity)):
            candidates.append((evidence, max(part.started_at for part in parts), batch_id))
    if candidates:
        return max(candidates)[-1]
    return derive_batch_id(catalog, identity)


def _list_batch_ids(catalog: Catalog, identity: PartIdentity) -> list[str]:
    return sorted(
        batch.id
        for batch in catalog.get_all(BatchRecord).values()
        if (batch.shared_id or batch.id) == identity.shared_id
        and batch.part_count == len(identity.input_keys)
    )


def derive_batch_id(catalog: Catalog, identity: PartIdentity) -> str:
    batch_ids = _list_batch_ids(catalog, identity)
    return hashlib.sha256(" ".join(batch_ids).encode()).hexdigest()[:12] if batch_ids else identity.shared_id


def _weigh_evidence(
    parts: Sequence[BatchPartRecord], report: PartReport, identity: PartIdentity
) -> tuple[bool, ...]:
    """Return the signs that the reporting part belongs with `parts`, the strongest first."""
    index = report.part_index
    others = [part for part in parts if part.index != index]
    shares_directory = identity.is_resumable and any(_has_same_destination(part, identity) for part in others)
    for part in parts:
        if part.index == index:
            has_same_destination = _has_same_destination(part, identity)
            is_other_run = is_running(part) and _get_input_key(part, index) != identity.input_keys[index]
            has_same_ledger = part.progress.ledger_id == report.progress.ledger_id
            return (
                has_same_ledger,
                has_same_destination and not is_other_run,
                shares_directory and is_displaced(part, report),
            )
    return (
        False,
        False,
        shares_directory,
        any(_get_input_key(part, index) == identity.input_keys[index] for part in others),
        any(_may_have_equivalent_copy(part, identity) for part in others),
    )


def is_displaced(previous: BatchPartRecord, report: PartReport) -> bool:
    """Return whether `previous` is an ended run of the reporting part into another output directory."""
    return (
        previous.identity is not None
        and report.identity is not None
        and not _has_same_destination(previous, report.identity)
        and previous.progress.ledger_id != report.progress.ledger_id
        and not is_running(previous)
    )


def is_made_outdated(other: BatchPartRecord, previous: BatchPartRecord | None, report: PartReport) -> bool:
    """Return whether the run that sends its first `report` shows that `other` is of an earlier night.

    `previous` is the record that `report` replaces.
    """
    if (identity := report.identity) is None:
        return False
    if other.progress.run_id in identity.lost_run_ids or _has_lost_ledger(other, identity):
        return True
    key = identity.input_keys[other.index]
    has_other_inputs = _get_input_key(other, other.index) != key
    has_seen_change = previous is None or _get_input_key(previous, other.index) != key
    if previous is None or previous.is_outdated:  # The other part may have started tonight.
        has_seen_change |= other.started_at < time.time() - identity.input_age_s  # Also if it was reverted.
        return has_other_inputs and has_seen_change and not _may_have_equivalent_copy(other, identity)
    has_new_ledger = previous.progress.ledger_id != report.progress.ledger_id
    if has_new_ledger and not (is_repair(previous, report) or other.is_repair or is_running(other)):
        return True
    if previous.identity is None:  # Only the loss of complete outputs shows that the inputs have changed.
        has_seen_change = report.progress.succeeded_count < previous.progress.succeeded_count
    return has_other_inputs and has_seen_change


def is_repair(previous: BatchPartRecord | None, report: PartReport) -> bool:
    """Each run with a consumer has a new ledger, so only the previous outcome tells a repair from a night."""
    if previous is None or previous.is_outdated or report.identity is None or report.identity.is_resumable:
        return False
    return previous.progress.state != "finished" or previous.progress.failed_count > 0


def _get_input_key(part: BatchPartRecord, index: int) -> str | None:
    return part.identity.input_keys[index] if part.identity else None


def _has_same_destination(part: BatchPartRecord, identity: PartIdentity) -> bool:
    return part.identity is not None and part.identity.destination_key == identity.destination_key


def _has_lost_ledger(part: BatchPartRecord, identity: PartIdentity) -> bool:
    """A running part may have created its ledger after the reporting run listed the directory."""
    return (
        part.identity is not None
        and identity.mount_key is not None
        and part.identity.mount_key == identity.mount_key
        and _has_same_destination(part, identity)
        and part.index not in identity.ledger_part_indexes
        and not is_running(part)
    )


def _may_have_equivalent_copy(part: BatchPartRecord, identity: PartIdentity) -> bool:
    """Two machines' exports of one cohort may differ in their bytes, but both precede the night's parts."""
    has_same_source = part.identity is None or (
        identity.source_key is not None and part.identity.source_key == identity.source_key
    )
    return has_same_source and part.started_at > time.time() - identity.input_age_s
