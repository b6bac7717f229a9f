"""Status, results, cancellation and deletion of jobs."""

import asyncio
import contextlib
from collections.abc import Iterable, Sequence

import msgspec

from privmm.chunks.manifests import Manifest, ManifestWaitReply
from privmm.coordinator.api import streams
from privmm.coordinator.api.matrices import get_coordinators
from privmm.coordinator.api.monitoring.data_audit import add_data_audit_record, record_read
from privmm.coordinator.api.routing import Call, NotFoundError, RouteTable, project_record
from privmm.coordinator.control.jobs import job_records
from privmm.coordinator.control.jobs.holders import count_holders
from privmm.coordinator.reports import NodeReport, gather_reports
from privmm.errors import ClusterUnavailableError
from privmm.metadata.catalog import Catalog
from privmm.metadata.records import (
    Chunk,
    Counters,
    JobRecord,
    MatrixRecord,
    Plan,
    ResultRecord,
    SharingSetRecord,
)
from privmm.metadata.transactions import ConflictError, Transaction, run_transaction
from privmm.protocol.api import JobInfo, JobState, JobStatus, PlanInfo, RunQuery, WaitRequest

_MAX_SMALL_PRODUCT_BYTES = 8 << 20

routes = RouteTable()


def _find_job(transaction: Transaction, job_id: str, query: RunQuery) -> JobRecord | None:
    job = transaction.get(JobRecord, job_id)
    return job if job is not None and query.run_id in (None, job.run_id) else None


def require_job(transaction: Transaction, job_id: str, query: RunQuery) -> JobRecord:
    if job := _find_job(transaction, job_id, query):
        return job
    raise NotFoundError(f"job {job_id!r} does not exist: it was never submitted, was deleted or has expired")


async def _read_job(call: Call, job_id: str, query: RunQuery) -> JobRecord:
    await call.api.catalog.synchronize()
    return require_job(Transaction(call.api.catalog), job_id, query)


def _end_unfinished_job(
    transaction: Transaction, job: JobRecord, state: JobState, uncommitted: Sequence[Counters | None]
) -> JobRecord:
    if not job.is_terminal:
        job = job_records.build_ended_job(transaction.catalog, job, state, uncommitted)
        job = msgspec.structs.replace(job, is_delivered=state == "succeeded")
        transaction.put(job.id, job)
    return job


def _describe_plan(catalog: Catalog, plan: Plan) -> PlanInfo:
    code = plan.layout.code
    a, b = (catalog.get(SharingSetRecord, key) for key in (plan.a_sharing_set_id, plan.b_sharing_set_id))
    sharing_set = max(a, b, key=count_holders) if a and b else None
    return PlanInfo(
        splits=code.splits,
        recovery_threshold=code.recovery_threshold,
        prime_count=code.prime_count,
        stripe_count=plan.layout.a.range_count,
        transposed=plan.layout.a.transposed,
        reason=plan.reason,
        holder_count=count_holders(sharing_set) if sharing_set else None,
        holder_limit=sharing_set.holder_limit if sharing_set else None,
    )


def describe_job(catalog: Catalog, job: JobRecord, reports: Sequence[NodeReport]) -> JobStatus:
    telemetries = [report.telemetry for report in reports]
    counters = job_records.sum_job_counters(
        catalog, job, [item.uncommitted.get(job.run_id) for item in telemetries]
    )
    delivered_row_count = sum(item.delivered_rows.get(job.run_id, 0) for item in telemetries)
    causes = (item.delay_causes.get(job.run_id) for item in telemetries if not job.is_terminal)
    code = job.plan.layout.code if job.plan else None
    return JobStatus(
        **msgspec.structs.asdict(project_record(job, JobInfo)),
        **msgspec.structs.asdict(counters),
        progress=job_records.compute_progress(catalog, job, delivered_row_count),
        delay_cause=next(filter(None, causes), None),
        collusion_threshold=max(code.a_mask_count, code.b_mask_count) if code else None,
        plan=_describe_plan(catalog, job.plan) if job.plan else None,
    )


async def create_result_manifest(call: Call, job: JobRecord) -> Manifest:
    if job.state != "succeeded":
        cause = f": {job.error}" if job.error else ""
        raise ConflictError(f"job {job.id!r} has no product, because its state is {job.state}{cause}")
    if job.is_delivered:
        raise ConflictError(f"the product of job {job.id!r} went to its batch's output, and is not stored")
    return await _create_manifest(call, job, job_records.list_results(call.api.catalog, job))


async def _create_manifest(call: Call, job: JobRecord, results: Iterable[ResultRecord]) -> Manifest:
    catalog = call.api.catalog

    def get_label_chunks(matrix_id: str) -> tuple[Chunk, ...]:
        matrix = catalog.get(MatrixRecord, matrix_id)
        return matrix.label_chunks if matrix else ()

    manifest = Manifest(
        shape=(job.shape[0], job.shape[2]),
        chunks=tuple(chunk for result in results for chunk in result.chunks),
        row_label_chunks=get_label_chunks(job.a_id),
        column_label_chunks=get_label_chunks(job.b_id),
        coordinators=get_coordinators(catalog),
        is_empty_sum=job.shape[1] == 0,
    )
    await record_read(call, job)
    return manifest


@routes.add("GET", "/v1/jobs")
async def list_jobs(call: Call) -> list[JobInfo]:
    """List jobs, oldest first."""
    await call.api.catalog.synchronize()
    jobs = call.api.catalog.get_all(JobRecord).values()
    return await call.project_records(jobs, JobInfo, lambda job: (job.submitted_at, job.id))


@routes.add("GET", "/v1/jobs/{job_id}")
async def get_job(call: Call, job_id: str, query: RunQuery) -> JobInfo:
    """Describe a job."""
    return project_record(await _read_job(call, job_id, query), JobInfo)


@routes.add("GET", "/v1/jobs/{job_id}/status")
async def get_job_status(call: Call, job_id: str, query: RunQuery) -> JobStatus:
    """Describe a job with its progress, traffic and plan."""
    catalog = call.api.catalog
    job = catalog.get(JobRecord, job_id)
    # A batch asks once for each finished job, and must not wait for the other coordinators each time.
    reports = [] if job and job.batch_id and job.is_terminal else await gather_reports(call.api.context)
    job = await _read_job(call, job_id, query)
    status = describe_job(catalog, job, reports)
    for report in reports:
        await _store_checkpoint(catalog, job, report.telemetry.uncommitted.get(job.run_id))
    return status


async def _store_checkpoint(catalog: Catalog, job: JobRecord, uncommitted: Counters | None) -> None:
    """Keep a failover from lowering the counters that a status of a streamed job reports."""

    def build(transaction: Transaction) -> None:
        current = transaction.get(JobRecord, job.id)
        record = job_records.build_checkpoint(catalog, current, uncommitted) if current else None
        if record and record.run_id == job.run_id:
            transaction.put(job.id, record)

    if job_records.build_checkpoint(catalog, job, uncommitted):
        with contextlib.suppress(ClusterUnavailableError):  # A full store still serves reads.
            await run_transaction(catalog, build)


@routes.add("POST", "/v1/wait")
async def wait_for_jobs(call: Call, body: WaitRequest) -> ManifestWaitReply:
    """Return as soon as one of the jobs has ended or was deleted, or after wait_s."""
    index, run_ids = call.api.jobs, set(body.run_ids)
    await call.api.catalog.synchronize()
    await index.wait_for_any(run_ids, body.wait_s)
    jobs = [index.by_run_id[run_id] for run_id in run_ids if run_id in index.by_run_id]
    finished = sorted((job for job in jobs if job.is_terminal), key=lambda job: job.finished_at or 0.0)
    deleted_run_ids = [run_id for run_id in run_ids if run_id not in index.by_run_id]
    has_manifest = len(run_ids) == 1 and any(
        job.state == "succeeded"
        and not job.is_delivered
        and job_records.get_product_size(job) <= _MAX_SMALL_PRODUCT_BYTES
        for job in finished
    )
    manifest = None
    if has_manifest:  # The reply waits for the checkpoints anyway, so they overlap the audit record's write.
        manifest, _ = await asyncio.gather(
            create_result_manifest(call, finished[0]), call.api.barrier.wait_for_checkpoints()
        )
    return ManifestWaitReply(await call.project_records(finished, JobInfo), deleted_run_ids, manifest)


@routes.add("GET", "/v1/jobs/{job_id}/manifest")
async def get_result_manifest(call: Call, job_id: str, query: RunQuery) -> Manifest:
    """List the chunks of a succeeded job's product."""
    return await create_result_manifest(call, await _read_job(call, job_id, query))


@routes.add("POST", "/v1/jobs/{job_id}/cancel")
async def cancel_job(call: Call, job_id: str, query: RunQuery) -> JobInfo:
    """Cancel a job unless it has ended, and return its terminal state."""

    reports = await gather_reports(call.api.context)

    def build(transaction: Transaction) -> JobRecord:
        job = require_job(transaction, job_id, query)
        return _end_unfinished_job(
            transaction, job, "cancelled", [item.telemetry.uncommitted.get(job.run_id) for item in reports]
        )

    return project_record(await call.commit(build), JobInfo)


@routes.add("GET", "/v1/jobs/{job_id}/labels")
async def get_label_manifest(call: Call, job_id: str, query: RunQuery) -> Manifest:
    """List the chunks of a job's labels alone, which a consumer needs before the job has ended."""
    return await _create_manifest(call, await _read_job(call, job_id, query), ())


@routes.add("POST", "/v1/jobs/{job_id}/acknowledge")
async def acknowledge_job(call: Call, job_id: str, query: RunQuery) -> JobStatus:
    """Record that a streamed product is durable at its consumer, unless the job has ended."""
    uncommitted = await streams.fetch_uncommitted_counters(call, query.run_id) if query.run_id else None

    def build(transaction: Transaction) -> JobRecord:
        job = require_job(transaction, job_id, query)
        if job.consumer_id is None:
            raise ConflictError(
                f"job {job.id!r} has no consumer: its product is stored, and needs no acknowledgement"
            )
        return _end_unfinished_job(transaction, job, "succeeded", [uncommitted])

    return describe_job(call.api.catalog, await call.commit(build), [])


@routes.add("DELETE", "/v1/jobs/{job_id}", compares_admission=True)
async def delete_job(call: Call, job_id: str, query: RunQuery) -> None:
    """Delete a job and its product, if it exists. An unfinished job stops."""

    def build(transaction: Transaction) -> None:
        call.compare_admission(transaction)
        if job := _find_job(transaction, job_id, query):
            transaction.delete(JobRecord, job_id)
            if len(names := transaction.catalog.get_group(ResultRecord, job.run_id)) == 1:
                transaction.delete(ResultRecord, *names)  # Collection needs a write of its own.
            add_data_audit_record(call, transaction, "delete", job)

    await call.commit(build)
