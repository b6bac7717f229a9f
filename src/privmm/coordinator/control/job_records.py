"""What the metadata store says of a job's progress, and the records of its next states."""

import bisect
import time
from collections.abc import Iterable

from msgspec.structs import replace

from privmm.metadata.catalog import Catalog
from privmm.metadata.records import Counters, JobRecord, ResultRecord


def get_result_name(result: ResultRecord) -> str:
    return f"{result.run_id}/{result.rows[0]}-{result.columns[0]}"


def list_results(catalog: Catalog, job: JobRecord) -> list[ResultRecord]:
    return list(catalog.get_group(ResultRecord, job.run_id).values())


def covers_product(job: JobRecord, results: Iterable[ResultRecord]) -> bool:
    """Whether `results`, which are disjoint, are the whole product."""
    entry_count = sum((r.rows[1] - r.rows[0]) * (r.columns[1] - r.columns[0]) for r in results)
    return 0 in job.shape or entry_count == job.shape[0] * job.shape[2]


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


def build_succeeded_job(job: JobRecord) -> JobRecord:
    return replace(job, state="succeeded", finished_at=time.time())


def build_failed_job(
    catalog: Catalog, job: JobRecord, error: str, uncommitted: Counters | None = None
) -> JobRecord:
    counters = replace(job.counters or Counters())
    for part in [result.counters for result in list_results(catalog, job)] + [uncommitted or Counters()]:
        counters.add(part)
    return replace(job, state="failed", error=error, finished_at=time.time(), counters=counters)
