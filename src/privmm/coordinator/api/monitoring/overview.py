"""What `privmm cluster status` and the status page show."""

import time
from collections.abc import Collection, Container, Iterable
from operator import attrgetter
from typing import get_args

from msgspec.structs import asdict

from privmm.coordinator.api.jobs import describe_job
from privmm.coordinator.api.monitoring.cluster_status import (
    describe_workers,
    find_computing_runs,
    read_cluster_status,
)
from privmm.coordinator.api.monitoring.products import LABEL_SEPARATOR, names_file, normalize_text
from privmm.coordinator.api.operations import get_audit_events
from privmm.coordinator.api.routing import Call, RouteTable
from privmm.coordinator.reports import REPORT_PATH, WORKLOAD_PATH, NodeReport, create_local_report
from privmm.metadata.batch_records import BatchRecord
from privmm.metadata.catalog import Catalog
from privmm.metadata.records import AuditRecord, DataAuditRecord, JobRecord
from privmm.protocol.authorization import IDENTITY_KEY, has_role
from privmm.protocol.batch_api import BATCH_MATRIX_NAME_PATTERN, replace_unprintable
from privmm.protocol.operations_api import ClusterStatus, Overview
from privmm.protocol.status_api import MAX_PAGE_SIZE, JobPhase, JobRow, OverviewQuery, Workload, WorkloadQuery

routes = RouteTable()


def _list_jobs(
    jobs: Iterable[JobRecord], phase: JobPhase, computing_run_ids: Container[str]
) -> list[JobRecord]:
    """Return unfinished jobs oldest first, and ended ones newest first."""
    if phase not in ("computing", "waiting"):
        ended = [job for job in jobs if job.state == phase]
        return sorted(ended, key=lambda job: job.finished_at or 0.0, reverse=True)
    unfinished = [job for job in jobs if job.state in ("queued", "running")]
    selected = [job for job in unfinished if (job.run_id in computing_run_ids) == (phase == "computing")]
    return sorted(selected, key=attrgetter("submitted_at"))


def _get_input_names(job: JobRecord) -> tuple[str, str]:
    a_match, b_match = map(BATCH_MATRIX_NAME_PATTERN.fullmatch, (job.a_name, job.b_name))
    return a_match["name"] if a_match else job.a_name, b_match["name"] if b_match else job.b_name


def _matches_search(catalog: Catalog, job: JobRecord, search: str) -> bool:
    """The name of a batch's input has no unprintable character, and a long one is cut, with an ellipsis."""
    names, batch = _get_input_names(job), catalog.get(BatchRecord, job.batch_id or "")
    fields = (
        LABEL_SEPARATOR.join(names),
        job.id,
        job.run_id,
        job.batch_id,
        batch.name if batch else None,
        job.a_name,
        job.b_name,
        job.error,
    )
    return (
        search in normalize_text("\n".join(filter(None, fields)))
        or any(name.endswith("…") and normalize_text(name[:-1]) in search for name in names)
        or names_file(search, names)
    )


@routes.add("GET", WORKLOAD_PATH)
async def get_workload(call: Call, query: WorkloadQuery) -> Workload:
    """Report the speed, backlog and throughput as this coordinator has measured them."""
    return call.api.workload.describe_workload(query.history_s)


@routes.add("GET", REPORT_PATH)
async def get_report(call: Call) -> NodeReport:
    """Report this coordinator's own load and telemetry."""
    return create_local_report(call.api.context)


@routes.add("GET", "/v1/cluster", role="analyst")
async def get_cluster_status(call: Call) -> ClusterStatus:
    """Summarize the problems, batches, coordinators, workers, jobs and replication."""
    status, _ = await read_cluster_status(call.api)
    return status


@routes.add("GET", "/v1/overview", role="analyst")
async def get_overview(call: Call, query: OverviewQuery) -> Overview:
    """Return the content of the status page, with one page of jobs and, for an operator, audit events."""
    catalog, (status, reports) = call.api.catalog, await read_cluster_status(call.api, query.history_s)
    jobs: Collection[JobRecord] = catalog.get_all(JobRecord).values()
    if search := normalize_text(replace_unprintable(query.search)).strip():
        jobs = await call.map_slices(
            jobs, lambda items: [job for job in items if _matches_search(catalog, job, search)]
        )
    run_ids, match_count, rows = find_computing_runs(call.api, reports), 0, list[JobRow]()
    phase_counts = status.phase_counts
    if search:
        phase_counts = {phase: len(_list_jobs(jobs, phase, run_ids)) for phase in get_args(JobPhase)}
    for phase in [query.phase] if query.phase else get_args(JobPhase):
        start, end = (max(0, query.offset + size - match_count) for size in (0, query.limit))
        count = phase_counts[phase]
        if start < min(end, count):  # A scan of 100,000 jobs takes tens of ms.
            matches = _list_jobs(jobs, phase, run_ids)
            rows += [
                JobRow(
                    **asdict(describe_job(catalog, job, reports)),
                    phase=phase,
                    input_names=_get_input_names(job),
                )
                for job in matches[start:end]
            ]
            count = len(matches)
        match_count += count
    is_operator = has_role(call.request[IDENTITY_KEY], "operator")
    return Overview(
        generated_at=time.time(),
        cluster=status,
        workers=describe_workers(catalog, reports),
        jobs=rows,
        matching_job_count=match_count,
        matching_phase_counts=phase_counts,
        may_read_audit_trail=is_operator,
        audit_events=get_audit_events(catalog, AuditRecord, MAX_PAGE_SIZE) if is_operator else [],
        data_audit_events=get_audit_events(catalog, DataAuditRecord, MAX_PAGE_SIZE) if is_operator else [],
    )
