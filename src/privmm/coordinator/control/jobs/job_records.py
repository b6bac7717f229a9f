"""What the metadata store says of a job's progress, and the records of its next states."""

import bisect
import time
from collections.abc import Collection, Iterable

from msgspec.structs import replace

from privmm.chunks.format import get_item_size
from privmm.coordinator.messages import PlanFailed
from privmm.metadata.catalog import Catalog
from privmm.metadata.records import JobRecord, JobState, ResultRecord, SharingSetRecord
from privmm.metadata.transactions import Transaction, run_transaction
from privmm.protocol.counters import Counters, merge_counters, subtract_counters, sum_counters

MAX_PLAN_FAILURE_COUNT = 8


def get_product_size(job: JobRecord) -> int:
    """Return the bytes of one stored copy."""
    return job.shape[0] * job.shape[2] * get_item_size(job.magnitude_bits)


def get_result_name(result: ResultRecord) -> str:
    return f"{result.run_id}/{result.rows[0]}-{result.columns[0]}"


def list_results(catalog: Catalog, job: JobRecord) -> Collection[ResultRecord]:
    return catalog.get_group(ResultRecord, job.run_id).values()


def count_entries(results: Iterable[ResultRecord]) -> int:
    return sum((r.rows[1] - r.rows[0]) * (r.columns[1] - r.columns[0]) for r in results)


def compute_progress(catalog: Catalog, job: JobRecord, delivered_row_count: int) -> float:
    """Return the fraction of the product that is stored, or that its consumer has read."""
    if job.is_terminal:
        return float(job.state == "succeeded")
    entry_count = max(job.shape[2] * delivered_row_count, count_entries(list_results(catalog, job)))
    return entry_count / max(1, job.shape[0] * job.shape[2])


def list_unfinished_blocks(catalog: Catalog, job: JobRecord) -> list[int]:
    """A block is finished if it lies in a result, which may be a larger block of an earlier plan."""
    assert job.plan
    a, b = job.plan.layout.a, job.plan.layout.b
    finished: set[int] = set()
    for result in list_results(catalog, job):
        a_range, b_range = (result.columns, result.rows) if a.transposed else (result.rows, result.columns)
        stripes = range(*(bisect.bisect_left(a.bounds, bound) for bound in a_range))
        groups = range(*(bisect.bisect_left(b.bounds, bound) for bound in b_range))
        finished.update(stripe * b.range_count + group for stripe in stripes for group in groups)
    return [index for index in range(job.plan.layout.block_count) if index not in finished]


def sum_job_counters(catalog: Catalog, job: JobRecord, uncommitted: Iterable[Counters | None]) -> Counters:
    """Return all of a job's traffic. `uncommitted` is what the leader has yet to store."""
    if job.state in ("failed", "cancelled"):  # Its results are being deleted.
        return job.counters or Counters()
    results = (result.counters for result in list_results(catalog, job))
    total = sum_counters([job.counters, *results, *(() if job.is_terminal else uncommitted)])
    return merge_counters(total, job.counter_checkpoint)


def restore_uncommitted_counters(catalog: Catalog, job: JobRecord) -> Counters:
    """Return the part of the job's checkpoint that no ResultRecord holds."""
    committed = sum_counters(result.counters for result in list_results(catalog, job))
    return subtract_counters(job.counter_checkpoint, committed) if job.counter_checkpoint else Counters()


def build_checkpoint(catalog: Catalog, job: JobRecord, uncommitted: Counters | None) -> JobRecord | None:
    """Return a streamed job with its traffic as the checkpoint, unless that is stored already.

    With results, a sum could count a block twice while it is being committed.
    """
    if job.consumer_id is None or job.is_terminal or list_results(catalog, job):
        return None
    total = sum_job_counters(catalog, job, [uncommitted])
    return None if total == (job.counter_checkpoint or Counters()) else replace(job, counter_checkpoint=total)


def build_ended_job(
    catalog: Catalog,
    job: JobRecord,
    state: JobState,
    uncommitted: Iterable[Counters | None] = (),
    error: str | None = None,
) -> JobRecord:
    counters = (
        sum_counters([job.counters, *uncommitted])
        if state == "succeeded"
        else sum_job_counters(catalog, job, uncommitted)
    )
    return replace(job, state=state, error=error, finished_at=time.time(), counters=counters)


async def record_plan_failure(
    catalog: Catalog, report: PlanFailed, uncommitted: Counters | None = None
) -> None:
    """Queue the job again or fail it. Retire the plan's sharings if required, even if the job has ended."""
    run = report.run

    def build(transaction: Transaction) -> None:
        for set_id in (run.a_set_id, run.b_set_id):
            if report.outcome == "reshare" and transaction.get(SharingSetRecord, set_id):
                transaction.delete(SharingSetRecord, set_id)
        job = transaction.get(JobRecord, run.job_id)
        if not (job and job.state == "running" and job.plan and job.plan.id == run.plan_id):
            return
        failure_count = job.check_failure_count + (report.outcome != "retry")
        if report.outcome == "refuse":
            job = build_ended_job(catalog, job, "failed", [uncommitted], report.cause)
        elif failure_count >= MAX_PLAN_FAILURE_COUNT:
            job = build_ended_job(
                catalog,
                job,
                "failed",
                [uncommitted],
                f"{failure_count} plans failed; the last: {report.cause}",
            )
        else:
            job = replace(job, state="queued", check_failure_count=failure_count, retry_cause=report.cause)
        transaction.put(job.id, job)

    await run_transaction(catalog, build)
