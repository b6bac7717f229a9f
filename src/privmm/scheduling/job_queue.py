"""The order in which queued jobs start, chosen so that workers' caches hit. Each event costs O(log n)."""

import heapq
import itertools
import math
from collections import Counter, defaultdict
from collections.abc import Callable, Hashable, Iterator
from dataclasses import dataclass, field
from typing import NamedTuple

from privmm.coding.parameters import Layout
from privmm.planning.cost_model import FleetSummary

MAX_RUNNING_JOB_COUNT = 64
"""In each lane. Their shares are sent ahead, so this covers the jobs of a cohort and some of the next."""
_MAX_EXPRESS_MACS = 1 << 22
_MAX_EXPRESS_ENTRIES = 1 << 16


def get_size_class(shape: tuple[int, int, int]) -> int:
    """Jobs of a lower class run first. Class 0 is express, and each further one is 8 times as large."""
    rows, inner, columns = shape
    mac_count, entry_count = rows * inner * columns, max(rows * inner, inner * columns, rows * columns)
    if mac_count <= _MAX_EXPRESS_MACS and entry_count <= _MAX_EXPRESS_ENTRIES:
        return 0
    return 1 + int(math.log(max(1.0, mac_count / _MAX_EXPRESS_MACS), 8))


def should_group_by_b(layout: Layout, a_count: int, b_count: int, fleet: FleetSummary) -> bool:
    """Whether a grid of `a_count` by `b_count` matrices should pass over all As for each B.

    Otherwise it passes over all Bs for each A, and sends again what the caches do not hold.
    """
    a_bytes, b_bytes = layout.a.resident_bytes, layout.b.resident_bytes
    return (
        not layout.a.transposed
        and a_bytes + b_count * b_bytes > fleet.worker_cache_bytes
        and a_count * a_bytes + 2 * b_bytes <= fleet.worker_memory_bytes
    )


class Position(NamedTuple):
    """Jobs with the same input, by default the larger, run together. The requests that have it take turns."""

    size_class: int
    matrix_sequence: int
    job_index: int
    """Among the jobs of one request with that input."""
    request_sequence: int

    def get_group(self, interleave_count: int) -> tuple[int, ...]:
        return self.matrix_sequence, self.job_index // interleave_count, self.request_sequence


@dataclass
class _Request:
    sequence: int
    matrix_sequence: int
    indexes: Iterator[int]
    job_count: int = 0
    lender: "_Request | None" = None
    """The request that drew its `matrix_sequence`, if that is another."""
    lender_job_count: int = 0
    """When this request arrived."""
    class_job_counts: Counter[int] = field(default_factory=Counter)
    """`job_count` by size class."""


@dataclass
class _Matrix:
    lender: _Request | None = None
    """The request whose position new ones share, until it ends or one of them ends its jobs of a size class
    before any of the lender's. So no stream of requests keeps its position ahead of older jobs."""
    sequence: int = -1
    """Of the last lender."""
    first_index: int = 0
    """For a new request. It follows the jobs that have ended, so it does not starve an older request."""
    requests: dict[Hashable, _Request] = field(default_factory=dict)
    """Those that have a job in the queue."""


class _Lane(NamedTuple):
    size_class: int
    owner: Hashable
    is_reserved: bool = False
    retry_level: int = 0


@dataclass
class _Entry:
    position: Position
    lane: _Lane
    matrix_id: str
    request: Hashable
    is_running: bool = False
    is_reserved: bool = False
    retry_level: int = 0
    is_waiting: bool = False
    """Whether it is in its lane's heap."""


class JobQueue:
    """A lane is the jobs of one size class and one consumer. No lane waits for another's jobs to end."""

    def __init__(self) -> None:
        self._sequence = itertools.count()
        self._matrices: dict[str, _Matrix] = {}
        self._entries: dict[str, _Entry] = {}
        self._heaps = defaultdict[Hashable, list[tuple[Position, str]]](list)
        self._running_counts = Counter[Hashable]()

    def __contains__(self, run_id: str) -> bool:
        return run_id in self._entries

    def get_position(self, run_id: str) -> Position:
        return self._entries[run_id].position

    def add_job(
        self,
        run_id: str,
        shape: tuple[int, int, int],
        input_ids: tuple[str, str],
        request: Hashable,
        owner: Hashable,
        groups_by_b: bool = False,
    ) -> None:
        matrix_id, size_class = input_ids[groups_by_b or shape[0] < shape[2]], get_size_class(shape)
        matrix = self._matrices.setdefault(matrix_id, _Matrix())
        if request not in matrix.requests:
            sequence = next(self._sequence)
            if lender := matrix.lender:
                indexes = itertools.count(matrix.first_index)
                jobs = _Request(sequence, lender.sequence, indexes, 0, lender, lender.job_count)
            else:
                matrix.sequence, matrix.first_index = sequence, 0
                jobs = matrix.lender = _Request(sequence, sequence, itertools.count())
            matrix.requests[request] = jobs
        jobs = matrix.requests[request]
        jobs.job_count += 1
        jobs.class_job_counts[size_class] += 1
        position = Position(
            size_class,
            jobs.matrix_sequence if size_class else jobs.sequence,
            next(jobs.indexes),
            jobs.sequence,
        )
        self._entries[run_id] = _Entry(position, _Lane(size_class, owner), matrix_id, request)
        self.set_running(run_id, False)

    def remove_job(self, run_id: str) -> None:
        if entry := self._entries.get(run_id):
            self._count_running(entry, False)
            del self._entries[run_id]
            matrix = self._matrices[entry.matrix_id]
            jobs = matrix.requests[entry.request]
            jobs.job_count -= 1
            jobs.class_job_counts[entry.lane.size_class] -= 1
            if jobs.matrix_sequence == matrix.sequence:
                matrix.first_index = max(matrix.first_index, entry.position.job_index + 1)
            if not jobs.class_job_counts[entry.lane.size_class]:
                has_overtaken = jobs.lender is not None and jobs.lender.job_count == jobs.lender_job_count
                if has_overtaken and matrix.lender is jobs.lender:
                    matrix.lender = None
            if not jobs.job_count:
                del matrix.requests[entry.request]
                if matrix.lender is jobs:
                    matrix.lender = None
            if not matrix.requests:
                del self._matrices[entry.matrix_id]

    def mark_reserved(self, run_id: str) -> None:
        """Note that the job holds result space. If it stops, it waits in a lane of its own kind.

        The jobs that wait for that space may fill its first lane.
        """
        self._entries[run_id].is_reserved = True

    def mark_retried(self, run_id: str, is_repeated: bool) -> None:
        """First and repeated retries each have their own lane, since they could keep any lane full."""
        self._entries[run_id].retry_level = 1 + is_repeated

    def create_last_group(self) -> tuple[int, ...]:
        """Return a group that follows that of every job in the queue."""
        return (next(self._sequence),)

    def set_running(self, run_id: str, is_running: bool) -> None:
        """A job that is not running waits at its position."""
        entry = self._entries[run_id]
        self._count_running(entry, is_running)
        entry.is_waiting = not is_running
        if entry.is_waiting:
            entry.lane = entry.lane._replace(is_reserved=entry.is_reserved, retry_level=entry.retry_level)
            heap = self._heaps[entry.lane]
            heapq.heappush(heap, (entry.position, run_id))
            if len(heap) > 2 * len(self._entries) + MAX_RUNNING_JOB_COUNT:  # A full lane pops no stale item.
                heap[:] = sorted({item for item in heap if self._is_waiting_at(*item)})

    def suspend_job(self, run_id: str) -> None:
        """Take a job out of its lane until the next `set_running`."""
        self._count_running(self._entries[run_id], False)
        self._entries[run_id].is_waiting = False

    def promote_job(self, run_id: str, due_at: float = 0.0) -> None:
        """Move a job ahead of all but express jobs and promoted ones with an earlier `due_at`."""
        entry = self._entries[run_id]
        size_class, matrix_sequence, *rest = entry.position
        offset = (int(due_at) << 29) - (1 << 62)  # Negative, and within the int64 of a message.
        entry.position = Position(min(size_class, 1), matrix_sequence + offset, *rest)
        if entry.is_waiting:
            self.set_running(run_id, False)

    def iterate_startable_jobs(self, is_lane_ready: Callable[[str], bool]) -> Iterator[str]:
        """Suspend and yield the first jobs of each lane that has room. `is_lane_ready` gets its first job."""
        for lane, heap in sorted(self._heaps.items(), key=lambda item: item[1][0]):
            while heap and self._running_counts[lane] < MAX_RUNNING_JOB_COUNT:
                position, run_id = heap[0]
                is_current = self._is_waiting_at(position, run_id)
                if is_current and not is_lane_ready(run_id):
                    break
                heapq.heappop(heap)
                if not heap:
                    del self._heaps[lane]
                if is_current:
                    self._entries[run_id].is_waiting = False
                    yield run_id

    def _is_waiting_at(self, position: Position, run_id: str) -> bool:
        entry = self._entries.get(run_id)
        return entry is not None and entry.position == position and entry.is_waiting

    def _count_running(self, entry: _Entry, is_running: bool) -> None:
        self._running_counts[entry.lane] += is_running - entry.is_running
        entry.is_running = is_running
        if not self._running_counts[entry.lane]:
            del self._running_counts[entry.lane]
