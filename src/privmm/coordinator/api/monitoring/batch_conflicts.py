"""The runs that may use the same jobs or output directory as a reporting run."""

from privmm.coordinator.api.monitoring.batch_status import describe_part, is_running
from privmm.metadata.batch_records import BatchPartRecord
from privmm.metadata.catalog import Catalog
from privmm.protocol.batch_api import PartIdentity, PartReport, RunConflict, have_common_products


def find_conflict(
    catalog: Catalog, report: PartReport, identity: PartIdentity, previous: BatchPartRecord | None
) -> RunConflict | None:
    """Return a running part with the same outputs, or else the last run of the same ledger.

    A part that started after `previous`, the reporting run's own record, counts even if it has ended.
    Equal keys prove nothing: two object stores can have one URL, and two disks one ledger. So the client
    decides, and lists the runs that do not exclude it in `ignored_run_ids`.
    """
    running, with_same_ledger = [], []
    for name, part in catalog.get_all(BatchPartRecord).items():
        if not (other := part.identity) or not other.is_run_recorded:
            continue
        if part.progress.run_id == report.progress.run_id:
            continue
        has_same_destination, part_count = (
            other.destination_key == identity.destination_key,
            len(other.input_keys),
        )
        candidate = (name.partition("/")[0], part, has_same_destination)
        if (
            has_same_destination
            and have_common_products((part.index, part_count), (report.part_index, report.part_count))
            and (is_running(part) or (previous and part.started_at > previous.started_at))
        ):
            running.append(candidate)
        if part.progress.ledger_id == report.progress.ledger_id:
            with_same_ledger.append(candidate)
    with_same_ledger.sort(key=lambda candidate: candidate[1].started_at)
    for batch_id, part, has_same_destination in running + with_same_ledger[-1:]:
        if part.progress.run_id not in report.ignored_run_ids:
            return RunConflict(batch_id, describe_part(part), has_same_destination)
    return None
