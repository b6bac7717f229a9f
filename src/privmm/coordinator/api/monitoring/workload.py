"""Measures the cluster's speed, its backlog and the progress of running batches.

Every coordinator measures from its own mirror, so a new leader already has a history. The others see a
streamed job's work only when that job ends.
"""

import asyncio
import bisect
import itertools
import math
import statistics
import time
from collections import Counter
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from operator import attrgetter
from typing import NamedTuple

from privmm.coordinator.api.monitoring.batch_status import describe_running_batches
from privmm.coordinator.api.monitoring.bottleneck import (
    ALL_WORK,
    SINGLE_JOBS,
    BottleneckMeter,
    find_wait_cause,
)
from privmm.coordinator.control.jobs.job_records import compute_progress
from privmm.coordinator.telemetry import Telemetry
from privmm.metadata.catalog import Catalog
from privmm.metadata.records import JobRecord, Record
from privmm.protocol.batch_api import BatchEstimate, BatchStatus
from privmm.protocol.status_api import ThroughputInterval, Workload

SAMPLE_INTERVAL_S = 1.0
_STALL_PROBE_INTERVAL_S = 0.1
SPEED_WINDOW_S = 120.0
BATCH_WINDOW_S = 600.0
INTERVAL_COUNT = 60
_MAX_SAMPLE_COUNT = 4096
_AGE_RESOLUTION = 200
_MAX_SAMPLED_JOB_COUNT = 512
_MAX_STEP_S = 5.0
"""Bounds the time that one sample adds to `busy_s`, in case the process was paused."""


class _Sample(NamedTuple):
    taken_at: float
    busy_s: float
    total: float


class Series:
    """A growing total over time. Old samples are thinned out, which changes no total."""

    def __init__(self, now: float, total: float = 0.0) -> None:
        self._samples = [_Sample(now, 0.0, total)]
        self._busy_since_s = 0.0
        """The `busy_s` before which no sample counts toward the rate."""
        self._busy_at = now

    @property
    def total(self) -> float:
        return self._samples[-1].total

    @property
    def waiting_s(self) -> float:
        """The busy time since the last idle period of a whole window."""
        return self._samples[-1].busy_s - self._busy_since_s

    def add_sample(self, now: float, total: float, is_busy: bool = True) -> None:
        last = self._samples[-1]
        now, total = max(now, last.taken_at), max(total, last.total)
        step_s = min(now - last.taken_at, _MAX_STEP_S) if is_busy or total > last.total else 0.0
        if step_s:
            self._busy_at = now
        elif now > self._busy_at + SPEED_WINDOW_S:
            self._busy_since_s = last.busy_s
        self._samples.append(_Sample(now, last.busy_s + step_s, total))
        if len(self._samples) > _MAX_SAMPLE_COUNT:
            self._samples = list(self._thin_samples(now))

    def _thin_samples(self, now: float) -> Iterator[_Sample]:
        """Keep samples that are at least their age over _AGE_RESOLUTION apart."""
        kept_at = -math.inf
        for sample in self._samples:
            if (sample.taken_at - kept_at) * _AGE_RESOLUTION >= now - sample.taken_at:
                kept_at = sample.taken_at
                yield sample

    def compute_rate(self, window_s: float) -> float | None:
        """Return the growth per busy second. The window extends back to the last growth."""
        samples, last = self._samples, self._samples[-1]
        window_index = bisect.bisect_right(samples, last.busy_s - window_s, key=attrgetter("busy_s")) - 1
        growth_index = bisect.bisect_left(samples, last.total, key=attrgetter("total")) - 1
        first_index = bisect.bisect_right(samples, self._busy_since_s, key=attrgetter("busy_s")) - 1
        first = samples[max(0, first_index, min(window_index, growth_index))]
        if last.total == first.total or last.busy_s == first.busy_s:
            return None
        return (last.total - first.total) / (last.busy_s - first.busy_s)

    def list_intervals(self, duration_s: float) -> list[ThroughputInterval]:
        """Bounds are multiples of the step, so an interval keeps its value from one call to the next."""
        samples = self._samples
        duration_s = min(duration_s, samples[-1].taken_at - samples[0].taken_at)
        step_s = 2.0 ** max(1, math.ceil(math.log2(max(1.0, duration_s / INTERVAL_COUNT))))
        end_index = math.floor(samples[-1].taken_at / step_s)
        times = [index * step_s for index in range(end_index - int(duration_s / step_s), end_index + 1)]
        indexes = {bisect.bisect_left(samples, bound, key=attrgetter("taken_at")) for bound in times}
        return [
            ThroughputInterval(a.taken_at, b.taken_at, (b.total - a.total) / (b.taken_at - a.taken_at))
            for a, b in itertools.pairwise(samples[index] for index in sorted(indexes))
        ]


@dataclass(eq=False)
class _Job:
    record: JobRecord
    progress: float = 0.0

    @property
    def mac_count(self) -> int:
        return math.prod(self.record.shape)


@dataclass
class _Batch:
    status: BatchStatus
    products: Series = field(init=False)
    """The succeeded products, and the finished fractions of the others."""
    job_count: int = 0
    mac_count: int = 0
    """Of the jobs that it has submitted while this coordinator ran."""


class WorkloadMeter:
    def __init__(self, catalog: Catalog, get_telemetry: Callable[[], Telemetry]) -> None:
        self._catalog, self._get_telemetry = catalog, get_telemetry
        self._jobs: dict[str, _Job] = {}
        """The unfinished ones, by ID."""
        self.running_jobs: dict[str, _Job] = {}
        """By run ID."""
        self._unfinished_counts: Counter[str | None] = Counter()
        """By batch ID."""
        self._batches: dict[str, _Batch] = {}
        self._finished_macs = self._backlog_macs = 0.0
        self._macs, self._bottlenecks = Series(time.time()), BottleneckMeter()
        self._update_batches(time.time())
        for name, job in catalog.get_all(JobRecord).items():
            self._observe_change(JobRecord, name, job)
        catalog.subscribe(self._observe_change)
        self._measure_jobs(get_telemetry() if self.running_jobs else Telemetry())
        self._finished_macs = 0.0  # That progress predates the first sample.

    async def run(self) -> None:
        while True:
            started_at, slept_s = time.monotonic(), 0.0
            step_s = _STALL_PROBE_INTERVAL_S if self._jobs or self._batches else SAMPLE_INTERVAL_S
            while (elapsed_s := time.monotonic() - started_at) < SAMPLE_INTERVAL_S:
                await asyncio.sleep(step_s)
                slept_s += step_s
            self.take_sample(time.time(), is_stalled=elapsed_s > 2 * slept_s)

    def take_sample(self, now: float, is_stalled: bool = False) -> None:
        """With `is_stalled`, this process could not run for most of the time since the last sample."""
        self._measure_jobs(telemetry := self._get_telemetry())
        self._update_batches(now)
        self._sample_waits(now, telemetry, is_stalled)
        self._macs.add_sample(now, self._finished_macs, bool(self._jobs or self._batches))

    def describe_workload(self, history_s: float = 0.0) -> Workload:
        if self._batches and not self._bottlenecks.find_bottleneck(ALL_WORK):
            self._sample_waits(time.time(), self._get_telemetry())  # A batch may end before its first sample.
        speed, backlog_macs = self._macs.compute_rate(SPEED_WINDOW_S), max(0.0, self._backlog_macs)
        estimates = {}
        for batch_id, batch in self._batches.items():
            status = batch.status
            open_count = status.product_count - status.failed_count
            job_count = (open_count - status.succeeded_count) / _get_products_per_job(status)
            unsubmitted_count = job_count - self._unfinished_counts[batch_id]
            backlog_macs += max(0, unsubmitted_count) * batch.mac_count / max(1, batch.job_count)
            remaining_count = max(0.0, open_count - batch.products.total)
            rate = batch.products.compute_rate(BATCH_WINDOW_S)
            estimates[batch_id] = BatchEstimate(
                1 - remaining_count / max(1, status.product_count),
                rate and 3600 * rate,
                rate and remaining_count / rate,
            )
        return Workload(
            macs_per_second=speed,
            backlog_macs=backlog_macs,
            backlog_s=backlog_macs / speed if speed else self._macs.waiting_s if backlog_macs else 0.0,
            batches=estimates,
            bottleneck=self._bottlenecks.find_bottleneck(ALL_WORK),
            batch_bottlenecks={key: self._bottlenecks.find_bottleneck(key) for key in self._batches},
            worker_busy_fraction=self._bottlenecks.measure_busy_fraction(ALL_WORK),
            history=self._macs.list_intervals(history_s),
        )

    def _sample_waits(self, now: float, telemetry: Telemetry, is_stalled: bool = False) -> None:
        """Only the leader sees the waits. Its telemetry covers the oldest jobs, which are those that run."""
        jobs: dict[str, list[tuple[JobRecord, float]]] = {key: [] for key in self._batches}
        oldest_jobs = itertools.islice(self._jobs.values(), _MAX_SAMPLED_JOB_COUNT)
        for job in {*oldest_jobs, *self.running_jobs.values()}:
            for key in (ALL_WORK, job.record.batch_id or SINGLE_JOBS):
                jobs.setdefault(key, []).append((job.record, job.progress))
        if jobs:
            jobs.setdefault(ALL_WORK, [])
        causes = {
            key: None if self._unfinished_counts[key] and not items else find_wait_cause(items, telemetry)
            for key, items in jobs.items()
        }
        if is_stalled:  # A client that uploads or reads then waits for this coordinator.
            causes = dict.fromkeys(causes)
        plans = filter(None, (job.record.plan for job in self.running_jobs.values()))
        threshold = max((plan.layout.code.recovery_threshold for plan in plans), default=0)
        self._bottlenecks.add_sample(now, causes if telemetry.is_leader else {}, telemetry, threshold)

    def _measure_jobs(self, telemetry: Telemetry) -> None:
        delivered_rows = telemetry.delivered_rows
        for run_id, job in self.running_jobs.items():
            self._advance_job(job, compute_progress(self._catalog, job.record, delivered_rows.get(run_id, 0)))

    def _advance_job(self, job: _Job, progress: float) -> None:
        """Work that a failover repeats counts once."""
        if progress > job.progress:
            self._finished_macs += (progress - job.progress) * job.mac_count
            self._backlog_macs -= (progress - job.progress) * job.mac_count
            job.progress = progress

    def _update_batches(self, now: float) -> None:
        previous, self._batches = self._batches, {}
        for status in describe_running_batches(self._catalog):
            jobs = self.running_jobs.values()
            progress = sum(job.progress for job in jobs if job.record.batch_id == status.id)
            progress *= _get_products_per_job(status)
            if any(part.progress.has_consumer for part in status.parts):
                progress = min(progress, 1.0)
            total = status.succeeded_count + progress
            batch = previous.get(status.id) or _Batch(status)
            # A part that starts reports its earlier outputs at once, which says nothing of the rate.
            if status.id not in previous or _list_runs(status) != _list_runs(batch.status):
                batch.products = Series(now, total)
            else:
                batch.products.add_sample(now, total)
            batch.status, self._batches[status.id] = status, batch

    def _observe_change(self, record_type: type[Record], name: str, record: Record | None) -> None:
        if record_type is not JobRecord:
            return
        job, update = self._jobs.get(name), record if isinstance(record, JobRecord) else None
        if job:
            self.running_jobs.pop(job.record.run_id, None)
            is_same_run = update is not None and update.run_id == job.record.run_id
            if update and is_same_run and update.state == "succeeded":
                self._advance_job(job, 1.0)
            if not (update and is_same_run and not update.is_terminal):
                self._remove_job(job)
        if update and not update.is_terminal:
            job = self._jobs.get(name) or self._add_job(update)
            job.record = update
            if update.state == "running":
                self.running_jobs[update.run_id] = job

    def _add_job(self, record: JobRecord) -> _Job:
        job = self._jobs[record.id] = _Job(record)
        self._backlog_macs += job.mac_count
        self._unfinished_counts[record.batch_id] += 1
        if (
            record.batch_id
            and record.batch_id not in self._batches
            and self._unfinished_counts[record.batch_id] == 1
        ):
            self._update_batches(time.time())  # The batch has started since the last sample.
        if batch := self._batches.get(record.batch_id or ""):
            batch.job_count, batch.mac_count = batch.job_count + 1, batch.mac_count + job.mac_count
        return job

    def _remove_job(self, job: _Job) -> None:
        del self._jobs[job.record.id]
        remaining_macs = (1 - job.progress) * job.mac_count
        self._backlog_macs = self._backlog_macs - remaining_macs if self._jobs else 0.0
        self._unfinished_counts -= Counter([job.record.batch_id])


def _get_products_per_job(status: BatchStatus) -> float:
    return statistics.fmean(part.progress.products_per_job for part in status.parts)


def _list_runs(status: BatchStatus) -> list[str]:
    return [part.progress.run_id for part in status.parts]
