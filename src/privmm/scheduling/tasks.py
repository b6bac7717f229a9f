"""Who gets a task on which cell, and when a task is late or overdue."""

import bisect
import math
from dataclasses import dataclass, field

from privmm.protocol.commands import Cancel, Outbox
from privmm.protocol.specs import count_task_macs, get_piece_size
from privmm.scheduling.fleet import SHARD_BYTES_PER_SECOND, Fleet, Worker
from privmm.scheduling.shares import ShareTracker
from privmm.scheduling.state import Assignment, Cell, Timing
from privmm.scheduling.window import Window

_LATE_FACTOR = 1.25
_OVERDUE_FACTOR = 4.0
"""See `TaskAssigner.get_deadlines`."""
STALL_TIMEOUT_S = 2.0
_TRANSFER_TIMEOUT_S = 30.0
_MESSAGE_LATENCY_S = 0.02
_EXPRESS_SPARE_FRACTION = 0.25


@dataclass(eq=False)
class _Queue:
    cells: set[Cell] = field(default_factory=set)
    """Without express cells."""
    depth: int = 1
    service_s: float = 0.0


class TaskAssigner:
    def __init__(self, fleet: Fleet, shares: ShareTracker, window: Window, outbox: Outbox) -> None:
        self._fleet, self._shares, self._window, self._outbox = fleet, shares, window, outbox
        self._queues: dict[Worker, _Queue] = {}
        self._idle = 0
        self._with_room = 0
        self._next_index = 0
        self._is_mostly_idle = False

    def add_worker(self, worker: Worker) -> None:
        self._queues[worker] = _Queue()
        self._update_masks(worker)

    def remove_worker(self, worker: Worker) -> None:
        """The worker's tasks must have ended."""
        del self._queues[worker]
        self._idle &= ~worker.bit
        self._with_room &= ~worker.bit
        for cell in self._window.collecting:
            cell.assigned &= ~worker.bit
            cell.delivered &= ~worker.bit

    def assign_tasks(self, now: float) -> None:
        """A worker with room gets the most urgent cell that lacks tasks, and whose reused shares it holds."""
        cells = [cell for cell in self._window.collecting if cell.is_ready]
        for cell in cells:
            if cell.task.size_class == 0:
                extra_count = 0 if cell.assigned else int(_EXPRESS_SPARE_FRACTION * cell.recovery_threshold)
                a, b = cell.a.holders.held, cell.b.holders.held
                self._assign_cell(cell, (a & b, a | b, -1), cell.spare_count + extra_count, now)
            elif cell.missing_count > 0 and (holders := self._with_room & ~cell.assigned):
                for share in cell.reused:
                    holders &= share.holders.held if len(cell.reused) == 2 else share.holders.future
                if holders:
                    self._assign_cell(cell, (holders & self._idle, holders), cell.missing_count, now)
        for cell in cells:
            if cell.late_count and cell.spare_count > 0:
                # If the shards are the limit, a race takes the time of a busy worker from no other cell.
                holders = self._with_room & ~self._fleet.late if cell.block.job.spec.limit == "trusted" else 0
                holders |= self._idle
                for share in cell.reused:
                    holders &= share.holders.held
                self._assign_cell(cell, (holders & ~self._fleet.late, holders), cell.spare_count, now)
            if (
                cell.missing_count > 0
                and self._idle
                and (cell.block.job.spec.limit == "compute" or cell is self._window.collecting[0])
            ):
                self._assign_ahead_of_shares(cell, now)

    def _assign_ahead_of_shares(self, cell: Cell, now: float) -> None:
        """Give idle workers tasks whose shares they lack, which reveals those that never receive any."""
        fleet, future = self._fleet, self._fleet.usable
        # On slow links such a task displaces a worker that gets the shares sooner, so it is a last resort.
        timeout_s = max(
            STALL_TIMEOUT_S, _OVERDUE_FACTOR * cell.operand_bytes / fleet.pace.link_bytes_per_second
        )
        limit, is_stalled = cell.block.job.spec.limit, now >= cell.progressed_at + timeout_s
        if limit == "link" and not is_stalled:
            return
        for share in cell.reused:
            future &= share.holders.future
        is_scarce = (future & ~fleet.overdue | cell.delivered).bit_count() < cell.recovery_threshold
        # A team's shares come in waves, unless a less urgent job fills the links.
        is_urgent = cell.task.size_class < self._window.collecting[-1].task.size_class
        is_scarce &= limit == "compute" or is_stalled or is_urgent
        self._assign_cell(cell, (self._idle & future, self._idle * is_scarce), cell.missing_count, now)

    def finish_task(self, cell: Cell, worker: Worker, is_used: bool, now: float) -> None:
        """Record a piece that passed its test. `is_used` is False if the cell has one from that point."""
        latency_s = _MESSAGE_LATENCY_S
        if worker in cell.assignments:
            assignment = self._end_task(cell, worker)
            latency_s = now - assignment.assigned_at
            if now < self.get_deadlines(cell, assignment)[1]:
                self._fleet.overdue &= ~worker.bit if cell.task.size_class else -1
                self._update_masks(worker)
        self._fleet.late &= ~worker.bit
        cell.assigned |= worker.bit
        if is_used:
            cell.delivered |= worker.bit
            self.count_piece(cell, latency_s, now)

    def count_piece(self, cell: Cell, latency_s: float, now: float) -> None:
        bisect.insort(cell.latencies_s, latency_s)
        cell.progressed_at = cell.block.job.progressed_at = now
        cell.missing_count -= 1
        if len(cell.latencies_s) == self._get_quorum(cell):
            cell.check_at = now

    def revoke_task(self, cell: Cell, worker: Worker) -> None:
        """End a task that cannot finish. The worker may get it again."""
        if worker in cell.assignments:
            self._end_task(cell, worker)
            cell.assigned &= ~worker.bit
            self._outbox.send_to_workers([worker.key], Cancel(cell.task.cell_id))

    def end_cell(self, cell: Cell) -> None:
        if cell in self._window.collecting:
            self._window.collecting.remove(cell)
            self._outbox.send_to_workers(
                [worker.key for worker in cell.assignments], Cancel(cell.task.cell_id)
            )
            for worker in list(cell.assignments):
                self._end_task(cell, worker)

    def check_cells(self, now: float) -> None:
        """Mark late and overdue tasks, and report stalls."""
        was_idle, self._is_mostly_idle = (
            self._is_mostly_idle,
            3 * self._idle.bit_count() > 2 * len(self._queues),
        )
        for cell in self._window.collecting:
            if (
                (cell.check_at <= now or self._is_mostly_idle > was_idle)
                and cell.is_ready
                and not cell.is_backlogged
            ):
                self._check_tasks(cell, now)
                self._check_supply(cell, now)

    def get_check_time(self) -> float:
        cells = self._window.collecting
        return min([c.check_at for c in cells if c.is_ready and not c.is_backlogged], default=math.inf)

    def get_deadlines(self, cell: Cell, assignment: Assignment) -> tuple[float, float]:
        """Return when a task is late, and when it is overdue."""
        quorum, latencies_s = self._get_quorum(cell), cell.latencies_s
        overdue_s = _OVERDUE_FACTOR * max(
            assignment.expected_s + assignment.shard_s, _get_median_latency(cell)
        )
        late_s = overdue_s
        if len(latencies_s) >= quorum:
            late_s = min(late_s, _LATE_FACTOR * max(assignment.expected_s, latencies_s[quorum - 1]))
            # The cell's earlier pieces may have waited in queues that have since emptied.
            if self._is_mostly_idle and not cell.a.holders.fetching | cell.b.holders.fetching:
                late_s = min(late_s, cell.progressed_at - assignment.assigned_at + 2 * assignment.unqueued_s)
        return assignment.assigned_at + late_s, assignment.assigned_at + overdue_s

    def _get_quorum(self, cell: Cell) -> int:
        """Return how many pieces must come before a task is late: all but those of a tenth of the fleet.

        Half are enough if links are the limit, because the shards then have time for spare pieces.
        """
        threshold = cell.recovery_threshold
        excused_count = (
            threshold if cell.block.job.spec.limit == "link" else math.ceil(len(self._queues) / 10)
        )
        return max(threshold - excused_count, math.ceil(threshold / 2))

    def _assign_cell(self, cell: Cell, preferences: tuple[int, ...], count: int, now: float) -> None:
        """Add `count` tasks that count, on workers from the masks in `preferences`."""
        if count <= 0 or not any(preferred & ~cell.assigned for preferred in preferences):
            return
        keys, is_express = [], cell.task.size_class == 0
        eligible = cell.find_eligible_workers(self._fleet) & ~(
            self._shares.paused & ~(cell.a.holders.held & cell.b.holders.held)
        )
        for preferred in preferences:
            for worker in self._fleet.iterate_workers(
                preferred & eligible & ~cell.assigned, self._next_index
            ):
                if count <= 0:
                    break
                is_counted = is_express or not self._fleet.overdue & worker.bit
                self._add_task(cell, worker, Timing.TIMELY if is_counted else Timing.OVERDUE, now)
                self._next_index = worker.index + 1
                keys.append(worker.key)
                count -= is_counted
        if keys:
            self._outbox.send_to_workers(keys, cell.task)

    def _add_task(self, cell: Cell, worker: Worker, timing: Timing, now: float) -> None:
        pace, shares, queue, task = self._fleet.pace, self._shares, self._queues[worker], cell.task
        piece_bytes = get_piece_size(task.a, task.b)
        share_bytes = sum(share.spec.packed_bytes for share in (cell.a, cell.b) if share not in cell.reused)
        stages_s = (
            count_task_macs(task.a, task.b) / pace.macs_per_second / pace.get_thread_count(worker),
            piece_bytes / pace.link_bytes_per_second,
            share_bytes / pace.link_bytes_per_second,
        )
        shard_s = (piece_bytes + share_bytes) * cell.recovery_threshold / SHARD_BYTES_PER_SECOND
        service_s, expected_s = max(stages_s), sum(stages_s) + _MESSAGE_LATENCY_S
        unqueued_s = expected_s
        if task.size_class:
            # Enough tasks to stay busy for one task's latency, within half of the worker's memory.
            task_bytes = (
                piece_bytes
                + task.a.resident_bytes
                + task.b.resident_bytes / cell.a.geometry.partition.range_count
            )
            queue.depth = max(
                2,
                min(
                    math.ceil((expected_s + shard_s) / service_s),
                    int(worker.status.memory_bytes / 2 / task_bytes),
                ),
            )
            queue.cells.add(cell)
            queue.service_s += service_s
            expected_s = max(expected_s, queue.service_s)
            self._update_masks(worker)
        if not cell.a.holders.held & cell.b.holders.held & worker.bit:
            shares.order_share(cell.a, worker.bit, cell.block.job)
            shares.order_share(cell.b, worker.bit, cell.block.job)
            if task.size_class:
                expected_s += shares.downlinks[worker].size_bytes / pace.link_bytes_per_second
                shard_s += shares.transit_bytes / len(self._fleet.live_shards) / SHARD_BYTES_PER_SECOND
        cell.assigned |= worker.bit
        cell.assignments[worker] = Assignment(now, expected_s, unqueued_s, shard_s, service_s, timing)
        cell.count_task(timing, 1)
        cell.check_at = min(cell.check_at, now + _LATE_FACTOR * expected_s)
        if timing is Timing.TIMELY:
            cell.progressed_at = now

    def _end_task(self, cell: Cell, worker: Worker) -> Assignment:
        assignment, queue = cell.assignments.pop(worker), self._queues[worker]
        cell.count_task(assignment.timing, -1)
        if cell in queue.cells:
            queue.cells.remove(cell)
            queue.service_s -= assignment.service_s
            self._update_masks(worker)
        return assignment

    def _update_masks(self, worker: Worker) -> None:
        queue, bit = self._queues[worker], worker.bit
        has_room = len(queue.cells) < (1 if self._fleet.overdue & bit else queue.depth)
        self._idle = self._idle & ~bit if queue.cells else self._idle | bit
        self._with_room = self._with_room | bit if has_room else self._with_room & ~bit

    def _check_tasks(self, cell: Cell, now: float) -> None:
        cell.check_at = now + STALL_TIMEOUT_S / 4
        for worker, assignment in cell.assignments.items():
            late_at, overdue_at = self.get_deadlines(cell, assignment)
            if assignment.timing is Timing.OVERDUE:
                continue
            if now >= overdue_at:
                self._mark_overdue(cell, worker)
                continue
            if now >= late_at:
                _set_timing(cell, assignment, Timing.LATE)
                self._fleet.late |= worker.bit
            next_at = overdue_at if now >= late_at else late_at
            cell.check_at = min(cell.check_at, max(next_at, now + assignment.expected_s / 8))

    def _mark_overdue(self, cell: Cell, worker: Worker) -> None:
        """If others have served the cell, all of the worker's tasks are replaced, whatever its past speed.

        If they have not, or if a quarter of the fleet is overdue already, the cause is on the trusted side.
        """
        is_at_fault = cell.task.size_class > 0 and _get_median_latency(cell) > 0
        is_at_fault &= 4 * self._fleet.overdue.bit_count() < len(self._queues)
        for affected in self._queues[worker].cells if is_at_fault else [cell]:
            _set_timing(affected, affected.assignments[worker], Timing.OVERDUE)
        if is_at_fault:
            self._fleet.overdue |= worker.bit
            self._update_masks(worker)

    def _check_supply(self, cell: Cell, now: float) -> None:
        """Report a cell that needs more workers than fit its shares, may hold them, or answer.

        A new plan sends every share again, so a fleet that is only overloaded must never cause one.
        """
        usable_count, run = self._fleet.usable.bit_count(), cell.block.job.spec.run
        is_short = (
            cell.find_eligible_workers(self._fleet) | cell.delivered
        ).bit_count() < cell.recovery_threshold
        if cell.missing_count <= 0:
            return
        if is_short and (
            usable_count >= cell.recovery_threshold or now > cell.progressed_at + STALL_TIMEOUT_S
        ):
            self._outbox.report_stall(run, usable_count)
        elif not is_short and self._has_gone_quiet(cell, now):
            self._outbox.report_stall(run, len(cell.latencies_s))

    def _has_gone_quiet(self, cell: Cell, now: float) -> bool:
        """Whether the workers that answer have long been idle on all codes of this cell's size."""
        timeout_s = max([STALL_TIMEOUT_S, *(2 * _OVERDUE_FACTOR * s for s in cell.latencies_s[-1:])])
        # The workers that the cell needs may be downloading the shares of other cells.
        is_waiting = cell.block.job.spec.limit == "link" and bool(self._shares.in_transit)
        if cell.task.size_class or cell.a.holders.fetching | cell.b.holders.fetching:
            # In the worst case, one link's speed is all that the shards have for the shares in transit.
            s_per_byte = 2 * _OVERDUE_FACTOR / self._fleet.pace.link_bytes_per_second
            transit_s = math.inf if is_waiting else s_per_byte * self._shares.transit_bytes
            timeout_s = max(timeout_s, min(transit_s, _TRANSFER_TIMEOUT_S), s_per_byte * cell.operand_bytes)
        return now > cell.progressed_at + timeout_s and all(
            now > job.progressed_at + timeout_s
            for job in self._window.jobs.values()
            if job.spec.layout.code.recovery_threshold >= cell.recovery_threshold
            and job.is_express == cell.block.job.is_express
        )


def _get_sample_count(cell: Cell) -> int:
    """The pieces from which a median is safe from the tenth of the fleet that is malicious."""
    return math.ceil(cell.recovery_threshold * 0.4)


def _get_median_latency(cell: Cell) -> float:
    latencies_s = cell.latencies_s
    return latencies_s[len(latencies_s) // 2] if len(latencies_s) >= _get_sample_count(cell) else 0.0


def _set_timing(cell: Cell, assignment: Assignment, timing: Timing) -> None:
    cell.count_task(assignment.timing, -1)
    cell.count_task(timing, 1)
    assignment.timing = timing
