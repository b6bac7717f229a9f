"""The scheduler of the whole fleet: a state machine from events to commands.

Its driver, the scheduler process or the simulator, calls `handle_event` for each event and `advance` at
`advance_at`. It may read `fleet` and `window`, but changes neither. All state is soft: a successor rebuilds
it from the reports of workers and shards.
"""

import math
from collections import defaultdict

from privmm.protocol.commands import Outbox
from privmm.protocol.counters import Counters
from privmm.scheduling import invariants
from privmm.scheduling.balancing import SegmentBalancer
from privmm.scheduling.deadlines import Deadlines
from privmm.scheduling.events import Event, ReleaseBlock, ShardBacklogChanged
from privmm.scheduling.fleet import Fleet
from privmm.scheduling.handlers import EventHandlers
from privmm.scheduling.peer_roles import PeerRoles
from privmm.scheduling.policies import create_policies
from privmm.scheduling.prefetch import Prefetcher
from privmm.scheduling.queues import TaskQueues
from privmm.scheduling.replanning import PlanReviewer
from privmm.scheduling.shares import ShareTracker
from privmm.scheduling.state import CellState
from privmm.scheduling.stragglers import Stragglers
from privmm.scheduling.tasks import TaskAssigner
from privmm.scheduling.window import Window


class Scheduler:
    def __init__(self, outbox: Outbox, first_id: int = 0, seed: int = 0) -> None:
        """The IDs of cells and blocks count from `first_id`. No earlier scheduler may have used them.

        `seed` draws the collectors, so no worker should know it.
        """
        self.traffic = defaultdict[str, Counters](Counters)
        """By run ID. The caller removes what it has reported."""
        self.fleet = Fleet()
        self.peer_roles = PeerRoles(self.fleet, outbox, seed)
        self._shares = ShareTracker(self.fleet, self.peer_roles, outbox, self.traffic)
        self.window = Window(self.fleet, self._shares, self.peer_roles, outbox, first_id)
        self._queues = TaskQueues(self.fleet, self._shares, outbox)
        self.deadlines = Deadlines(self.fleet, self._queues)
        policies = create_policies(self.fleet, self._shares)
        self._tasks = TaskAssigner(self.fleet, self._shares, self._queues, policies, outbox)
        self._reviewer = PlanReviewer(self.fleet, self._shares, self._queues, self.window, policies, outbox)
        self._prefetcher = Prefetcher(
            self.fleet, self._shares, self.window, self._queues, policies, self.peer_roles
        )
        self._balancer = SegmentBalancer(self.fleet, self.window, self._shares.dispatcher)
        self._stragglers = Stragglers(self.fleet, self.window)
        self._handlers = EventHandlers(
            self.fleet,
            self._shares,
            self.window,
            self._queues,
            self.deadlines,
            self._prefetcher,
            self.peer_roles,
            self.traffic,
        )
        self.advance_at = math.inf
        """When `advance` is due. It may have passed."""
        self._advanced_at = 0.0

    def handle_event(self, event: Event, now: float) -> None:
        """Record `event`, and send the commands that follow from it alone. `advance` makes all choices."""
        self._handlers.by_type[type(event)](event, now)
        if type(event) is not ShardBacklogChanged or self._balancer.has_segments:
            self.advance_at = self._advanced_at + self._handlers.advance_interval_s

    def advance(self, now: float) -> None:
        """Issue the commands that are due, and set `advance_at`."""
        if self._stragglers.update_suspensions(now) or now >= self._handlers.update_at:
            self._handlers.update_membership()
        self.peer_roles.update_workers(now)
        self.window.speeds.update_speeds(now)
        if self.window.may_open:
            stalled_jobs = self.window.stalled_jobs
            for block in self.window.update_stalled_jobs():
                self.handle_event(ReleaseBlock(block.id, is_lost=True), now)
                block.job.avoided_coordinator = None  # Its shard is not at fault.
            self.window.open_cells()
            self._prefetcher.reset_lookahead(is_forced=self.window.stalled_jobs != stalled_jobs)
        resume_at = self._shares.resume_workers(now)
        cells = [cell for cell in self.window.incomplete if cell.state is CellState.RECEIVING]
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
        self._balancer.assign_segments(now)
        update_at = self._handlers.update_at if self.window.jobs else math.inf
        update_at = min(update_at, self.peer_roles.update_at, self._stragglers.update_at)
        wakeup_at = min(resume_at, update_at, *(cell.check_at for cell in timed_cells))
        self._advanced_at, self.advance_at = now, max(wakeup_at, now + self._handlers.advance_interval_s)

    def count_sharings(self) -> int:
        """Return how many sharings a WorkerJoined or a WorkerLeft visits, at most."""
        return self._shares.count_sharings()

    def get_open_bytes(self) -> int:
        """Return the size of the work that a new scheduler would start again."""
        return self._shares.transit_bytes + sum(shard.reserved_bytes for shard in self.fleet.shards.values())

    def validate_state(self) -> None:
        """Raise AssertionError if two records disagree. It visits the whole state, so only tests call it."""
        invariants.validate_fleet(self.fleet)
        invariants.validate_window(self.window, self.fleet)
        self._shares.validate_state()
        self._queues.validate_state([*self.window.cells.values(), *self.window.early_cells.values()])
