"""The scheduler of the whole fleet: a state machine from events to commands.

Each public method is an event. After a group of events, and at the time that it last returned, the caller
runs `advance`. All state is soft: a successor rebuilds it from the reports of workers and shards.
"""

import bisect
import math
from collections import defaultdict
from collections.abc import Iterable, Sequence

from msgspec.structs import replace

from privmm.protocol.commands import Outbox
from privmm.protocol.counters import Counters
from privmm.protocol.specs import JobSpec, SegmentSpec, WorkerStatus, get_piece_size
from privmm.scheduling import tuning
from privmm.scheduling.deadlines import Deadlines
from privmm.scheduling.fleet import Fleet, FleetShard
from privmm.scheduling.policies import create_policies
from privmm.scheduling.prefetch import Prefetcher
from privmm.scheduling.queues import TaskQueues
from privmm.scheduling.replanning import PlanReviewer
from privmm.scheduling.shares import ShareTracker
from privmm.scheduling.state import Block, Cell, Share
from privmm.scheduling.tasks import TaskAssigner
from privmm.scheduling.window import Window
from privmm.scheduling.worker_set import FleetWorker, WorkerSet


class Scheduler:
    def __init__(self, outbox: Outbox, first_id: int = 0) -> None:
        """The IDs of cells and blocks count from `first_id`. No earlier scheduler may have used them."""
        self.traffic = defaultdict[str, Counters](Counters)
        """By run ID. The caller removes what it has reported."""
        self.fleet = Fleet()
        self._shares = ShareTracker(self.fleet, outbox, self.traffic)
        self.window = Window(self.fleet, self._shares, outbox, first_id)
        self._queues = TaskQueues(self.fleet, self._shares, outbox)
        self.deadlines = Deadlines(self.fleet, self._queues)
        policies = create_policies(self.fleet, self._shares)
        self._tasks = TaskAssigner(self.fleet, self._shares, self._queues, policies, outbox)
        self._reviewer = PlanReviewer(self.fleet, self._shares, self._queues, self.window, policies, outbox)
        self._prefetcher = Prefetcher(self.fleet, self._shares, self.window, policies)
        self._update_at = 0.0
        """When the fleet's membership and pace are next derived."""

    def advance(self, now: float) -> float:
        """Issue the commands that are due, and return when to run again if no event comes first."""
        if now >= self._update_at:
            self._update_membership()
        if self.window.may_open:
            stalled_jobs = self.window.stalled_jobs
            self.window.open_cells()
            self._prefetcher.reset_lookahead(is_forced=self.window.stalled_jobs != stalled_jobs)
        resume_at = self._shares.resume_workers(now)
        cells = [cell for cell in self.window.collecting if cell.is_ready]
        timed_cells = [cell for cell in cells if not cell.is_backlogged]
        have_deadlines_moved = self.deadlines.update_idleness()
        for cell in timed_cells:
            if cell.check_at <= now or have_deadlines_moved:
                self.deadlines.check_tasks(cell, now)
                self._reviewer.check_cell(cell, now)
        self._reviewer.review_jobs(now)
        self._tasks.assign_tasks(cells, now)
        self.window.add_early_cells()
        self._tasks.assign_early_tasks(self.window.early_cells.values(), now)
        self._prefetcher.order_shares(now)
        self._shares.dispatcher.flush_orders()
        update_at = self._update_at if self.window.jobs else math.inf
        return min(resume_at, update_at, *(cell.check_at for cell in timed_cells))

    # Jobs.

    def add_job(self, spec: JobSpec) -> None:
        """Start a job, in place of any earlier plan of its run."""
        self.remove_job(spec.run.run_id)
        link_rate = spec.shard_bytes_per_second or math.inf
        self.fleet.shard_bytes_per_second = min(tuning.SHARD_BYTES_PER_SECOND, link_rate)
        self.window.add_job(spec)
        self._prefetcher.reset_lookahead(is_forced=True)

    def promote_job(self, run_id: str, size_class: int, group: tuple[int, ...]) -> None:
        if job := self.window.jobs.get(run_id):
            job.spec = replace(job.spec, size_class=size_class, group=group)
            self.window.collecting.sort(key=lambda cell: cell.priority)
            self.window.may_open = True

    def remove_job(self, run_id: str) -> None:
        if not (job := self.window.jobs.pop(run_id, None)):
            return
        for block in list(job.blocks.values()):
            self._close_block(block)
        for cell in list(job.early_cells.values()):
            self._queues.cancel_tasks(cell)
            self.window.remove_early_cell(cell)
        self._prefetcher.reset_lookahead(is_forced=True)
        self.window.may_open = True
        runs = [other.spec.run for other in self.window.jobs.values()]
        used_ids = {run.a_set_id for run in runs} | {run.b_set_id for run in runs}
        for set_id, is_reused in (
            (job.spec.run.a_set_id, job.spec.is_a_reused),
            (job.spec.run.b_set_id, job.spec.is_b_reused),
        ):
            self._shares.reset_drops(set_id)
            if set_id not in used_ids and not is_reused:
                for share in [share for share in self._shares.in_transit if share.geometry.set_id == set_id]:
                    self._shares.cancel_share(share, share.holders.pending)

    def forget_sets(self, set_ids: list[str]) -> None:
        forgotten_ids = set(set_ids)
        for run in [job.spec.run for job in self.window.jobs.values()]:
            if run.a_set_id in forgotten_ids or run.b_set_id in forgotten_ids:
                self.remove_job(run.run_id)
        self._shares.forget_sets(set_ids)

    def release_block(self, block_id: int, is_lost: bool = False) -> None:
        """A block is stored, or its consumer has read it. If `is_lost`, it is computed again."""
        if block := self.window.blocks.get(block_id):
            self._close_block(block, is_lost)

    # Workers.

    def add_worker(
        self,
        key: str,
        status: WorkerStatus,
        sharing_ids: Iterable[str],
        point: int | None = None,
        round_trip_s: float = 0.0,
    ) -> None:
        """Without a `point`, the worker shares its point with no other."""
        self.remove_worker(key)
        worker = self.fleet.add_worker(key, status, point)
        worker.round_trip_s = round_trip_s
        self._shares.add_worker(worker, sharing_ids)
        self._queues.add_worker(worker)
        self._queues.restore_penalty(worker)
        if worker.history.is_unreliable and worker.history.was_unresponsive:
            self.fleet.unresponsive |= worker.as_set
        for cell in self.window.collecting:
            if worker.point in cell.delivered_points:
                cell.assigned |= worker.as_set
                cell.delivered |= worker.as_set
        self._update_at = 0.0

    def count_sharings(self) -> int:
        """Return how many sharings `add_worker` and `remove_worker` visit, at most."""
        return self._shares.count_sharings()

    def remove_worker(self, key: str) -> None:
        if worker := self.fleet.workers.get(key):
            self._reset_worker(worker)
            self._queues.revoke_early_tasks(worker)
            for cell in self.window.collecting:
                cell.assigned -= worker.as_set
                cell.delivered -= worker.as_set
            self._queues.remove_worker(worker)
            self._shares.remove_worker(worker)
            self._prefetcher.remove_worker(worker)
            self.fleet.remove_worker(worker)
            self._update_at = 0.0

    def update_worker(self, key: str, status: WorkerStatus, now: float) -> None:
        if worker := self.fleet.workers.get(key):
            worker.status = status
            if status.is_draining:
                self.fleet.usable -= worker.as_set
                self._queues.revoke_early_tasks(worker)
            self._update_at = min(self._update_at, now + tuning.PACE_INTERVAL_S)

    def add_share(self, key: str, sharing_id: str) -> None:
        if (worker := self.fleet.workers.get(key)) and (share := self._shares.find_share(sharing_id)):
            self._shares.finish_fetch(worker, share)

    def drop_share(self, key: str, sharing_id: str, now: float) -> None:
        if worker := self.fleet.workers.get(key):
            share = self._shares.find_share(sharing_id)
            if share and worker in share.holders.dropped:  # It has lost this share before.
                for cell in self.window.collecting:
                    if share in (cell.a, cell.b) and worker in cell.assignments:
                        cell.interrupted.add(worker.history)
            is_in_use = share is not None and self._revoke_tasks(share, worker.as_set)
            self._shares.drop_share(worker, sharing_id, is_in_use)
            self._shares.resume_workers(now)  # A pause counts from the loss.

    def hold_piece(self, key: str, cell_id: int) -> None:
        """The worker has finished a piece, and keeps it until a shard takes it."""
        cell = self.window.cells.get(cell_id) or self.window.early_cells.get(cell_id)
        if cell and cell.may_hold_pieces and (worker := self.fleet.workers.get(key)):
            self._queues.hold_piece(cell, worker)

    def release_task(self, key: str, cell_id: int) -> None:
        """The worker lost its connection to the cell's shard."""
        worker, cell = self.fleet.workers.get(key), self.window.cells.get(cell_id)
        if worker and cell and (assignment := cell.assignments.get(worker)):
            cell.interrupted.add(worker.history)
            self._queues.revoke_task(cell, worker)
            if assignment.interruption_count == worker.history.interruption_count:
                self._queues.record_interruption(worker)

    # Shards.

    def get_open_bytes(self) -> int:
        """Return the size of the work that a new scheduler would start again."""
        return self._shares.transit_bytes + sum(shard.reserved_bytes for shard in self.fleet.shards.values())

    def add_shard(self, name: str, memory_bytes: int) -> None:
        self.remove_shard(name)
        self.fleet.shards[name] = FleetShard(name, memory_bytes)
        self._update_at = 0.0

    def add_projections(self, segments: Iterable[SegmentSpec]) -> None:
        """A shard has kept the projections of `segments` from an earlier scheduler."""
        for segment in segments:
            self._shares.dispatcher.projected.setdefault(segment.sharing_id, []).append(segment)

    def remove_shard(self, name: str) -> None:
        if self.fleet.shards.pop(name, None):
            self._update_membership()

    def set_shard_responsive(self, name: str, is_responsive: bool) -> None:
        self.fleet.shards[name].is_responsive = is_responsive
        self._update_membership()

    def set_shard_backlog(self, name: str, queued_bytes: int) -> bool:
        """Record the shares that a shard could send now. Return whether `advance` has any use for that."""
        self.fleet.shards[name].queued_bytes = queued_bytes
        return bool(self._shares.dispatcher.waiting)

    def set_link(self, name: str, key: str, is_connected: bool) -> None:
        """A worker's data connection to a shard opened or closed."""
        shard, worker = self.fleet.shards[name], self.fleet.workers.get(key)
        (shard.worker_keys.add if is_connected else shard.worker_keys.discard)(key)
        if worker:
            shard.workers = shard.workers.with_membership(worker, is_connected)
            if not is_connected and shard in self.fleet.live_shards:
                self._reset_worker(worker)
            self._update_at = 0.0

    def confirm_cell(self, cell_id: int, now: float) -> None:
        if cell := self.window.cells.get(cell_id):
            cell.is_ready, cell.progressed_at = True, now
            self._queues.start_collection(cell, now)

    def record_pieces(
        self,
        cell_id: int,
        accepted_keys: Sequence[str],
        duplicate_keys: Sequence[str],
        is_backlogged: bool,
        now: float,
    ) -> None:
        if not (cell := self.window.cells.get(cell_id)):
            return
        cell.is_backlogged = is_backlogged
        counters = self.traffic[cell.job.spec.run.run_id]
        counters.accepted_piece_count += len(accepted_keys)
        counters.received_bytes += (len(accepted_keys) + len(duplicate_keys)) * get_piece_size(
            cell.task.a, cell.task.b
        )
        for worker in map(self.fleet.workers.get, accepted_keys):
            self._count_piece(cell, self._finish_task(cell, worker, now) if worker else 0.0, now)
        is_complete = len(cell.latencies_s) >= cell.recovery_threshold
        for worker in filter(None, map(self.fleet.workers.get, duplicate_keys)):
            # A shard tests a piece beyond the Rth. One at a point that it has is untested, and earns nothing.
            if is_complete and worker not in cell.delivered:
                self._finish_task(cell, worker, now)
            elif worker in cell.assignments:
                self._queues.end_task(cell, worker)
        if is_complete:
            self._end_cell(cell)

    def close_cell(self, cell_id: int) -> None:
        """The shard has decoded the cell, and freed its pieces."""
        if cell := self.window.cells.get(cell_id):
            self._end_cell(cell)
            self.window.close_cell(cell)

    def abort_transfer(self, sharing_id: str, keys: Iterable[str], is_refused: bool) -> None:
        """A shard will not send a share. If `is_refused`, the workers are beyond its holder limit."""
        if share := self._shares.find_share(sharing_id):
            workers = self.fleet.find_workers(keys)
            self._revoke_tasks(share, workers)
            self._shares.cancel_share(share, workers)
            if is_refused:
                share.holders.sharing_set.refused |= workers

    def _update_membership(self) -> None:
        usable, shards = self.fleet.usable, self.fleet.live_shards
        for shard in self.fleet.update_membership():
            for block in [block for block in self.window.blocks.values() if block.shard is shard]:
                self._close_block(block, is_lost=True)
            self._shares.move_segments(shard)
        self._update_at = math.inf
        self.window.may_open |= (usable, shards) != (self.fleet.usable, self.fleet.live_shards)

    def _finish_task(self, cell: Cell, worker: FleetWorker, now: float) -> float:
        """Record a verified piece, and return its latency."""
        latency_s, sharing_points = tuning.MESSAGE_LATENCY_S, self.fleet.sharing_points
        if worker in cell.assignments:
            assignment = self._queues.end_task(cell, worker)
            latency_s = now - assignment.assigned_at
            if cell.job.is_express:
                self._queues.record_round_trip(latency_s - assignment.service_s)
            may_recover = worker in self.fleet.overdue and not cell.job.is_express
            if may_recover and now < self.deadlines.get_deadlines(cell, assignment)[1]:
                self._queues.set_overdue(worker, False)
        self._queues.add_credit(worker)
        worker.delivered_at = now
        self.fleet.late -= worker.as_set
        self.fleet.unresponsive -= worker.as_set
        for other in self.fleet.iterate_workers(worker.same_point) if worker in sharing_points else ():
            self._queues.revoke_task(cell, other)
        cell.assigned |= worker.same_point
        cell.delivered |= worker.same_point
        cell.delivered_points.add(worker.point)
        if worker.history.is_unreliable:  # It gets shares ahead of need again.
            self._shares.reset_worker_drops(worker)
            self._prefetcher.reset_lookahead(is_forced=False)
        worker.history.record_verified_piece()
        downlink = self._shares.downlinks[worker]
        for share in cell.a, cell.b:
            if share in downlink.fetches:  # The piece has overtaken the worker's report of the share.
                self._shares.finish_fetch(worker, share)
        return latency_s

    def _count_piece(self, cell: Cell, latency_s: float, now: float) -> None:
        assert cell.block
        bisect.insort(cell.latencies_s, latency_s)
        cell.progressed_at = cell.block.shard.progressed_at = cell.job.progressed_at = now
        cell.missing_count -= 1
        if len(cell.latencies_s) == self.deadlines.get_quorum(cell):
            cell.check_at = now

    def _end_cell(self, cell: Cell) -> None:
        if cell in self.window.collecting:
            self.window.collecting.remove(cell)
            self._queues.cancel_tasks(cell)

    def _close_block(self, block: Block, is_lost: bool = False) -> None:
        for cell in block.cells:
            self._end_cell(cell)
        self.window.close_block(block, is_lost)

    def _reset_worker(self, worker: FleetWorker) -> None:
        """Tiles and pieces in transit are lost with a connection, and the worker's cache may be too."""
        cells = [cell for cell in self.window.collecting if worker in cell.assignments]
        for cell in cells:
            cell.interrupted.add(worker.history)
            self._queues.revoke_task(cell, worker)
        self._shares.cancel_fetches(worker)
        downlink = self._shares.downlinks[worker]
        if cells or downlink.has_orders:
            self._queues.record_interruption(worker)
        if downlink.has_orders:
            downlink.has_orders = False
            self._shares.record_loss(worker)
        self.window.may_open = True

    def _revoke_tasks(self, share: Share, workers: WorkerSet) -> bool:
        """Return whether `workers` were using `share`: an honest worker evicts every other share first."""
        is_in_use = False
        for cell in (*self.window.collecting, *self.window.early_cells.values()):
            if share not in (cell.a, cell.b):
                continue
            is_in_use |= cell.block is not None and bool(workers & share.holders.pending)
            for worker in self.fleet.iterate_workers(workers & cell.assigned):
                if worker in cell.assignments and not cell.assignments[worker].is_held:
                    self._queues.revoke_task(cell, worker)
                    is_in_use = True
        return is_in_use
