"""Who gets a task on which cell."""

from collections.abc import Iterable, Sequence

from privmm.protocol.commands import Outbox
from privmm.scheduling import tuning
from privmm.scheduling.fleet import Fleet
from privmm.scheduling.policies import Policies
from privmm.scheduling.queues import TaskQueues
from privmm.scheduling.shares import ShareTracker
from privmm.scheduling.state import Cell, Timing
from privmm.scheduling.worker_set import FleetWorker, WorkerSet


class TaskAssigner:
    def __init__(
        self, fleet: Fleet, shares: ShareTracker, queues: TaskQueues, policies: Policies, outbox: Outbox
    ) -> None:
        self._fleet, self._shares, self._queues = fleet, shares, queues
        self._policies, self._outbox = policies, outbox
        self._next_index = 0
        """Workers take turns, so that successive small jobs go to different ones."""

    def assign_tasks(self, cells: Sequence[Cell], now: float) -> None:
        """`cells` are most urgent first. Workers that are still idle after the first pass do riskier work."""
        for cell in cells:
            if cell.job.is_express:
                self._assign_express_cell(cell, now)
            elif cell.missing_count > 0 and self._queues.with_room:
                self._assign_to_holders(cell, now)
        for cell in cells if self._queues.idle else ():
            if cell.late_count:
                self._race_late_tasks(cell, now)
            if cell.missing_count > 0 and not (cell.job.is_express and self._queues.without_express_room):
                self._assign_ahead_of_shares(cell, cells, now)

    def assign_early_tasks(self, cells: Iterable[Cell], now: float) -> None:
        """Workers that the open cells have no use for run ahead, on shares that they hold."""
        trusted = self._fleet.usable - self._fleet.overdue - self._fleet.late
        for cell in cells:
            if cell.missing_count > 0:
                if not (workers := self._queues.may_run_ahead & trusted):
                    return
                self._add_tasks(
                    cell, cell.missing_count, now, workers & cell.a.holders.held & cell.b.holders.held
                )

    def _assign_express_cell(self, cell: Cell, now: float) -> None:
        """Latency is all that matters, so busy workers serve it too, and it starts with spare tasks.

        A backlog of express cells still goes to whichever workers finish.
        """
        usable = self._fleet.usable - self._queues.without_express_room
        if not usable - cell.assigned:
            return
        extra_count = 0 if cell.assigned else int(tuning.EXPRESS_SPARE_FRACTION * cell.recovery_threshold)
        a, b = cell.a.holders.held, cell.b.holders.held
        timely = usable - self._fleet.overdue
        count = (cell.missing_count if self._queues.without_express_room else cell.spare_count) + extra_count
        self._add_tasks(cell, count, now, timely & a & b, timely & (a | b), timely, usable)

    def _assign_to_holders(self, cell: Cell, now: float) -> None:
        """A worker with room gets the most urgent cell that lacks tasks, and whose reused shares it holds."""
        holders = self._queues.with_room
        for share in cell.reused:
            # If the task brings the other share, that need not wait for this one to arrive.
            holders &= share.holders.held if len(cell.reused) == 2 else share.holders.held_or_pending
        if holders := holders - cell.assigned:
            self._add_tasks(cell, cell.missing_count, now, holders & self._queues.idle, holders)

    def _race_late_tasks(self, cell: Cell, now: float) -> None:
        """On a mostly idle fleet, the few holders that can race take several tasks at once."""
        holders = self._queues.idle
        if self._queues.is_fleet_idle:
            holders |= self._queues.with_room - self._fleet.late
        if cell.job.is_express:
            holders -= self._queues.without_express_room
        for share in cell.reused:
            holders &= share.holders.held
        self._add_tasks(cell, cell.spare_count, now, holders - self._fleet.late, holders)

    def _assign_ahead_of_shares(self, cell: Cell, cells: Sequence[Cell], now: float) -> None:
        """Give idle workers tasks whose shares they lack. Only a deadline reveals one that takes none."""
        fleet, idle = self._fleet, self._queues.idle
        transfer_s = cell.operand_bytes / fleet.pace.link_bytes_per_second
        timeout_s = max(tuning.STALL_TIMEOUT_S, tuning.OVERDUE_FACTOR * transfer_s)
        is_stalled = cell is cells[0] and now >= cell.progressed_at + timeout_s
        # On slow links such a task displaces a worker that would get the shares sooner.
        if self._policies[cell.job.spec.limit].has_slow_links and not is_stalled:
            return
        holders = recipients = fleet.usable
        for share in cell.reused:
            holders &= share.holders.held
            recipients &= share.holders.held_or_pending
        # A holder that is busy now will still be done sooner.
        busy_count = fleet.count_points(
            holders - fleet.overdue - fleet.late - fleet.expand_points(cell.assigned)
        )
        self._add_tasks(cell, cell.missing_count - busy_count, now, idle & recipients)
        # A task orders its own shares, even on a full link. A small job must not wait for a large one's.
        is_urgent = cell.task.size_class < cells[-1].task.size_class
        point_count = fleet.count_points(recipients - fleet.overdue | cell.delivered)
        lacks_recipients = point_count < cell.recovery_threshold
        if lacks_recipients and (is_stalled or is_urgent):
            self._add_tasks(cell, cell.missing_count, now, idle)

    def _add_tasks(self, cell: Cell, count: int, now: float, *candidates: WorkerSet) -> None:
        """Add `count` tasks, on the workers of the earliest `candidates`. An overdue worker's is an extra."""
        if count <= 0 or not any(workers - cell.assigned for workers in candidates):
            return
        fleet, keys = self._fleet, []
        lacking_paused = self._shares.paused - (cell.a.holders.held & cell.b.holders.held)
        eligible = cell.find_eligible_workers(fleet) - lacking_paused
        for workers in candidates:
            for worker in fleet.iterate_workers((workers & eligible) - cell.assigned, self._next_index):
                if count <= 0:
                    break
                if worker in fleet.sharing_points and _is_point_assigned(cell, worker):
                    continue
                if (cell.job.is_express or worker not in fleet.overdue) and not cell.distrusts_worker(worker):
                    self._queues.add_task(cell, worker, Timing.TIMELY, now)
                    count -= 1
                else:
                    self._queues.add_task(cell, worker, Timing.OVERDUE, now)
                self._next_index = worker.index + 1
                keys.append(worker.key)
        if keys:
            self._outbox.send_to_workers(keys, cell.task)


def _is_point_assigned(cell: Cell, worker: FleetWorker) -> bool:
    """Whether another worker at the point of `worker` has a timely task of `cell`."""
    return any(
        other.point == worker.point and assignment.timing is Timing.TIMELY
        for other, assignment in cell.assignments.items()
    )
