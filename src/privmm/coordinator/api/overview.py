"""What `privmm cluster status` and the status page show."""

import heapq
import time
from collections.abc import Container
from typing import get_args

from msgspec.structs import asdict

from privmm.coordinator.api.cluster_status import describe_workers, find_computing_runs, read_cluster_status
from privmm.coordinator.api.jobs import describe_job
from privmm.coordinator.api.operations import get_audit_events
from privmm.coordinator.api.routing import Call, RouteTable
from privmm.metadata.records import JobRecord
from privmm.protocol.authorization import IDENTITY_KEY, has_role
from privmm.protocol.operations_api import ClusterStatus, Overview
from privmm.protocol.status_api import MAX_PAGE_SIZE, JobPhase, JobRow, OverviewQuery

_PHASE_RANKS = {phase: rank for rank, phase in enumerate(get_args(JobPhase))}

routes = RouteTable()


def _get_phase(job: JobRecord, computing_run_ids: Container[str]) -> JobPhase:
    if job.state == "queued" or job.state == "running":
        return "computing" if job.run_id in computing_run_ids else "waiting"
    return job.state


def _join_searchable_text(job: JobRecord) -> str:
    fields = (job.id, job.run_id, job.batch_id, job.a_name, job.b_name, job.error)
    return "\n".join(filter(None, fields)).casefold()


@routes.add("GET", "/v1/cluster", role="analyst")
async def get_cluster_status(call: Call) -> ClusterStatus:
    """Summarize the problems, batches, coordinators, workers, jobs and replication."""
    status, _ = await read_cluster_status(call.api)
    return status


@routes.add("GET", "/v1/overview", role="analyst")
async def get_overview(call: Call, query: OverviewQuery) -> Overview:
    """Return the content of the status page, with one page of jobs and, for an operator, audit events."""
    catalog, (status, reports) = call.api.catalog, await read_cluster_status(call.api, query.history_s)
    run_ids, search = find_computing_runs(call.api, reports), query.search.casefold()
    matches = [
        (phase, job)
        for job in catalog.get_all(JobRecord).values()
        if query.phase in ((phase := _get_phase(job, run_ids)), None)
        and (not search or search in _join_searchable_text(job))
    ]
    page = heapq.nsmallest(
        query.offset + query.limit,
        matches,
        key=lambda item: (_PHASE_RANKS[item[0]], -(item[1].finished_at or 0.0), item[1].submitted_at),
    )[query.offset :]
    is_operator = has_role(call.request[IDENTITY_KEY], "operator")
    return Overview(
        generated_at=time.time(),
        cluster=status,
        workers=describe_workers(catalog, reports),
        jobs=[JobRow(**asdict(describe_job(catalog, job, reports)), phase=phase) for phase, job in page],
        matching_job_count=len(matches),
        audit_events=get_audit_events(catalog, MAX_PAGE_SIZE) if is_operator else [],
    )
