"""Starts queued jobs, plans them again when workers are lost, and ends them at their deadlines.

Only the leader dispatches, and it handles no matrix data. Every write is a compare-and-swap under its
fence, so a former leader that wakes changes nothing.
"""

import asyncio
import itertools
import logging
import time
from collections.abc import Awaitable, Callable, Iterable, Iterator
from dataclasses import dataclass, field
from pathlib import Path

import msgspec
from msgspec.structs import replace

from privmm.coordinator.context import Context
from privmm.coordinator.control import job_records
from privmm.coordinator.control.job_index import JobIndex
from privmm.coordinator.control.job_planner import (
    FleetState,
    JobPlanner,
    Reuse,
    get_plan_class,
    get_size_class,
    list_express_shards,
    measure_fleet,
)
from privmm.coordinator.stored_masks import store_masks
from privmm.errors import ClusterUnavailableError, PrivmmError
from privmm.metadata.access_records import POLICY_KEY, get_policy, is_below_policy
from privmm.metadata.catalog import RecordKey
from privmm.metadata.records import JobRecord, MatrixRecord, Plan, Record, ResultRecord, SharingSetRecord
from privmm.protocol.api import MAX_MANIFEST_BYTES
from privmm.runtime import wait_for_event
from privmm.scheduling.job_order import JobOrder, QueuedJob

_TICK_S = 0.1
_SHORTAGE_TIMEOUT_S = 2.0
_WORKER_LIMIT_LIFETIME_S = 30.0
_SWEEP_INTERVAL_S = 1.0
_MAX_BATCH_JOBS = 16
_MAX_BATCH_BYTES = 1 << 17  # The last job adds at most MAX_MANIFEST_BYTES, and etcd accepts the sum.
_MAX_BATCH_DELETIONS = 64
_LOOKAHEAD_JOB_COUNT = 512
_MIN_WINDOW_STRIPES = 48
_MAX_EXPRESS_JOBS = 64
_logger = logging.getLogger(__name__)


@dataclass
class _Batch:
    """The jobs that one transaction starts or updates."""

    jobs: dict[str, JobRecord] = field(default_factory=dict)
    new_sets: list[SharingSetRecord] = field(default_factory=list)
    expected: dict[RecordKey, int] = field(default_factory=dict)

    @property
    def is_full(self) -> bool:
        records = [*self.jobs.values(), *self.new_sets]
        return len(self.jobs) >= _MAX_BATCH_JOBS or _get_encoded_size(records) > _MAX_BATCH_BYTES


def _get_encoded_size(records: Iterable[Record]) -> int:
    return sum(len(msgspec.msgpack.encode(record)) for record in records)


class Dispatcher:
    def __init__(self, context: Context) -> None:
        self._context, self._catalog = context, context.catalog
        self._index = JobIndex(context.catalog)
        self._planner = JobPlanner(context)
        self._order = JobOrder()
        self._wakeups = [asyncio.Event(), asyncio.Event()]
        self._short_since: dict[str, float] = {}
        """When each plan first had fewer usable workers than it needs."""
        self._worker_limit, self._worker_limit_until = 0, 0.0
        self._swept_at = 0.0
        self._catalog.subscribe(self._observe_change)

    async def run(self) -> None:
        """Starting a job can take long with stored masks, so deadlines have a loop of their own."""

        async def repeat_step(wakeup: asyncio.Event, step: Callable[[], Awaitable[None]]) -> None:
            while True:
                await wait_for_event(wakeup, _TICK_S)
                try:
                    if self._context.membership.is_leader:
                        await step()
                except ClusterUnavailableError as error:
                    _logger.warning("dispatch_delayed", extra={"error": str(error)})

        await asyncio.gather(*map(repeat_step, self._wakeups, (self._start_jobs, self._supervise_jobs)))

    def _observe_change(self, record_type: type[Record], name: str, record: Record | None) -> None:
        if record_type in (JobRecord, ResultRecord):
            for wakeup in self._wakeups:
                wakeup.set()
        elif record_type is MatrixRecord and record is None:
            self._order.forget_matrix(name)

    async def _commit_writes(
        self, writes: dict[RecordKey, Record | None], expected: dict[RecordKey, int] | None = None
    ) -> None:
        if writes:
            revisions = {key: self._catalog.get_revision(*key) for key in writes}
            await self._catalog.transact(
                {**revisions, **(expected or {}), **self._context.membership.fence}, writes
            )

    async def _supervise_jobs(self) -> None:
        now = time.time()
        candidates = self._index.running | self._index.replanned | self._index.update_urgent_jobs(now)
        if candidates:
            state = measure_fleet(self._context)
            plan_ids = {job.plan.id for job in self._index.running.values() if job.plan}
            self._short_since = {key: since for key, since in self._short_since.items() if key in plan_ids}
            batch = _Batch()
            for job in filter(None, (self._build_update(job, state, now) for job in candidates.values())):
                batch.jobs[job.id] = job
                if batch.is_full:
                    break
            await self._commit_writes({(JobRecord, job.id): job for job in batch.jobs.values()})
        if now > self._swept_at + _SWEEP_INTERVAL_S:
            unused_ids = list(itertools.islice(self._iterate_unused_sets(now), _MAX_BATCH_DELETIONS))
            self._swept_at = now if len(unused_ids) < _MAX_BATCH_DELETIONS else 0.0
            await self._commit_writes({(SharingSetRecord, set_id): None for set_id in unused_ids})

    def _build_update(self, job: JobRecord, state: FleetState, now: float) -> JobRecord | None:
        if job.plan and job_records.covers_product(job, job_records.list_results(self._catalog, job)):
            return job_records.build_succeeded_job(job)
        if now >= job.deadline_at:
            uncommitted = self._context.get_telemetry().uncommitted.get(job.run_id)
            return job_records.build_failed_job(
                self._catalog, job, self._explain_timeout(job, state), uncommitted
            )
        if job.state != "running" or job.plan is None:
            return None
        if not all(
            self._catalog.get(SharingSetRecord, key)
            for key in (job.plan.a_sharing_set_id, job.plan.b_sharing_set_id)
        ):
            return replace(job, state="queued")
        if (
            not self._planner.get_min_worker_count(job)
            <= state.fleet.usable_count
            < job.plan.layout.code.recovery_threshold
        ):
            self._short_since.pop(job.plan.id, None)
        elif now > self._short_since.setdefault(job.plan.id, now) + _SHORTAGE_TIMEOUT_S:
            _logger.warning(
                "too_few_workers", extra={"job_id": job.id, "usable_count": state.fleet.usable_count}
            )
            return replace(job, state="queued")
        return None

    def _explain_timeout(self, job: JobRecord, state: FleetState) -> str:
        fleet, needed_count = state.fleet, self._planner.get_min_worker_count(job)
        workers = (
            f"{fleet.usable_count} usable workers are connected and {fleet.excluded_count} are excluded, and "
            f"collusion_threshold {get_policy(self._catalog).collusion_threshold} needs {needed_count} "
            "that answer"
        )
        prefix = f"the deadline of {job.deadline_at - job.submitted_at:.6g} s passed"
        if fleet.usable_count < needed_count:
            return f"{prefix} with too few honest workers: {workers}; add workers"
        if job.plan is None:
            return f"{prefix} while the job was queued behind others; raise deadline_s or add workers"
        if not self._context.chunks.copy_count <= len({shard.partition("/")[0] for shard in state.shards}):
            return f"{prefix} with too few coordinators to store the product twice"
        return f"{prefix} with too few honest answers: {workers}; raise deadline_s or add workers"

    def _iterate_unused_sets(self, now: float) -> Iterator[str]:
        for matrix_id, sets in self._index.sets_by_matrix.items():
            matrix = self._catalog.get(MatrixRecord, matrix_id)
            is_deleted = (matrix is None or matrix.is_deleted) and matrix_id not in self._index.use_counts
            yield from (
                record.id
                for record in sets.values()
                if is_deleted
                or record.expires_at <= now
                or is_below_policy(record, get_policy(self._catalog))
            )

    async def _start_jobs(self) -> None:
        if len(self._index.unfinished) == len(self._index.running):
            return
        state, batch = measure_fleet(self._context), _Batch()
        batch.expected[POLICY_KEY] = self._catalog.get_revision(*POLICY_KEY)
        for job, size_class in self._iterate_startable_jobs(state, batch):
            try:
                self._add_to_batch(batch, job, size_class, state)
            except Exception as error:  # It would end this leader, and then each successor.
                batch.jobs[job.id] = self._build_planning_failure(job, error)
            if batch.is_full or (batch.new_sets and get_policy(self._catalog).entropy_device):
                break
        try:
            new_sets = [await self._add_masks(record, batch) for record in batch.new_sets]
            if _get_encoded_size([*batch.jobs.values(), *new_sets]) > MAX_MANIFEST_BYTES + _MAX_BATCH_BYTES:
                raise PrivmmError(
                    f"the list of the job's stored masks exceeds {MAX_MANIFEST_BYTES} bytes: "
                    "split the matrices, or unset entropy_device"
                )
        except ClusterUnavailableError:
            raise
        except Exception as error:
            job = next(reversed(batch.jobs.values()))
            batch.jobs[job.id], new_sets = self._build_planning_failure(job, error), []
        await self._commit_writes(
            {(JobRecord, job.id): job for job in batch.jobs.values()}
            | {(SharingSetRecord, s.id): s for s in new_sets},
            batch.expected,
        )

    def _build_planning_failure(self, job: JobRecord, error: Exception) -> JobRecord:
        cause = str(error)
        if not isinstance(error, PrivmmError | OSError):
            _logger.error("planning_failed", exc_info=error, extra={"job_id": job.id})
            cause = f"planning raised {type(error).__name__}; the leader's log has the traceback"
        return job_records.build_failed_job(self._catalog, job, cause)

    async def _add_masks(self, record: SharingSetRecord, batch: _Batch) -> SharingSetRecord:
        device, job = get_policy(self._catalog).entropy_device, next(reversed(batch.jobs.values()))
        if device is None:
            return record
        owner_id = f"{job.run_id}-{record.id[:16]}"
        return replace(
            record, chunks=await store_masks(Path(device), self._context.chunks, owner_id, record.partition)
        )

    def _iterate_startable_jobs(self, state: FleetState, batch: _Batch) -> Iterator[tuple[JobRecord, int]]:
        """Yield jobs with their size classes. The caller adds each to `batch` before it takes the next."""

        def is_startable(job: JobRecord) -> bool:
            is_possible = 0 in job.shape or state.fleet.usable_count >= self._planner.get_min_worker_count(
                job
            )
            return is_possible and job.state == "queued" and job.id not in batch.jobs

        for job in filter(is_startable, self._index.replanned.values()):
            yield job, get_plan_class(job.plan) if job.plan else get_size_class(job)
        for job in sorted(
            self._index.update_urgent_jobs(time.time()).values(), key=lambda job: job.deadline_at
        ):
            size_class = min(get_size_class(job), 1)  # So that smaller jobs cannot starve it.
            if is_startable(job) and self._has_room(size_class, state, batch):
                yield job, size_class
        for size_class, queue in sorted(self._index.queues.items()):
            while queue and self._has_room(size_class, state, batch):
                jobs = itertools.islice(
                    queue.values(), _LOOKAHEAD_JOB_COUNT if size_class else 2 * _MAX_BATCH_JOBS
                )
                candidates = [_describe_job(job) for job in jobs if is_startable(job)]
                if not candidates:
                    break
                chosen = (
                    self._order.choose_job(candidates, state.cache_bytes) if size_class else candidates[0]
                )
                yield queue[chosen.id], size_class

    def _has_room(self, size_class: int, state: FleetState, batch: _Batch) -> bool:
        """Whether a class has too few stripes in flight to keep every worker and shard busy."""
        jobs = itertools.chain(self._index.running.values(), batch.jobs.values())
        plans = [(job, job.plan) for job in jobs if job.plan and get_plan_class(job.plan) == size_class]
        if size_class == 0 or len(plans) < 2:
            return len(plans) < _MAX_EXPRESS_JOBS
        stripe_count = sum(
            max(1, plan.layout.block_count - len(self._catalog.get_group(ResultRecord, job.run_id)))
            for job, plan in plans
        )
        return stripe_count < max(_MIN_WINDOW_STRIPES, 3 * len(state.shards))

    def _add_to_batch(self, batch: _Batch, job: JobRecord, size_class: int, state: FleetState) -> None:
        batch.expected[JobRecord, job.id] = self._catalog.get_revision(JobRecord, job.id)
        if 0 in job.shape:
            batch.jobs[job.id] = job_records.build_succeeded_job(job)
            return
        if job.worker_limit:
            self._worker_limit, self._worker_limit_until = (
                job.worker_limit,
                time.time() + _WORKER_LIMIT_LIFETIME_S,
            )
        if time.time() < self._worker_limit_until and self._worker_limit < state.fleet.usable_count:
            usable_count = max(self._worker_limit, self._planner.get_min_worker_count(job))
            state = state._replace(fleet=state.fleet._replace(usable_count=usable_count))
        index = self._index
        reuse = Reuse(
            max(index.use_counts[job.a_id], 1 if job.plan else job.a_use_count),
            max(index.use_counts[job.b_id], 1 if job.plan else job.b_use_count),
            len(index.queues[get_size_class(job)]) + len(index.running) + bool(job.plan),
        )
        if size_class == 0:
            plans = (running.plan for running in index.running.values() if running.plan)
            state = state._replace(shards=list_express_shards(state, plans))
        plan, new_sets = self._planner.plan_job(
            job, size_class, state, reuse, index.list_sets(job) + batch.new_sets
        )
        batch.jobs[job.id] = replace(job, state="running", plan=plan, worker_limit=None)
        batch.new_sets += new_sets
        if size_class:
            self._record_start(job, plan, state)

    def _record_start(self, job: JobRecord, plan: Plan, state: FleetState) -> None:
        described, (a, b) = _describe_job(job), (plan.layout.a, plan.layout.b)
        large, small = (a, b) if a.is_left_factor == (described.large_id == job.a_id) else (b, a)
        self._order.record_start(described, large.resident_bytes, small.resident_bytes, state.cache_bytes)


def _describe_job(job: JobRecord) -> QueuedJob:
    is_a_larger = job.shape[0] >= job.shape[2]
    return QueuedJob(job.id, *((job.a_id, job.b_id) if is_a_larger else (job.b_id, job.a_id)))
