"""Workers, certificates and coordinators: what an operator inspects and changes."""

import asyncio
import heapq
import time
from collections import Counter
from collections.abc import Sequence
from functools import partial
from typing import get_args

from msgspec.structs import replace

from privmm.coordinator.api.housekeeping import record_seen_workers
from privmm.coordinator.api.jobs import describe_job
from privmm.coordinator.api.matrices import get_coordinators, list_visible_matrices
from privmm.coordinator.api.reports import NodeReport, find_unavailable_members, gather_reports
from privmm.coordinator.api.routing import ApiState, Call, NotFoundError, RouteTable, project_record
from privmm.coordinator.control import exclusions
from privmm.coordinator.control.maintenance import get_replication_status
from privmm.metadata.access_records import RenewalRecord, RevokedIdentityRecord, get_policy
from privmm.metadata.backup_records import is_restoring
from privmm.metadata.catalog import Catalog
from privmm.metadata.records import (
    AuditRecord,
    CoordinatorRecord,
    ExclusionRecord,
    JobRecord,
    UploadRecord,
    WorkerRecord,
)
from privmm.metadata.transactions import ConflictError, Transaction, run_transaction
from privmm.protocol.api import JobState
from privmm.protocol.authorization import IDENTITY_KEY, has_role
from privmm.protocol.operations_api import (
    AuditEvent,
    ClusterStatus,
    ExcludeRequest,
    ForgetRequest,
    Overview,
    ReplicationInfo,
    UploadInfo,
    WorkerInfo,
    WorkerState,
)

OVERVIEW_ROW_COUNT = 100
_FORGET_BATCH_SIZE = 60
_DISPLAY_ORDER = {"running": 0, "queued": 1}

routes = RouteTable()


def describe_workers(catalog: Catalog, reports: Sequence[NodeReport]) -> list[WorkerInfo]:
    seen, excluded = catalog.get_all(WorkerRecord), catalog.get_all(ExclusionRecord)
    connected = {name for report in reports for name in report.telemetry.workers}
    revocations = (record.revocation for record in catalog.get_all(RevokedIdentityRecord).values())
    revoked_names = {item.name for item in revocations if item.role == "worker"}
    workers = []
    for name in sorted(connected | seen.keys() | excluded.keys(), key=lambda name: (len(name), name)):
        samples = [report.telemetry.workers[name] for report in reports if name in report.telemetry.workers]
        exclusion, renewal = excluded.get(name), catalog.get(RenewalRecord, name)
        # An open connection keeps the certificate from before a renewal.
        expires_at = max((sample.certificate_expires_at for sample in samples), default=0.0)
        workers.append(
            WorkerInfo(
                name=name,
                state="excluded" if exclusion else "active" if samples else "offline",
                point=samples[0].point if samples else seen[name].point if name in seen else 0,
                macs_per_second=max((sample.macs_per_second for sample in samples), default=0.0),
                link_bytes_per_second=max((sample.link_bytes_per_second for sample in samples), default=0.0),
                accepted_piece_count=sum(sample.accepted_piece_count for sample in samples),
                excluded_at=exclusion.excluded_at if exclusion else None,
                evidence=exclusion.evidence if exclusion else None,
                job_id=exclusion.job_id if exclusion else None,
                is_revoked=name in revoked_names,
                certificate_expires_at=max(expires_at, renewal.certified_until if renewal else 0.0)
                if expires_at
                else None,
            )
        )
    return workers


def describe_cluster(api: ApiState, reports: Sequence[NodeReport]) -> ClusterStatus:
    worker_counts = Counter(worker.state for worker in describe_workers(api.catalog, reports))
    return ClusterStatus(
        collusion_threshold=get_policy(api.catalog).collusion_threshold,
        coordinators=[report.coordinator for report in reports],
        replication=project_record(get_replication_status(api.context), ReplicationInfo),
        worker_counts={state: worker_counts[state] for state in get_args(WorkerState)},
        job_counts={state: api.jobs.state_counts[state] for state in get_args(JobState)},
        is_restoring=is_restoring(api.catalog),
        matrix_count=len(list_visible_matrices(api.catalog)),
    )


async def read_reports(api: ApiState) -> list[NodeReport]:
    """Gather the reports, and store their workers first: a worker that was listed once stays listed."""
    await api.catalog.synchronize()
    reports = await gather_reports(api.context)
    for report in reports:
        await record_seen_workers(api.catalog, report.telemetry)
    return reports


async def read_cluster_status(api: ApiState) -> tuple[ClusterStatus, list[NodeReport]]:
    """Like `describe_cluster` on new reports, and with the state of the etcd members."""
    reports, member_names = await asyncio.gather(read_reports(api), find_unavailable_members(api.context))
    status = describe_cluster(api, reports)
    is_healthy = status.replication.is_healthy and not member_names
    replication = replace(status.replication, is_healthy=is_healthy, unavailable_etcd_members=member_names)
    return replace(status, replication=replication), reports


async def _require_worker(api: ApiState, name: str) -> None:
    if all(worker.name != name for worker in describe_workers(api.catalog, await read_reports(api))):
        raise NotFoundError(f"no worker named {name!r} has connected: use a name from the worker list")


def _get_audit_events(catalog: Catalog) -> list[AuditEvent]:
    return [project_record(record, AuditEvent) for _, record in sorted(catalog.get_all(AuditRecord).items())]


@routes.add("GET", "/v1/cluster", role="analyst")
async def get_cluster_status(call: Call) -> ClusterStatus:
    """Summarize coordinators, workers, jobs and replication."""
    status, _ = await read_cluster_status(call.api)
    return status


@routes.add("GET", "/v1/overview", role="analyst")
async def get_overview(call: Call) -> Overview:
    """Return the content of the status page, with at most 100 jobs and, for an operator, audit events."""
    catalog, (status, reports) = call.api.catalog, await read_cluster_status(call.api)
    jobs = heapq.nsmallest(
        OVERVIEW_ROW_COUNT,
        catalog.get_all(JobRecord).values(),
        key=lambda job: (_DISPLAY_ORDER.get(job.state, 2), -(job.finished_at or 0.0), job.submitted_at),
    )
    is_operator = has_role(call.request[IDENTITY_KEY], "operator")
    return Overview(
        generated_at=time.time(),
        cluster=status,
        workers=describe_workers(catalog, reports),
        jobs=[describe_job(catalog, job, reports) for job in jobs],
        audit_events=_get_audit_events(catalog)[-OVERVIEW_ROW_COUNT:] if is_operator else [],
    )


@routes.add("GET", "/v1/coordinators", role="analyst")
async def list_coordinators(call: Call) -> list[CoordinatorRecord]:
    """List the live coordinators."""
    await call.api.catalog.synchronize()
    return get_coordinators(call.api.catalog)


@routes.add("GET", "/v1/workers", role="analyst")
async def list_workers(call: Call) -> list[WorkerInfo]:
    """List the workers that are connected, excluded or were seen in the last 7 days."""
    return describe_workers(call.api.catalog, await read_reports(call.api))


@routes.add("GET", "/v1/audit")
async def list_audit_events(call: Call) -> list[AuditEvent]:
    """List the changes of exclusions, credentials, coordinators and the policy, oldest first."""
    await call.api.catalog.synchronize()
    return _get_audit_events(call.api.catalog)


@routes.add("POST", "/v1/workers/{name}/exclude")
async def exclude_worker(call: Call, name: str, body: ExcludeRequest) -> None:
    """Exclude a worker on every coordinator until it is reinstated."""
    await _require_worker(call.api, name)
    record = ExclusionRecord(worker_name=name, excluded_at=time.time(), evidence=body.reason)
    await exclusions.exclude_worker(call.api.catalog, record, call.actor, call.get_attempt())


@routes.add("POST", "/v1/workers/{name}/reinstate")
async def reinstate_worker(call: Call, name: str) -> None:
    """End a worker's exclusion, if it has one."""
    await _require_worker(call.api, name)
    await exclusions.reinstate_worker(call.api.catalog, name, call.actor, call.get_attempt())


@routes.add("POST", "/v1/workers/forget")
async def forget_workers(call: Call, body: ForgetRequest) -> list[str]:
    """Remove offline workers from the list, and excluded ones that are revoked. Return their names."""
    catalog, reports = call.api.catalog, await read_reports(call.api)
    workers = {worker.name: worker for worker in describe_workers(catalog, reports)}
    names = []
    for name in workers if body.names is None else sorted(workers.keys() & body.names):
        state = workers[name].state
        if state == "offline" or (state == "excluded" and workers[name].is_revoked):
            names.append(name)
        elif body.names is not None:
            remedy = "stop it" if state == "active" else "revoke it"
            raise ConflictError(f"worker {name!r} is {state}: {remedy} before you forget it")

    def build(batch: list[str], transaction: Transaction) -> None:
        for name in batch:
            if transaction.get(WorkerRecord, name):
                transaction.delete(WorkerRecord, name)
            if workers[name].is_revoked and transaction.get(ExclusionRecord, name):
                transaction.delete(ExclusionRecord, name)
        if transaction.writes:
            subject = f"{len(batch)} workers"
            exclusions.append_audit_record(transaction, "forget", subject, call.actor, ", ".join(batch))

    for start in range(0, len(names), _FORGET_BATCH_SIZE):
        await run_transaction(catalog, partial(build, names[start : start + _FORGET_BATCH_SIZE]))
    return names


@routes.add("GET", "/v1/uploads")
async def list_uploads(call: Call) -> list[UploadInfo]:
    """List the open uploads, by the time at which they expire unless their clients renew them."""
    await call.api.catalog.synchronize()
    uploads = sorted(call.api.catalog.get_all(UploadRecord).items(), key=lambda item: item[1].expires_at)
    return [UploadInfo(matrix_id=name, expires_at=record.expires_at) for name, record in uploads]
