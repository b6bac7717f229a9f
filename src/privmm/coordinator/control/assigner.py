"""Keeps this coordinator's shards in step with the metadata store, and commits what they report.

Ownership is a function of the plan and the live registrations, so no coordinator hands stripes to
another: a block stays with its plan's shard while that shard's coordinator holds its lease.
"""

import asyncio
import logging
import time
from collections.abc import Callable, Coroutine, Mapping
from dataclasses import dataclass, field
from typing import Any

import xxhash
from msgspec.structs import replace

from privmm.chunks.format import get_item_size
from privmm.coordinator.context import Context
from privmm.coordinator.control import job_records
from privmm.coordinator.control.exclusions import exclude_worker
from privmm.coordinator.control.shard_pool import ShardPool
from privmm.coordinator.shard import control
from privmm.errors import ClusterUnavailableError
from privmm.metadata.catalog import RecordKey
from privmm.metadata.records import (
    CoordinatorRecord,
    Counters,
    ExclusionRecord,
    JobRecord,
    MatrixRecord,
    Plan,
    Record,
    ResultRecord,
    RevocationRecord,
    SharingSetRecord,
)
from privmm.planning.planner import get_min_recovery_threshold
from privmm.runtime import wait_for_event

Writes = dict[RecordKey, Record | None]
_MAX_PLAN_FAILURE_COUNT = 8
_RETRY_DELAY_S = 0.2
_PROGRESS_TIMEOUT_S = 3.0
_logger = logging.getLogger(__name__)


@dataclass
class _RunningJob:
    assignment_id: str
    job_id: str
    run_id: str
    plan: Plan
    fence: Mapping[RecordKey, int]
    shard_indexes: set[int] = field(default_factory=set)


def choose_owner(plan: Plan, index: int, live_shards: list[str]) -> str:
    """Return the plan's shard for `index`, or if that is gone, a live one by rendezvous hashing."""
    home = plan.shards[index % len(plan.shards)]
    if home in live_shards:
        return home
    return max(
        live_shards,
        key=lambda shard: xxhash.xxh3_64_intdigest(f"{plan.a_sharing_set_id}/{index}/{shard}".encode()),
    )


class Assigner:
    def __init__(self, context: Context, pool: ShardPool) -> None:
        self._context, self._catalog, self._pool = context, context.catalog, pool
        self._running: dict[str, _RunningJob] = {}
        """By job ID."""
        self._by_assignment: dict[str, _RunningJob] = {}
        self._changed_job_ids: set[str] = set()
        self._is_membership_changed = True
        self._wakeup = asyncio.Event()
        self._tasks: set[asyncio.Task[None]] = set()
        self._committed_at: dict[int, float] = {}
        """When a block was last committed anywhere, by its recovery threshold."""
        self._recovery_thresholds: dict[str, int] = {}
        """By run ID."""
        pool.on_start, pool.on_report = self._initialize_shard, self._receive_report
        self._catalog.subscribe(self._observe_change)
        self._send_view()

    async def run(self) -> None:
        fence = None
        while True:
            if self._is_membership_changed or fence != self._get_fence():
                self._is_membership_changed, fence = False, self._get_fence()
                jobs = self._catalog.get_all(JobRecord).values()
                self._changed_job_ids |= {
                    job.id for job in jobs if job.state == "running"
                } | self._running.keys()
            while self._changed_job_ids:
                self._assign_job(self._changed_job_ids.pop(), fence)
            await wait_for_event(self._wakeup, _RETRY_DELAY_S)

    def _get_fence(self) -> Mapping[RecordKey, int] | None:
        return self._context.membership.fence if self._context.membership.is_registered else None

    def _observe_change(self, record_type: type[Record], name: str, record: Record | None) -> None:
        if record_type is JobRecord:
            self._changed_job_ids.add(name)
            self._wakeup.set()
        elif record_type in (CoordinatorRecord, ExclusionRecord, RevocationRecord):
            self._send_view()
            self._is_membership_changed |= record_type is CoordinatorRecord
            self._wakeup.set()
        elif record_type is SharingSetRecord and record is None:
            self._pool.broadcast(control.SharingSetDeleted(name))
        elif isinstance(record, ResultRecord) and record.run_id in self._recovery_thresholds:
            self._committed_at[self._recovery_thresholds[record.run_id]] = time.monotonic()

    def _send_view(self) -> None:
        catalog = self._catalog
        coordinators = sorted(catalog.get_all(CoordinatorRecord).values(), key=lambda record: record.name)
        self._context.chunks.set_coordinators(coordinators)
        self._pool.broadcast(
            control.ClusterView(
                coordinators, set(catalog.get_all(ExclusionRecord)), set(catalog.get_all(RevocationRecord))
            )
        )

    def _initialize_shard(self, index: int) -> None:
        self._send_view()
        self._is_membership_changed = True
        self._wakeup.set()

    def _assign_job(self, job_id: str, fence: Mapping[RecordKey, int] | None) -> None:
        job, running = self._catalog.get(JobRecord, job_id), self._running.get(job_id)
        plan = job.plan if job and job.state == "running" and fence else None
        if running and not (plan and plan.id == running.plan.id and fence == running.fence):
            for index in running.shard_indexes:
                self._pool.send_message(index, control.Unassignment(running.assignment_id))
            del self._running[job_id], self._by_assignment[running.assignment_id]
            self._recovery_thresholds.pop(running.run_id)
        if not (job and plan and fence):
            return
        a, b = self._get_operand(plan.a_sharing_set_id), self._get_operand(plan.b_sharing_set_id)
        if a is None or b is None:
            return  # The dispatcher plans the job again.
        assignment_id = f"{plan.id}/{max(fence.values())}"
        running = self._running.setdefault(
            job_id, _RunningJob(assignment_id, job_id, job.run_id, plan, fence)
        )
        self._by_assignment[assignment_id] = running
        self._recovery_thresholds[job.run_id] = plan.layout.code.recovery_threshold
        live_shards = control.list_active_shards(list(self._catalog.get_all(CoordinatorRecord).values()))
        segment_owners = [choose_owner(plan, index, live_shards) for index in range(len(plan.shards))]
        blocks: dict[str, list[int]] = {owner: [] for owner in segment_owners}
        for block_index in job_records.list_unfinished_blocks(self._catalog, job):
            blocks.setdefault(choose_owner(plan, block_index, live_shards), []).append(block_index)
        item_size = get_item_size(job.magnitude_bits)
        for index in range(self._context.config.shard_count):
            name = control.get_shard_name(self._context.config, index)
            if name in blocks or index in running.shard_indexes:
                running.shard_indexes.add(index)
                self._pool.send_message(
                    index,
                    control.Assignment(
                        assignment_id,
                        job.id,
                        job.run_id,
                        plan,
                        a,
                        b,
                        item_size,
                        blocks.get(name, []),
                        segment_owners,
                    ),
                )

    def _get_operand(self, set_id: str) -> control.Operand | None:
        sharing_set = self._catalog.get(SharingSetRecord, set_id)
        matrix = self._catalog.get(MatrixRecord, sharing_set.matrix_id) if sharing_set else None
        return control.Operand(matrix.chunks, sharing_set) if sharing_set and matrix else None

    def _receive_report(self, report: control.ShardReport) -> None:
        match report:
            case control.LiarCaught(exclusion):
                self._start_task(self._store_exclusion(exclusion))
            case control.BlockStored(assignment_id, result):
                self._start_task(self._update_job(assignment_id, lambda job: self._build_commit(job, result)))
            case control.PlanStalled(assignment_id, piece_count):
                self._start_task(
                    self._update_job(assignment_id, lambda job: self._build_stall(job, piece_count))
                )
            case control.PlanFailed(assignment_id):
                self._start_task(
                    self._update_job(assignment_id, lambda job: self._build_failure(job, report))
                )

    def _start_task(self, coroutine: Coroutine[Any, Any, None]) -> None:
        task = asyncio.create_task(coroutine)
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)

    async def _store_exclusion(self, exclusion: ExclusionRecord) -> None:
        while True:
            try:
                return await exclude_worker(self._catalog, exclusion)
            except ClusterUnavailableError as error:
                _logger.warning("exclusion_delayed", extra={"error": str(error)})
                await asyncio.sleep(_RETRY_DELAY_S)

    async def _update_job(self, assignment_id: str, build_writes: Callable[[JobRecord], Writes]) -> None:
        """Commit `build_writes(job)` under the assignment's fence, while the job runs its plan."""
        catalog = self._catalog
        while (running := self._by_assignment.get(assignment_id)) and running.fence == self._get_fence():
            job = catalog.get(JobRecord, running.job_id)
            if not (job and job.state == "running" and job.plan and job.plan.id == running.plan.id):
                return
            writes = build_writes(job)
            keys: list[RecordKey] = [*writes, (JobRecord, job.id)]
            expected = {key: catalog.get_revision(*key) for key in keys}
            try:
                if not writes or await catalog.transact({**expected, **running.fence}, writes):
                    return
            except ClusterUnavailableError as error:
                _logger.warning("commit_delayed", extra={"job_id": job.id, "error": str(error)})
                await asyncio.sleep(_RETRY_DELAY_S)

    def _build_commit(self, job: JobRecord, result: ResultRecord) -> Writes:
        name = job_records.get_result_name(result)
        if self._catalog.get(ResultRecord, name):
            return {}
        writes: Writes = {(ResultRecord, name): result}
        if job_records.covers_product(job, [*job_records.list_results(self._catalog, job), result]):
            writes[JobRecord, job.id] = job_records.build_succeeded_job(job)
        return writes

    def _build_stall(self, job: JobRecord, piece_count: int) -> Writes:
        """Ask for a smaller code, unless codes of this size still finish, and the workers are only busy."""
        assert job.plan
        code, since = job.plan.layout.code, time.monotonic() - _PROGRESS_TIMEOUT_S
        if piece_count < get_min_recovery_threshold(code.a_mask_count, code.b_mask_count) or any(
            threshold >= code.recovery_threshold and at > since
            for threshold, at in self._committed_at.items()
        ):
            return {}
        _logger.warning("plan_stalled", extra={"job_id": job.id, "piece_count": piece_count})
        return {(JobRecord, job.id): replace(job, state="queued", worker_limit=piece_count)}

    def _build_failure(self, job: JobRecord, report: control.PlanFailed) -> Writes:
        counters = Counters(rejected_piece_count=report.rejected_piece_count)
        counters.add(job.counters or Counters())
        job = replace(job, counters=counters)
        assert job.plan
        failure_count = job.check_failure_count + 1
        if failure_count < _MAX_PLAN_FAILURE_COUNT:
            job_update = replace(job, state="queued", check_failure_count=failure_count)
        else:
            job_update = job_records.build_failed_job(
                self._catalog, job, f"{failure_count} plans failed; the last: {report.cause}"
            )
        return {
            (JobRecord, job.id): job_update,
            (SharingSetRecord, job.plan.a_sharing_set_id): None,
            (SharingSetRecord, job.plan.b_sharing_set_id): None,
        }
