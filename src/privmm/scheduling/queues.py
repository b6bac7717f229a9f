"""The tasks of each worker: how they begin and end, and how many it should hold."""

import math
from dataclasses import dataclass, field

from privmm.protocol.commands import Cancel, Outbox
from privmm.protocol.specs import count_task_macs, get_piece_size
from privmm.scheduling import tuning
from privmm.scheduling.fleet import Fleet
from privmm.scheduling.shares import ShareTracker
from privmm.scheduling.state import Assignment, Cell, Timing
from privmm.scheduling.worker_set import NO_WORKERS, FleetWorker


@dataclass(eq=False)
class _Queue:
    cells: set[Cell] = field(default_factory=set)
    """Without express cells, which run beside the others."""
    max_length: int = 1
    service_s: float = 0.0


class TaskQueues:
    def __init__(self, fleet: Fleet, shares: ShareTracker, outbox: Outbox) -> None:
        self._fleet, self._shares, self._outbox = fleet, shares, outbox
        self._queues: dict[FleetWorker, _Queue] = {}
        self.idle = NO_WORKERS
        self.with_room = NO_WORKERS
        """The workers that should get another task."""

    def add_worker(self, worker: FleetWorker) -> None:
        self._queues[worker] = _Queue()
        self._update_sets(worker)

    def remove_worker(self, worker: FleetWorker) -> None:
        """The worker's tasks must have ended."""
        del self._queues[worker]
        self.idle -= worker.as_set
        self.with_room -= worker.as_set

    def add_task(self, cell: Cell, worker: FleetWorker, timing: Timing, now: float) -> None:
        """Record a task, and order the shares that the worker lacks. The caller sends the command."""
        shares, link_rate = self._shares, self._fleet.pace.link_bytes_per_second
        assignment = cell.assignments[worker] = self._estimate_task(cell, worker, timing, now)
        if not cell.job.is_express:
            queue = self._queues[worker]
            queue.max_length = _choose_queue_length(cell, worker, assignment)
            queue.cells.add(cell)
            queue.service_s += assignment.service_s
            assignment.expected_s = max(assignment.expected_s, queue.service_s)
            self._update_sets(worker)
        if worker not in cell.a.holders.held or worker not in cell.b.holders.held:
            shares.order_share(cell.a, worker.as_set, cell.job)
            shares.order_share(cell.b, worker.as_set, cell.job)
            if not cell.job.is_express:  # Express shares overtake the others.
                shard_bytes = shares.transit_bytes / len(self._fleet.live_shards)
                assignment.expected_s += shares.downlinks[worker].size_bytes / link_rate
                assignment.shard_s += shard_bytes / tuning.SHARD_BYTES_PER_SECOND
        cell.assigned |= worker.as_set
        cell.count_task(timing, 1)
        cell.check_at = min(cell.check_at, now + tuning.LATE_FACTOR * assignment.expected_s)
        if timing is Timing.TIMELY:
            cell.progressed_at = now

    def end_task(self, cell: Cell, worker: FleetWorker) -> Assignment:
        assignment, queue = cell.assignments.pop(worker), self._queues[worker]
        cell.count_task(assignment.timing, -1)
        if cell in queue.cells:
            queue.cells.remove(cell)
            queue.service_s -= assignment.service_s
            self._update_sets(worker)
        return assignment

    def revoke_task(self, cell: Cell, worker: FleetWorker) -> None:
        """End a task that cannot finish. The worker may get it again."""
        if worker in cell.assignments:
            self.end_task(cell, worker)
            cell.assigned -= worker.as_set
            self._outbox.send_to_workers([worker.key], Cancel(cell.task.cell_id))

    def cancel_tasks(self, cell: Cell) -> None:
        workers = list(cell.assignments)
        self._outbox.send_to_workers([worker.key for worker in workers], Cancel(cell.task.cell_id))
        for worker in workers:
            self.end_task(cell, worker)

    def set_overdue(self, worker: FleetWorker, is_overdue: bool) -> None:
        """No cell waits for an overdue worker. It holds one task at a time, with which it can recover."""
        for cell in self._queues[worker].cells if is_overdue else ():
            cell.set_timing(worker, Timing.OVERDUE)
        self._fleet.overdue = self._fleet.overdue.with_membership(worker, is_overdue)
        self._update_sets(worker)

    def _estimate_task(self, cell: Cell, worker: FleetWorker, timing: Timing, now: float) -> Assignment:
        pace, task = self._fleet.pace, cell.task
        piece_bytes = get_piece_size(task.a, task.b)
        share_bytes = sum(share.spec.packed_bytes for share in (cell.a, cell.b) if share not in cell.reused)
        stages_s = (
            count_task_macs(task.a, task.b) / pace.macs_per_second / pace.get_thread_count(worker),
            piece_bytes / pace.link_bytes_per_second,
            share_bytes / pace.link_bytes_per_second,
        )
        expected_s = sum(stages_s) + tuning.MESSAGE_LATENCY_S
        shard_s = (piece_bytes + share_bytes) * cell.recovery_threshold / tuning.SHARD_BYTES_PER_SECOND
        return Assignment(now, expected_s, expected_s, shard_s, max(stages_s), timing)

    def _update_sets(self, worker: FleetWorker) -> None:
        queue = self._queues[worker]
        max_length = 1 if worker in self._fleet.overdue else queue.max_length
        self.idle = self.idle.with_membership(worker, not queue.cells)
        self.with_room = self.with_room.with_membership(worker, len(queue.cells) < max_length)


def _choose_queue_length(cell: Cell, worker: FleetWorker, assignment: Assignment) -> int:
    """Return how many tasks keep the worker busy for the latency of one, as far as their shares fit."""
    a, b = cell.task.a, cell.task.b
    # All stripes use one share of side b.
    task_bytes = (
        get_piece_size(a, b) + a.resident_bytes + b.resident_bytes / cell.a.geometry.partition.range_count
    )
    busy_count = math.ceil((assignment.unqueued_s + assignment.shard_s) / assignment.service_s)
    fitting_count = int(tuning.QUEUE_MEMORY_FRACTION * worker.status.memory_bytes / task_bytes)
    return max(tuning.MIN_QUEUE_LENGTH, min(busy_count, fitting_count))
