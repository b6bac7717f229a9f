"""The tasks of each worker: how they begin and end, and how many it should hold."""

import math
from collections.abc import Iterable
from dataclasses import dataclass, field

from privmm.protocol.commands import Cancel, Outbox
from privmm.protocol.messages import MIN_GRANTED_BYTES
from privmm.protocol.specs import count_task_macs
from privmm.scheduling import tuning
from privmm.scheduling.fleet import Fleet
from privmm.scheduling.shares import ShareTracker
from privmm.scheduling.state import Assignment, Cell, CellState, Timing
from privmm.scheduling.worker_set import NO_WORKERS, FleetWorker, WorkerSet


@dataclass(eq=False)
class _Queue:
    cells: set[Cell] = field(default_factory=set)
    """Without express cells, which run beside the others."""
    early_cells: set[Cell] = field(default_factory=set)
    """Those of `cells` that are early. They have no deadline, so they must never keep out another task."""
    express_times_s: dict[Cell, float] = field(default_factory=dict)
    """The service time of each express task that is not overdue, where the workers are the limit."""
    max_length: int = 1
    service_s: float = 0.0
    held_cells: set[Cell] = field(default_factory=set)
    """Those whose pieces the worker claims to have finished. They have left `cells`."""
    retained_cells: set[Cell] = field(default_factory=set)
    """Those whose pieces it has pushed to collectors, and keeps until a Cancel in case one of them fails."""
    held_bytes: int = 0
    """Of the pieces of `held_cells` and `retained_cells`."""
    credit_count: int = 0
    """Its verified pieces since it was last overdue. A claim is unverified, so it may have no more claims."""

    def remove_cell(self, cell: Cell, assignment: Assignment) -> None:
        self.cells.remove(cell)
        self.early_cells.discard(cell)
        self.service_s -= assignment.service_s

    def remove_retained_cell(self, cell: Cell) -> None:
        self.held_bytes -= cell.piece_bytes if cell in self.retained_cells else 0
        self.retained_cells.discard(cell)

    def has_memory(self, worker: FleetWorker) -> bool:
        return self.held_bytes < tuning.HELD_PIECE_MEMORY_FRACTION * worker.status.memory_bytes

    def may_hold_piece(self, worker: FleetWorker) -> bool:
        return self.has_memory(worker) and len(self.held_cells) < self.credit_count


class TaskQueues:
    def __init__(self, fleet: Fleet, shares: ShareTracker, outbox: Outbox) -> None:
        self._fleet, self._shares, self._outbox = fleet, shares, outbox
        self._queues: dict[FleetWorker, _Queue] = {}
        self.idle = NO_WORKERS
        self.with_room = NO_WORKERS
        """The workers that should get another task."""
        self.may_run_ahead = NO_WORKERS
        """The workers that should get another early task."""
        self.without_express_room = NO_WORKERS
        """The workers whose express tasks last until the next could arrive."""
        self._round_trip_s: float | None = None
        """The least latency of an express task beyond its service time. A slow worker cannot raise it."""

    @property
    def is_fleet_idle(self) -> bool:
        return len(self.idle) > tuning.IDLE_FLEET_FRACTION * len(self._queues)

    def add_worker(self, worker: FleetWorker) -> None:
        self._queues[worker] = _Queue()
        self._update_sets(worker)

    def remove_worker(self, worker: FleetWorker) -> None:
        """The worker's tasks must have ended."""
        del self._queues[worker]
        self.idle -= worker.as_set
        self.with_room -= worker.as_set
        self.may_run_ahead -= worker.as_set
        self.without_express_room -= worker.as_set

    def add_task(self, cell: Cell, worker: FleetWorker, timing: Timing, now: float) -> None:
        """Record a task, and order the shares that the worker lacks. The caller sends the command."""
        shares, link_rate = self._shares, self._fleet.pace.link_bytes_per_second
        assignment = cell.assignments[worker] = self._estimate_task(cell, worker, timing, now)
        (queue := self._queues[worker]).remove_retained_cell(cell)
        if not cell.job.is_express:
            queue.max_length = _choose_queue_length(cell, worker, assignment)
            queue.cells.add(cell)
            if cell.state is CellState.EARLY:
                queue.early_cells.add(cell)
            queue.service_s += assignment.service_s
            assignment.expected_s = max(assignment.expected_s, queue.service_s)
            self._update_sets(worker)
        elif cell.job.spec.limit != "trusted":
            queue.express_times_s[cell] = assignment.service_s
            assignment.expected_s = max(assignment.expected_s, self._update_express_room(worker))
        if worker not in cell.a.holders.held or worker not in cell.b.holders.held:
            assignment.needs_shares = True
            shares.order_share(cell.a, worker.as_set, cell.job)
            shares.order_share(cell.b, worker.as_set, cell.job)
            if not cell.job.is_express:  # Express shares overtake the others.
                shard_bytes = shares.transit_bytes / len(self._fleet.live_shards)
                assignment.expected_s += shares.downlinks[worker].size_bytes / link_rate
                assignment.shard_s += shard_bytes / self._fleet.shard_bytes_per_second
        cell.assigned |= worker.as_set
        cell.count_task(timing, 1)
        cell.check_at = min(cell.check_at, now + tuning.LATE_FACTOR * assignment.expected_s)
        if timing is Timing.TIMELY:
            cell.progressed_at = now

    def repeat_tasks(self, cell: Cell, workers: WorkerSet, now: float) -> None:
        """Those of `workers` that have retained their pieces need no room in their queues."""
        authors = [w for w in self._fleet.iterate_workers(workers) if cell in self._queues[w].retained_cells]
        for worker in authors:
            self.add_task(cell, worker, Timing.TIMELY, now)
        self._outbox.send_to_workers([worker.key for worker in authors], cell.task)

    def hold_piece(self, cell: Cell, worker: FleetWorker) -> None:
        """Give the worker's place in its queue to another task, while the piece waits for a shard."""
        queue = self._queues[worker]
        # An early task was within the limits when it was assigned.
        if cell in queue.early_cells or (cell in queue.cells and queue.may_hold_piece(worker)):
            cell.assignments[worker].is_held = True
            queue.remove_cell(cell, cell.assignments[worker])
            queue.held_cells.add(cell)
            queue.held_bytes += cell.piece_bytes
            self._update_sets(worker)

    def retain_piece(self, cell: Cell, worker: FleetWorker) -> None:
        """A worker without the memory drops its pushed piece, and computes it again if a collector fails."""
        if cell in (queue := self._queues[worker]).retained_cells:
            return
        if queue.has_memory(worker):
            queue.retained_cells.add(cell)
            queue.held_bytes += cell.piece_bytes
            self._update_sets(worker)
        else:
            self._outbox.send_to_workers([worker.key], Cancel(cell.task.cell_id), is_urgent=False)

    def release_pieces(self, cell: Cell) -> None:
        workers = dict.fromkeys(filter(None, map(self._fleet.find_author, cell.author_points)))
        if authors := [worker for worker in workers if cell in self._queues[worker].retained_cells]:
            self._outbox.send_to_workers([w.key for w in authors], Cancel(cell.task.cell_id), is_urgent=False)
        for worker in authors:
            self._queues[worker].remove_retained_cell(cell)
            self._update_sets(worker)

    def add_credit(self, worker: FleetWorker) -> None:
        self._queues[worker].credit_count += 1
        self._update_sets(worker)

    def start_delivery(self, cell: Cell, now: float) -> None:
        """The cell's shard now takes pieces. Tasks that were assigned early are timed from now on."""
        keys: dict[bool, list[str]] = {False: [], True: []}
        for worker, assignment in cell.assignments.items():
            queue, assignment.assigned_at = self._queues[worker], now
            queue.early_cells.discard(cell)
            self._update_sets(worker)
            # A worker with a deep queue soon gets more tasks, and such a collected cell lasts seconds.
            is_urgent = len(queue.cells) < tuning.DISK_READ_TASK_COUNT or not (
                cell.task.is_collected and cell.task.b.resident_bytes >= tuning.MIN_PRELOAD_BYTES
            )
            assignment.expected_s += 0 if is_urgent else tuning.MAX_COMMAND_DELAY_S
            keys[is_urgent].append(worker.key)
        for is_urgent, worker_keys in keys.items():
            self._outbox.send_to_workers(worker_keys, cell.task, is_urgent)

    def revoke_early_tasks(self, worker: FleetWorker) -> None:
        queue = self._queues[worker]
        for cell in [cell for cell in queue.cells | queue.held_cells if cell.state is CellState.EARLY]:
            self.revoke_task(cell, worker)

    def end_task(self, cell: Cell, worker: FleetWorker) -> Assignment:
        assignment, queue = cell.assignments.pop(worker), self._queues[worker]
        cell.count_task(assignment.timing, -1)
        if cell in queue.cells:
            queue.remove_cell(cell, assignment)
        elif assignment.is_held:
            queue.held_cells.remove(cell)
            queue.held_bytes -= cell.piece_bytes
        self.free_express_room(cell, worker)
        self._update_sets(worker)
        return assignment

    def record_round_trip(self, duration_s: float) -> None:
        if self._round_trip_s is None or duration_s < self._round_trip_s:
            self._round_trip_s = duration_s

    def free_express_room(self, cell: Cell, worker: FleetWorker) -> None:
        if self._queues[worker].express_times_s.pop(cell, None) is not None:
            self._update_express_room(worker)

    def revoke_task(self, cell: Cell, worker: FleetWorker) -> None:
        """End a task that cannot finish. The worker may get it again."""
        if worker in cell.assignments:
            self.end_task(cell, worker)
            cell.assigned -= worker.as_set
            self._outbox.send_to_workers([worker.key], Cancel(cell.task.cell_id))

    def record_interruption(self, worker: FleetWorker) -> None:
        """The worker has given up work. No cell waits for one that does so repeatedly."""
        worker.history.interruption_count += 1
        self.restore_penalty(worker)

    def restore_penalty(self, worker: FleetWorker) -> None:
        if worker.history.is_unreliable and self._fleet.may_blame_worker():
            self.set_overdue(worker, True)

    def cancel_tasks(self, cell: Cell) -> None:
        workers = list(cell.assignments)
        self._outbox.send_to_workers([worker.key for worker in workers], Cancel(cell.task.cell_id))
        for worker in workers:
            self.end_task(cell, worker)

    def set_overdue(self, worker: FleetWorker, is_overdue: bool) -> None:
        """No cell waits for an overdue worker. It holds one task at a time, with which it can recover."""
        if is_overdue:
            self.revoke_early_tasks(worker)
            queue = self._queues[worker]
            queue.credit_count = 0
            for cell in queue.cells | queue.held_cells:
                cell.set_timing(worker, Timing.OVERDUE)
        self._fleet.overdue = self._fleet.overdue.with_membership(worker, is_overdue)
        self._update_sets(worker)

    def validate_state(self, cells: Iterable[Cell]) -> None:
        """Assert that the queues hold the assignments of `cells`, and no others."""
        assigned = {worker: set[Cell]() for worker in self._fleet.workers.values()}
        assert self._queues.keys() == assigned.keys()
        for cell in cells:
            for worker in cell.assignments:
                assigned[worker].add(cell)
        for worker, queue in self._queues.items():
            queued_cells = queue.cells | queue.held_cells
            assert queued_cells | queue.express_times_s.keys() <= assigned[worker], worker.key
            assert all(cell.job.is_express for cell in assigned[worker] - queued_cells), worker.key
            assert queue.held_cells == {c for c in queued_cells if c.assignments[worker].is_held}, worker.key
            assert queue.early_cells == {c for c in queue.cells if c.state is not CellState.RECEIVING}, (
                worker.key
            )
            assert all(cell.state is not CellState.CLOSED for cell in queue.retained_cells), worker.key
            sizes = (cell.piece_bytes for cell in (*queue.held_cells, *queue.retained_cells))
            assert queue.held_bytes == sum(sizes), worker.key
        assert self.idle == WorkerSet.from_workers(w for w, queue in self._queues.items() if not queue.cells)
        registered = WorkerSet.from_workers(self._queues)
        assert not (self.with_room | self.may_run_ahead | self.without_express_room) - registered

    def _estimate_task(self, cell: Cell, worker: FleetWorker, timing: Timing, now: float) -> Assignment:
        pace, task = self._fleet.pace, cell.task
        piece_bytes = cell.piece_bytes
        share_bytes = sum(share.spec.packed_bytes for share in (cell.a, cell.b) if share not in cell.reused)
        stages_s = (
            count_task_macs(task.a, task.b) / pace.macs_per_second / pace.get_thread_count(worker),
            piece_bytes / pace.link_bytes_per_second,
            share_bytes / pace.link_bytes_per_second,
        )
        expected_s = sum(stages_s) + tuning.MESSAGE_LATENCY_S
        shard_s = (piece_bytes + share_bytes) * cell.recovery_threshold / self._fleet.shard_bytes_per_second
        service_s = max(stages_s)
        if cell.job.is_express:  # No share is sent ahead, but only the first task that uses one downloads it.
            missing = (share for share in (cell.a, cell.b) if worker not in share.holders.held_or_pending)
            missing_bytes = sum(share.spec.packed_bytes for share in missing)
            service_s = max(*stages_s[:2], missing_bytes / pace.link_bytes_per_second)
        count = worker.history.interruption_count
        return Assignment(now, expected_s, expected_s, shard_s, service_s, timing, count)

    def _update_express_room(self, worker: FleetWorker) -> float:
        """Return the service time of the worker's express tasks."""
        times_s = self._queues[worker].express_times_s
        total_s = sum(times_s.values())
        max_total_s = max(tuning.EXPRESS_QUEUE_S, self._round_trip_s or 0.0)
        queued_s = total_s - next(iter(times_s.values()), 0.0)  # The next task is ordered as the first ends.
        is_full = (
            total_s > max_total_s and queued_s > tuning.EXPRESS_ROUND_TRIP_COUNT * self._fleet.round_trip_s
        )
        self.without_express_room = self.without_express_room.with_membership(worker, is_full)
        return total_s

    def _update_sets(self, worker: FleetWorker) -> None:
        queue = self._queues[worker]
        max_length = 1 if worker in self._fleet.overdue else queue.max_length
        self.idle = self.idle.with_membership(worker, not queue.cells)
        has_room = len(queue.cells) - len(queue.early_cells) < max_length
        self.with_room = self.with_room.with_membership(worker, has_room)
        may_run_ahead = len(queue.cells) < max_length and queue.may_hold_piece(worker)
        self.may_run_ahead = self.may_run_ahead.with_membership(worker, may_run_ahead)


def _choose_queue_length(cell: Cell, worker: FleetWorker, assignment: Assignment) -> int:
    """Return how many tasks keep the worker busy for the latency of one, as far as their shares fit."""
    a, b = cell.task.a, cell.task.b
    # All stripes use one share of side b.
    task_bytes = (
        cell.piece_bytes + a.resident_bytes + b.resident_bytes / cell.a.geometry.partition.range_count
    )
    # A piece that the worker reports as held leaves the queue before it waits for the shard.
    is_held = cell.may_hold_pieces and (
        cell.state is CellState.EARLY or cell.piece_bytes >= MIN_GRANTED_BYTES
    )
    latency_s = assignment.unqueued_s + (0 if is_held else assignment.shard_s)
    busy_count = math.ceil(latency_s / assignment.service_s)
    if cell.may_hold_pieces and cell.job.spec.is_b_reused and b.resident_bytes >= tuning.MIN_PRELOAD_BYTES:
        busy_count += tuning.DISK_READ_TASK_COUNT
    fitting_count = int(tuning.QUEUE_MEMORY_FRACTION * worker.status.memory_bytes / task_bytes)
    return max(tuning.MIN_QUEUE_LENGTH, min(busy_count, fitting_count))
