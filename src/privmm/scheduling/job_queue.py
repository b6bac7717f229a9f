"""The order of jobs: fair queuing among clients, in turns during which the workers' caches hit.

A flow is one client's jobs of one size class. It runs in order of arrival, except that the jobs with the same
larger input form a turn. Each quantum of a turn gets a virtual finish time: its flow's previous one, or the
class's clock if that is later, plus its cost. The scheduler serves the earliest. Each event costs O(log n).
"""

import heapq
import itertools
import math
from collections import Counter, defaultdict
from collections.abc import Callable, Hashable, Iterator
from dataclasses import dataclass, field
from typing import NamedTuple

from privmm.coding.parameters import Layout, divide_up
from privmm.planning.cost_model import FleetSummary

MAX_RUNNING_JOB_COUNT = 64
"""In each lane, divided by the flows of its size class. Their shares are sent ahead, so this covers the jobs
of a cohort and some of the next. It is also the most jobs of a quantum."""
_MIN_EXPRESS_JOB_COUNT, _ENDS_PER_EXPRESS_JOB = 4, 8
"""An express job spends its time in the coordinators' queues, which know no priority. So whenever clients
compete, each lane may run only the first number, and one more after each so many jobs have ended."""
_MAX_REQUEST_COUNT = 1024
"""Of a size class. It replaces MAX_RUNNING_JOB_COUNT in that division for the first job of a request."""
_JOB_OVERHEAD_S = 0.005
"""The coordinators' time for any job, which a plan's estimate omits."""
LOCAL_MEMORY_FRACTION = 0.75
"""Of a worker's memory. The rest holds the stripes in use, and the shares in transit."""
_LOCAL_SKEW_FRACTION = 0.4
"""Of a job's blocks: from the start of the first job that advances with others until that of the last."""
_NOT_DUE = 1 << 62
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


def count_local_jobs(layout: Layout, fleet: FleetSummary) -> int:
    """Return how many consumers' jobs may advance together. Each needs its side b in a worker's memory."""
    room_bytes = min(
        LOCAL_MEMORY_FRACTION * fleet.worker_memory_bytes, fleet.worker_cache_bytes - layout.a.resident_bytes
    )
    return max(1, int(room_bytes // layout.b.resident_bytes))


class Position(NamedTuple):
    """The order in which the jobs of a lane start."""

    size_class: int
    due_at: int
    """_NOT_DUE until the job is promoted."""
    turn_sequence: int
    job_index: int


@dataclass
class _Quantum:
    finish_s: float
    job_cost_s: float
    unfinished_count: int


@dataclass
class _Turn:
    sequence: int
    request: Hashable
    job_count: int = 0
    closing_index: int = 0
    """That of the last job of `request`. Other requests join until this job or a later one has ended, so no
    stream of them keeps the turn ahead of older jobs."""
    quanta: dict[int, _Quantum] = field(default_factory=dict)
    """By job index // MAX_RUNNING_JOB_COUNT, once a job of it has a plan."""
    consumer_job_counts: Counter[Hashable] = field(default_factory=Counter)
    """In the order of the consumers' first jobs."""


@dataclass
class _Flow:
    job_count: int = 0
    finish_s: float = 0.0
    max_charged_sequence: int = 0
    open_turns: dict[str, _Turn] = field(default_factory=dict)
    """By matrix ID."""


@dataclass
class _SizeClass:
    flows: dict[str, _Flow] = field(default_factory=dict)
    """By the name of each client that has jobs."""
    max_finish_s: float = 0.0
    """Of the quanta that have been served."""
    clock_s: float = 0.0
    """`max_finish_s`, less the remaining cost of the quantum that was served last."""
    max_running_count: float = MAX_RUNNING_JOB_COUNT

    def get_lane_limit(self, is_bulk: bool) -> int:
        """Separate requests are paced by their own round trips, so a low limit would be a bottleneck."""
        max_count = self.max_running_count if is_bulk else MAX_RUNNING_JOB_COUNT
        total_count = MAX_RUNNING_JOB_COUNT if is_bulk else _MAX_REQUEST_COUNT
        return math.ceil(min(max_count, MAX_RUNNING_JOB_COUNT, total_count / max(1, len(self.flows))))


class _Lane(NamedTuple):
    size_class: int
    client_name: str
    consumer_id: Hashable
    is_reserved: bool = False
    retry_level: int = 0


@dataclass
class _Entry:
    position: Position
    lane: _Lane
    matrix_id: str
    turn: _Turn
    is_bulk: bool
    """Whether it follows another job of its request."""
    round_index: int
    """The number of its consumer's earlier jobs in the turn."""
    is_running: bool = False
    is_reserved: bool = False
    retry_level: int = 0
    is_waiting: bool = False
    """Whether it is in its lane's heap."""

    @property
    def quantum_index(self) -> int:
        return self.position.job_index // MAX_RUNNING_JOB_COUNT


class JobQueue:
    """A lane is the jobs of one flow and one consumer. No lane waits for another's jobs to end."""

    def __init__(self) -> None:
        self._sequence = itertools.count()
        self._classes = defaultdict[int, _SizeClass](_SizeClass)
        self._entries: dict[str, _Entry] = {}
        self._heaps = defaultdict[_Lane, list[tuple[Position, str]]](list)
        self._running_counts = Counter[_Lane]()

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
        consumer_id: Hashable,
        groups_by_b: bool = False,
        client_name: str = "",
        is_bulk: bool = True,
    ) -> None:
        matrix_id, size_class = input_ids[groups_by_b or shape[0] < shape[2]], get_size_class(shape)
        flow = self._classes[size_class].flows.setdefault(client_name, _Flow())
        flow.job_count += 1
        turn = flow.open_turns.get(matrix_id) or _Turn(next(self._sequence), request)
        if size_class:  # No share of an express job is sent ahead.
            flow.open_turns[matrix_id] = turn
        elif len(self._classes[0].flows) > 1:
            self._classes[0].max_running_count = _MIN_EXPRESS_JOB_COUNT
        if request == turn.request:
            turn.closing_index = turn.job_count
        position = Position(size_class, _NOT_DUE, turn.sequence, turn.job_count)
        turn.job_count += 1
        lane, round_index = _Lane(size_class, client_name, consumer_id), turn.consumer_job_counts[consumer_id]
        turn.consumer_job_counts[consumer_id] += 1
        self._entries[run_id] = _Entry(position, lane, matrix_id, turn, is_bulk, round_index)
        self.set_running(run_id, False)

    def remove_job(self, run_id: str) -> None:
        if not (entry := self._entries.pop(run_id, None)):
            return
        self._count_running(entry, False)
        size_class, turn = self._classes[entry.lane.size_class], entry.turn
        flow = size_class.flows[entry.lane.client_name]
        flow.job_count -= 1
        size_class.max_running_count += 1 / _ENDS_PER_EXPRESS_JOB
        if not flow.job_count:
            del size_class.flows[entry.lane.client_name]
        if flow.open_turns.get(entry.matrix_id) is turn and entry.position.job_index >= turn.closing_index:
            del flow.open_turns[entry.matrix_id]
        if quantum := turn.quanta.get(entry.quantum_index):
            quantum.unfinished_count = max(0, quantum.unfinished_count - 1)
            size_class.max_finish_s = max(size_class.max_finish_s, quantum.finish_s)
            size_class.clock_s = size_class.max_finish_s - quantum.unfinished_count * quantum.job_cost_s

    def assign_group(self, run_id: str, cost_s: float, interleave_count: int) -> tuple[int, ...]:
        """Return the job's priority in its size class. The first job of a quantum charges it to the flow.

        `cost_s` is the time of the job's plan at the measured speeds of the fleet.
        """
        entry = self._entries[run_id]
        turn, position = entry.turn, entry.position
        if not (quantum := turn.quanta.get(entry.quantum_index)):
            size_class, job_cost_s = self._classes[entry.lane.size_class], cost_s + _JOB_OVERHEAD_S
            flow = size_class.flows[entry.lane.client_name]
            job_count = min(
                MAX_RUNNING_JOB_COUNT, turn.job_count - MAX_RUNNING_JOB_COUNT * entry.quantum_index
            )
            flow.finish_s = max(flow.finish_s, size_class.clock_s) + job_count * job_cost_s
            is_late = turn.sequence < flow.max_charged_sequence and not turn.quanta
            finish_s = min([flow.finish_s, *(self._list_later_finish_times(entry) if is_late else ())])
            flow.max_charged_sequence = max(flow.max_charged_sequence, turn.sequence)
            quantum = turn.quanta[entry.quantum_index] = _Quantum(finish_s, job_cost_s, job_count)
        finish_us = int(1e6 * quantum.finish_s)
        return position.due_at, finish_us, turn.sequence, position.job_index // interleave_count

    def assign_priority(
        self, run_id: str, cost_s: float, interleave_count: int, block_count: int, local_job_count: int
    ) -> tuple[tuple[int, ...], int]:
        """Return the `group` and the `block_offset` of a job's JobSpec.

        A consumer on a coordinator's machine has a `local_job_count`: so many consumers' jobs advance
        together, so that each machine's shards have blocks of their own consumer to open. They start one
        after another, so that a worker reads the next side b from its disk while it has tasks for the others.
        """
        group, entry = self.assign_group(run_id, cost_s, interleave_count), self._entries[run_id]
        if local_job_count <= interleave_count:
            return group, 0
        consumer_ids = list(entry.turn.consumer_job_counts)
        subgroup_index, member_index = divmod(consumer_ids.index(entry.lane.consumer_id), local_job_count)
        # A consumer with one job fewer spreads its jobs over the turn, so that its machine never has none.
        job_counts = entry.turn.consumer_job_counts
        stride = (
            1
            + (job_counts[entry.lane.consumer_id] < max(job_counts.values()))
            / job_counts[entry.lane.consumer_id]
        )
        sequence = stride * entry.round_index * divide_up(len(consumer_ids), local_job_count) + subgroup_index
        skew = _LOCAL_SKEW_FRACTION * member_index / local_job_count
        return (*group[:-1], 0), int((sequence + skew) * block_count)

    def mark_reserved(self, run_id: str) -> None:
        """Note that the job holds result space. If it stops, it waits in a lane of its own kind.

        The jobs that wait for that space may fill its first lane.
        """
        self._entries[run_id].is_reserved = True

    def mark_retried(self, run_id: str, is_repeated: bool) -> None:
        """First and repeated retries each have their own lane, since they could keep any lane full."""
        self._entries[run_id].retry_level = 1 + is_repeated

    def create_last_group(self) -> tuple[int, ...]:
        """Return a group that follows those of `assign_group`."""
        return _NOT_DUE + 1, next(self._sequence)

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
        entry.position = entry.position._replace(
            size_class=min(entry.position.size_class, 1), due_at=int(due_at)
        )
        if entry.is_waiting:
            self.set_running(run_id, False)

    def iterate_startable_jobs(self, is_lane_ready: Callable[[str], bool]) -> Iterator[str]:
        """Suspend and yield the first jobs of each lane that has room. `is_lane_ready` gets its first job."""
        for lane, heap in sorted(self._heaps.items(), key=lambda item: item[1][0]):
            while heap:
                position, run_id = heap[0]
                is_current = self._is_waiting_at(position, run_id)
                if is_current and not (self._has_room(self._entries[run_id]) and is_lane_ready(run_id)):
                    break
                heapq.heappop(heap)
                if not heap:
                    del self._heaps[lane]
                if is_current:
                    self._entries[run_id].is_waiting = False
                    yield run_id

    def _list_later_finish_times(self, entry: _Entry) -> list[float]:
        """Other parts of a batch charge a consumer's later turns while it is absent. It keeps its order."""
        is_batch_job = entry.lane.consumer_id is not None and entry.lane.size_class > 0
        return [
            quantum.finish_s
            for other in (self._entries.values() if is_batch_job else ())
            if other.lane.consumer_id == entry.lane.consumer_id and other.turn.sequence > entry.turn.sequence
            if other.lane.size_class == entry.lane.size_class  # Each class has its own clock.
            for quantum in other.turn.quanta.values()
        ]

    def _has_room(self, entry: _Entry) -> bool:
        max_count = self._classes[entry.lane.size_class].get_lane_limit(entry.is_bulk)
        return self._running_counts[entry.lane] < max_count

    def _is_waiting_at(self, position: Position, run_id: str) -> bool:
        entry = self._entries.get(run_id)
        return entry is not None and entry.position == position and entry.is_waiting

    def _count_running(self, entry: _Entry, is_running: bool) -> None:
        self._running_counts[entry.lane] += is_running - entry.is_running
        entry.is_running = is_running
        if not self._running_counts[entry.lane]:
            del self._running_counts[entry.lane]
