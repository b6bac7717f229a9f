"""Turns a queued job and the fleet's telemetry into a Plan and its sharing sets."""

import math
import secrets
import time
from collections.abc import Iterable, Sequence
from typing import NamedTuple

import xxhash

from privmm.chunks.format import get_item_size
from privmm.coding.masks import draw_keys
from privmm.coding.parameters import Partition
from privmm.coordinator.context import Context
from privmm.coordinator.control import job_records
from privmm.coordinator.shard import control
from privmm.field.primes import count_primes
from privmm.metadata.access_records import get_policy
from privmm.metadata.records import (
    CoordinatorRecord,
    ExclusionRecord,
    JobRecord,
    MatrixRecord,
    Plan,
    SharingSetRecord,
)
from privmm.planning import planner
from privmm.planning.cost_model import Fleet
from privmm.scheduling.stripe_scheduler import get_median_rate

_MAX_EXPRESS_MACS = 1 << 22
_MAX_EXPRESS_ENTRIES = 1 << 16
_SIZE_CLASS_FACTOR = 8
_CLASS_PRIORITY_STEP = 1e10
_DEFAULT_MACS_PER_SECOND = 5e10
_DEFAULT_LINK_BYTES_PER_SECOND = 2.5e8
_MIN_REMAINING_LIFETIME = 0.25
MAX_BATCH_JOB_COUNT = 72


class FleetState(NamedTuple):
    fleet: Fleet
    shards: list[str]
    """The shards that take jobs of any size."""
    express_shards: list[str]
    cache_bytes: int
    """A worker's memory or disk for shares, whichever is larger."""


class Reuse(NamedTuple):
    a_count: int
    b_count: int
    job_count: int


def get_size_class(job: JobRecord) -> int:
    """Jobs of a lower class run first. Class 0 is express."""
    rows, inner, columns = job.shape
    mac_count = rows * inner * columns
    if (
        mac_count <= _MAX_EXPRESS_MACS
        and max(rows * inner, inner * columns, rows * columns) <= _MAX_EXPRESS_ENTRIES
    ):
        return 0
    return 1 + int(math.log(max(1.0, mac_count / _MAX_EXPRESS_MACS), _SIZE_CLASS_FACTOR))


def get_plan_class(plan: Plan) -> int:
    return int(plan.priority // _CLASS_PRIORITY_STEP)


def estimate_rate(rates: Iterable[float], default: float) -> float:
    """Return the median of the measured rates, rounded so that similar fleets get the same plan."""
    median = get_median_rate(rates)
    return 2.0 ** (round(2 * math.log2(median)) / 2) if median else default


def _estimate_capacity(sizes: Iterable[int]) -> int:
    """Return a size that most workers have, and that the liars alone cannot lower."""
    ordered = sorted(sizes)
    return ordered[len(ordered) // 5] if ordered else 0


def measure_fleet(context: Context) -> FleetState:
    excluded = context.catalog.get_all(ExclusionRecord)
    workers = [worker for name, worker in context.get_telemetry().workers.items() if name not in excluded]
    coordinators = list(context.catalog.get_all(CoordinatorRecord).values())
    active_shards = control.list_active_shards(coordinators)
    reserved = {control.get_shard_name(record, 0) for record in coordinators if record.has_express_shard}
    shards = [shard for shard in active_shards if shard not in reserved]
    fleet = Fleet(
        usable_count=len({worker.point for worker in workers}),
        excluded_count=len(excluded),
        macs_per_second=estimate_rate((w.macs_per_second for w in workers), _DEFAULT_MACS_PER_SECOND),
        link_bytes_per_second=estimate_rate(
            (w.link_bytes_per_second for w in workers), _DEFAULT_LINK_BYTES_PER_SECOND
        ),
        worker_memory_bytes=_estimate_capacity(worker.memory_bytes for worker in workers),
        shard_count=len(shards),
        shard_memory_bytes=context.config.shard_memory_bytes,
    )
    cache_bytes = _estimate_capacity(max(w.memory_bytes, w.disk_bytes) for w in workers)
    return FleetState(fleet, shards, [shard for shard in active_shards if shard in reserved], cache_bytes)


def list_express_shards(state: FleetState, running_plans: Iterable[Plan]) -> list[str]:
    """Return the shards for an express job: those that serve no large job, or all if every shard does."""
    busy_shards = {shard for plan in running_plans if not plan.is_express for shard in plan.shards}
    return [s for s in state.express_shards + state.shards if s not in busy_shards] or state.shards


class JobPlanner:
    def __init__(self, context: Context) -> None:
        self._config, self._catalog = context.config, context.catalog
        self._next_shard_index = 0

    def get_inputs(self, job: JobRecord) -> tuple[MatrixRecord, MatrixRecord]:
        matrices = self._catalog.get_all(MatrixRecord)
        return matrices[job.a_id], matrices[job.b_id]

    def get_min_worker_count(self, job: JobRecord) -> int:
        return planner.get_min_recovery_threshold(*map(self._get_mask_count, self.get_inputs(job)))

    def plan_job(
        self,
        job: JobRecord,
        size_class: int,
        state: FleetState,
        reuse: Reuse,
        sets: Sequence[SharingSetRecord],
    ) -> tuple[Plan, list[SharingSetRecord]]:
        """Return a plan and its new sharing sets. `sets` are the existing ones of the job's inputs."""
        now, (left, right) = time.time(), self.get_inputs(job)
        stores_masks = get_policy(self._catalog).entropy_device is not None
        sets = [
            record
            for record in sets
            if record.expires_at - now > _MIN_REMAINING_LIFETIME * self._config.sharing_lifetime_s
            and bool(record.chunks)
            == (stores_masks and record.partition.code.get_mask_count(record.partition.side) > 0)
        ]

        def build_factor(matrix: MatrixRecord, is_left: bool, reuse_count: int) -> planner.Factor:
            cached = (
                s.partition
                for s in sets
                if s.matrix_id == matrix.id and s.partition.is_left_factor == is_left
            )
            width, item_size = matrix.shape[0 if is_left else 1], get_item_size(matrix.value_bits)
            return planner.Factor(width, item_size, self._get_mask_count(matrix), reuse_count, tuple(cached))

        has_results = bool(job_records.list_results(self._catalog, job))
        problem = planner.Problem(
            left=build_factor(left, True, reuse.a_count),
            right=build_factor(right, False, reuse.b_count),
            inner=job.shape[1],
            prime_count=count_primes(job.shape[1] << left.value_bits + right.value_bits - 2),
            job_count=min(max(reuse), MAX_BATCH_JOB_COUNT),  # Announced uses are part of the batch.
            stores_masks=stores_masks,
            previous=job.plan.layout if job.plan and has_results else None,
            min_stripe_count=1 if has_results else self._count_stripes_after_expiry(job.plan, now),
        )
        choice = planner.plan_product(problem, state.fleet)
        new_sets: list[SharingSetRecord] = []

        def get_set_id(partition: Partition) -> str:
            matrix_id = (left if partition.is_left_factor else right).id
            for record in sets:
                if (record.matrix_id, record.partition) == (matrix_id, partition):
                    return record.id
            expires_at, keys = now + self._config.sharing_lifetime_s, draw_keys(partition.sharing_count)
            new_sets.append(
                SharingSetRecord(
                    id=secrets.token_hex(16),
                    matrix_id=matrix_id,
                    partition=partition,
                    expires_at=expires_at,
                    keys=keys,
                )
            )
            return new_sets[-1].id

        a_set_id = get_set_id(choice.layout.a)
        plan = Plan(
            id=secrets.token_hex(8),
            layout=choice.layout,
            a_sharing_set_id=a_set_id,
            b_sharing_set_id=get_set_id(choice.layout.b),
            shards=self._choose_shards(state.shards, choice, a_set_id),
            priority=size_class * _CLASS_PRIORITY_STEP + now,
            is_express=size_class == 0,
            prefetch_a=choice.prefetch_a,
            prefetch_b=choice.prefetch_b,
            reason=choice.reason,
        )
        return plan, new_sets

    def _count_stripes_after_expiry(self, plan: Plan | None, now: float) -> int:
        """If sharings expired before any stripe finished, the next plan needs shorter stripes."""
        lifetime_s = _MIN_REMAINING_LIFETIME * self._config.sharing_lifetime_s
        has_expired = plan is not None and now - plan.priority % _CLASS_PRIORITY_STEP > lifetime_s
        return 4 * plan.layout.a.range_count if plan and has_expired else 1

    def _get_mask_count(self, matrix: MatrixRecord) -> int:
        return 0 if matrix.public else get_policy(self._catalog).collusion_threshold

    def _choose_shards(self, shards: list[str], choice: planner.Choice, a_set_id: str) -> tuple[str, ...]:
        """Keep stripes with the shards that hold their projections, unless a batch needs the other shards."""
        block_count = choice.layout.block_count
        is_worker_limited = block_count >= max(len(shards) / 2, 2 * choice.busy_shard_count)
        if is_worker_limited or block_count > len(shards) * 3 // 4:
            first = xxhash.xxh3_64_intdigest(a_set_id.encode())
        else:
            first = self._next_shard_index
            self._next_shard_index += block_count
        return tuple(shards[(first + index) % len(shards)] for index in range(min(block_count, len(shards))))
