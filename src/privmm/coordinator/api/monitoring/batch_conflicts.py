"""The runs that may use the same jobs or outputs as a reporting run."""

from privmm.coordinator.api.monitoring.batch_status import describe_part
from privmm.metadata.batch_records import BatchPartRecord
from privmm.metadata.catalog import Catalog
from privmm.protocol.batch_api import PartIdentity, PartReport, RunConflict


def find_conflict(catalog: Catalog, report: PartReport, identity: PartIdentity) -> RunConflict | None:
    """Return the run that took over from the reporting one, or a rival, or the last run of the same ledger.

    The client decides whether one of the latter two excludes it. If not, it lists it in `ignored_run_ids`.
    """
    rivals, with_same_ledger = [], []
    for name, part in catalog.get_all(BatchPartRecord).items():
        if (
            not (part.identity and part.identity.is_run_recorded)
            or part.progress.run_id == report.progress.run_id
        ):
            continue
        batch_id = name.partition("/")[0]
        if report.progress.run_id in part.identity.rival_run_ids:
            return RunConflict(batch_id, describe_part(part), is_successor=True)
        if part.progress.run_id in identity.rival_run_ids:
            rivals.append((batch_id, part))
        if part.progress.ledger_id == report.progress.ledger_id:
            with_same_ledger.append((batch_id, part))
    with_same_ledger.sort(key=lambda candidate: candidate[1].started_at)
    for batch_id, part in rivals + with_same_ledger[-1:]:
        if part.progress.run_id not in report.ignored_run_ids:
            return RunConflict(batch_id, describe_part(part))
    return None
