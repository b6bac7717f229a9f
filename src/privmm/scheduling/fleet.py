"""The scheduler's record of workers and shards. A set of workers is an integer mask, with a bit for each."""

import itertools
import math
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field
from functools import cached_property
from typing import NamedTuple

from privmm.planning.cost_model import FleetSummary
from privmm.planning.memory import CELL_MEMORY_FRACTION
from privmm.protocol.specs import WorkerStatus

SHARD_BYTES_PER_SECOND = 5e8
"""The nominal rate at which one shard sends shares or receives pieces."""
_DEFAULT_MACS_PER_SECOND = 5e10
_DEFAULT_LINK_BYTES_PER_SECOND = 2.5e8
_THREAD_QUANTILES = (0.11, 0.15, 0.25, 0.35, 0.45, 0.55, 0.65, 0.75, 0.85, 0.89)
"""One for each tenth of the fleet. The outer two are out of the reach of a tenth that misreports."""


@dataclass(eq=False)
class Worker:
    key: str
    """Names one process of one identity."""
    index: int
    status: WorkerStatus

    @cached_property
    def bit(self) -> int:
        return 1 << self.index


@dataclass(eq=False)
class Shard:
    name: str
    memory_bytes: int
    worker_keys: set[str] = field(default_factory=set)
    """The workers with a data connection to it."""
    workers: int = 0
    is_responsive: bool = True
    reserved_bytes: int = 0
    cell_count: int = 0
    queued_bytes: int = 0
    """The shares that it has yet to send: its last report, and the orders since."""

    @property
    def capacity_bytes(self) -> float:
        return CELL_MEMORY_FRACTION * self.memory_bytes


class Pace(NamedTuple):
    """Quantiles of what the workers report, which a tenth of them cannot move far."""

    macs_per_second: float
    """Of one thread at full speed."""
    link_bytes_per_second: float
    memory_bytes: int
    cache_bytes: int
    thread_counts: tuple[int, ...]

    def get_thread_count(self, worker: Worker) -> int:
        return min(max(worker.status.thread_count, self.thread_counts[0]), self.thread_counts[-1])


def measure_pace(statuses: Sequence[WorkerStatus]) -> Pace:
    def get_quantile(values: list[float], fraction: float, default: float) -> float:
        """`values` have been measured. If they are few, a tenth of the fleet could set the quantile."""
        return sorted(values)[int(fraction * len(values))] if 3 * len(values) > len(statuses) else default

    speeds = [item.macs_per_second / item.thread_count for item in statuses if item.macs_per_second >= 1]
    link_speeds = [item.link_bytes_per_second for item in statuses if item.link_bytes_per_second >= 1]
    thread_counts = [float(item.thread_count) for item in statuses]
    quantiles = tuple(int(get_quantile(thread_counts, fraction, 1)) for fraction in _THREAD_QUANTILES)
    return Pace(
        get_quantile(speeds, 0.7, _DEFAULT_MACS_PER_SECOND),
        get_quantile(link_speeds, 0.7, _DEFAULT_LINK_BYTES_PER_SECOND),
        int(get_quantile([item.memory_bytes for item in statuses], 0.2, 0)),
        int(get_quantile([max(item.memory_bytes, item.disk_bytes) for item in statuses], 0.2, 0)),
        quantiles if quantiles[0] < quantiles[-1] else quantiles[:1],
    )


def summarize_fleet(
    pace: Pace, usable_count: int, excluded_count: int, shard_count: int, shard_memory_bytes: int
) -> FleetSummary:
    """Return what the planner needs. Speeds are rounded, so that similar fleets get the same plan."""
    macs_per_second, link_bytes_per_second = (2.0 ** (round(2 * math.log2(rate)) / 2) for rate in pace[:2])
    return FleetSummary(
        usable_count,
        excluded_count,
        macs_per_second,
        link_bytes_per_second,
        pace.memory_bytes,
        shard_count,
        shard_memory_bytes,
        pace.thread_counts,
        pace.cache_bytes,
    )


class Fleet:
    def __init__(self) -> None:
        self.workers: dict[str, Worker] = {}
        self.shards: dict[str, Shard] = {}
        self.live_shards: list[Shard] = []
        """Those that answer, and that the workers reach. Neighbours are on different coordinators."""
        self.usable = 0
        """The workers that reach every live shard, and are not draining."""
        self.overdue = 0
        """The workers that count for nothing until they deliver a piece in time."""
        self.late = 0
        """The workers that have had a late task since their last piece."""
        self.pace = measure_pace([])
        self._slots: list[Worker | None] = []
        self._fitting: dict[int, int] = {}

    def add_worker(self, key: str, status: WorkerStatus) -> Worker:
        if len(self.workers) == len(self._slots):
            self._slots.append(None)
        worker = self.workers[key] = Worker(key, self._slots.index(None), status)
        self._slots[worker.index] = worker
        for shard in self.shards.values():
            shard.workers |= worker.bit if key in shard.worker_keys else 0
        return worker

    def remove_worker(self, worker: Worker) -> None:
        del self.workers[worker.key]
        self._slots[worker.index] = None
        self.usable &= ~worker.bit
        self.overdue &= ~worker.bit
        self.late &= ~worker.bit
        for shard in self.shards.values():
            shard.workers &= ~worker.bit

    def update_membership(self) -> list[Shard]:
        """Derive `live_shards`, `usable` and `pace`. Return the shards that are live no more."""
        responsive = [shard for shard in self.shards.values() if shard.is_responsive]
        best_count = max((shard.workers.bit_count() for shard in responsive), default=0)
        previous = self.live_shards
        self.live_shards = sorted(
            (s for s in responsive if s.workers.bit_count() >= best_count * (0.5 if s in previous else 0.9)),
            key=lambda shard: shard.name.rpartition("/")[::-1],
        )
        self.usable = sum(
            w.bit for w in self.workers.values() if self.live_shards and not w.status.is_draining
        )
        for shard in self.live_shards:
            self.usable &= shard.workers
        self.pace = measure_pace([worker.status for worker in self.workers.values()])
        self._fitting.clear()
        return [shard for shard in previous if shard not in self.live_shards]

    def find_fitting_workers(self, size_bytes: int) -> int:
        """Return the usable workers whose memory holds `size_bytes`."""
        if size_bytes not in self._fitting:
            workers = self.workers.values()
            self._fitting[size_bytes] = sum(w.bit for w in workers if w.status.memory_bytes >= size_bytes)
        return self._fitting[size_bytes] & self.usable

    def iterate_workers(self, mask: int, first_index: int = 0) -> Iterator[Worker]:
        """Yield the workers of `mask` from `first_index` on, and then those before it."""
        for part in (mask >> first_index << first_index, mask & ((1 << first_index) - 1)):
            while part:
                bit = part & -part
                part ^= bit
                worker = self._slots[bit.bit_length() - 1]
                assert worker
                yield worker

    def list_keys(self, mask: int) -> list[str]:
        return [worker.key for worker in self.iterate_workers(mask)]

    def take_workers(self, masks: Sequence[int], count: int) -> int:
        """Return at most `count` workers: those of the earliest masks, and then of the lowest indexes."""
        taken = 0
        for mask in masks:
            workers = itertools.islice(self.iterate_workers(mask & ~taken), count - taken.bit_count())
            taken |= sum(worker.bit for worker in workers)
        return taken
