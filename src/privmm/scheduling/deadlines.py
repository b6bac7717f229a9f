"""When a task is late, and when it is overdue. Neither excludes a worker: only a wrong piece does."""

import math

from privmm.scheduling import tuning
from privmm.scheduling.fleet import Fleet
from privmm.scheduling.queues import TaskQueues
from privmm.scheduling.state import Assignment, Cell, Timing
from privmm.scheduling.worker_set import NO_WORKERS, FleetWorker, WorkerSet


class Deadlines:
    def __init__(self, fleet: Fleet, queues: TaskQueues) -> None:
        self._fleet, self._queues = fleet, queues
        self._is_fleet_idle = False

    def update_idleness(self) -> bool:
        """Return whether the fleet has just become mostly idle, which makes deadlines earlier."""
        was_idle = self._is_fleet_idle
        self._is_fleet_idle = self._queues.is_fleet_idle
        return self._is_fleet_idle and not was_idle

    def get_quorum(self, cell: Cell) -> int:
        """Return the pieces that must come before a task is late. The honest workers alone deliver them."""
        threshold = cell.recovery_threshold
        return max(threshold - self._fleet.max_malicious_count, math.ceil(threshold / 2))

    def get_deadlines(self, cell: Cell, assignment: Assignment) -> tuple[float, float]:
        """Return when a task is late, and when it is overdue.

        Both follow the cell's own pieces as well as the estimate, so a delay common to all is ignored.
        """
        quorum, latencies_s = self.get_quorum(cell), cell.latencies_s
        usual_s = max(assignment.expected_s + assignment.shard_s, _get_median_latency(cell))
        late_s = overdue_s = tuning.OVERDUE_FACTOR * usual_s
        if len(latencies_s) >= quorum:
            late_s = min(late_s, tuning.LATE_FACTOR * max(assignment.expected_s, latencies_s[quorum - 1]))
            # The cell's earlier pieces may have waited in queues that have since emptied.
            if self._is_fleet_idle and not (assignment.needs_shares and cell.has_shares_in_transit):
                late_at = cell.progressed_at + tuning.IDLE_LATE_FACTOR * assignment.unqueued_s
                late_s = min(late_s, late_at - assignment.assigned_at)
        return assignment.assigned_at + late_s, assignment.assigned_at + overdue_s

    def check_tasks(self, cell: Cell, now: float) -> None:
        """Mark the cell's late and overdue tasks, and set the time of its next check."""
        cell.check_at = now + tuning.MAX_CHECK_INTERVAL_S
        lagging = self._find_lagging_workers(cell)
        overtaken, min_wait_s = self._find_overtaken_workers(cell)
        for worker, assignment in cell.assignments.items():
            if assignment.timing is Timing.OVERDUE:
                continue
            late_at, overdue_at = self.get_deadlines(cell, assignment)
            if worker in lagging:
                expected_s = assignment.expected_s + assignment.shard_s
                late_at = min(late_at, assignment.assigned_at + tuning.LATE_FACTOR * expected_s)
            if worker in overtaken:
                wait_s = max(min_wait_s, tuning.IDLE_LATE_FACTOR * assignment.unqueued_s)
                late_at = min(late_at, cell.progressed_at + wait_s)
            overdue_at += tuning.TRANSFER_TIMEOUT_S * assignment.is_pushing
            if now >= overdue_at:
                self._mark_overdue(cell, worker)
                continue
            if now >= late_at:
                cell.set_timing(worker, Timing.LATE)
                self._fleet.late |= NO_WORKERS if assignment.is_pushing else worker.as_set
            next_at = overdue_at if now >= late_at else late_at
            earliest_at = now + tuning.MIN_CHECK_INTERVAL_FRACTION * assignment.expected_s
            cell.check_at = min(cell.check_at, max(next_at, earliest_at))

    def _find_lagging_workers(self, cell: Cell) -> WorkerSet:
        """Return those that still download the cell's reused share, if some must be honest.

        They may prevent a quorum, so an idle holder shows instead that their delay is not common to all.
        """
        if cell.job.spec.limit != "link" or len(cell.reused) != 1:
            return NO_WORKERS
        holders = cell.reused[0].holders
        lagging, idle = holders.pending, (holders.held & self._queues.idle) - cell.assigned
        return lagging if idle and len(lagging) > self._fleet.max_malicious_count else NO_WORKERS

    def _find_overtaken_workers(self, cell: Cell) -> tuple[WorkerSet, float]:
        """Return those that await a reused share which others hold, and the least wait for them.

        They may prevent the quorum. Unless an idle holder can race them, only a new holder can, at a cost.
        """
        holders, pending = self._fleet.usable, NO_WORKERS
        for share in cell.reused:
            holders &= share.holders.held
            pending |= share.holders.pending
        is_complete = self._fleet.count_points(holders) >= cell.recovery_threshold
        if is_complete and (holders & self._queues.idle) - cell.assigned:
            return pending, 0.0
        has_majority = 2 * len(cell.latencies_s) >= cell.recovery_threshold
        return (
            pending if has_majority and cell.job.spec.limit != "link" else NO_WORKERS,
            tuning.STALL_TIMEOUT_S,
        )

    def _mark_overdue(self, cell: Cell, worker: FleetWorker) -> None:
        """Replace the task. If the worker is at fault, replace all its tasks, whatever its past speed.

        It is not at fault if others have not served the cell either, or if much of the fleet is overdue
        already: the cause is then on the trusted side.
        """
        cell.set_timing(worker, Timing.OVERDUE)
        self._queues.free_express_room(cell, worker)
        is_excused = cell.job.is_express or cell.assignments[worker].is_pushing
        if self._fleet.may_blame_worker() and not is_excused and _get_median_latency(cell) > 0:
            self._queues.set_overdue(worker, True)


def _get_median_latency(cell: Cell) -> float:
    """Return 0 while the cell has so few pieces that malicious workers could set the median."""
    latencies_s = cell.latencies_s
    is_representative = len(latencies_s) >= tuning.MIN_SAMPLE_FRACTION * cell.recovery_threshold
    return latencies_s[len(latencies_s) // 2] if is_representative else 0.0
