"""The order in which reused shares are sent, ahead of the tasks that need them."""

import itertools
import math
from collections.abc import Iterator

from privmm.planning.cost_model import HOLDER_MARGIN
from privmm.scheduling.fleet import Fleet, Worker
from privmm.scheduling.placement import Demand, Placement
from privmm.scheduling.shares import ShareTracker
from privmm.scheduling.state import Cell, Job, Share
from privmm.scheduling.tasks import STALL_TIMEOUT_S
from privmm.scheduling.window import Window

_MAX_LOOKAHEAD_CELL_COUNT = 1024
_LOOKAHEAD_CELLS_PER_CHANGE = 128
_LOOKAHEAD_CACHE_FRACTION = 0.6
_WAVE_QUORUM = 1 / 3
"""Of the workers that lack a share. It is more than can lie, and fewer than are fast."""


class Prefetcher:
    def __init__(self, fleet: Fleet, shares: ShareTracker, window: Window) -> None:
        self._fleet, self._shares, self._window = fleet, shares, window
        self._broadcasts: dict[Share, Job] = {}
        """The shares that all of an audience get, in order of first use."""
        self._placement: Placement | None = None
        self._credit = -1
        self._satisfied = 0
        """The workers that hold or await the whole lookahead."""
        self._team = 0
        """The audience where shards are the limit. The same workers hold all shares, so any two multiply."""

    def reset_lookahead(self, is_forced: bool) -> None:
        """Unless `is_forced`, a long lookahead outlasts a few changes, which bounds the cost of each."""
        self._satisfied, self._credit = 0, -1 if is_forced else self._credit - _LOOKAHEAD_CELLS_PER_CHANGE
        self._team *= bool(self._window.jobs)

    def remove_worker(self, worker: Worker) -> None:
        self._team &= ~worker.bit
        self._satisfied &= ~worker.bit

    def order_shares(self, now: float) -> None:
        if self._get_free_workers() & ~self._satisfied:
            self._order_lookahead()
        for cell in self._window.collecting if self._get_free_workers() else ():
            if cell.reused and cell.spare_count > 0:
                self._add_holders(cell, now)

    def _get_free_workers(self) -> int:
        return self._fleet.usable & self._shares.free_links & ~self._shares.paused

    def _count_spare_members(self, job: Job) -> int:
        return (self._team & self._fleet.usable).bit_count() - job.recovery_threshold

    def _get_audience(self, share: Share) -> int:
        """Return the workers that a wave of `share` may include."""
        if (job := self._broadcasts.get(share)) is None:
            return 0
        workers = self._fleet.find_fitting_workers(share.spec.resident_bytes)
        workers &= ~(share.holders.barred | self._shares.paused | self._satisfied)
        return workers & self._team if job.spec.limit == "trusted" else workers

    def _add_holders(self, cell: Cell, now: float) -> None:
        """Give `cell` enough holders for the tasks that it lacks, counting those that await a wave."""
        fleet, shares, job = self._fleet, self._shares, cell.block.job
        is_trusted = job.spec.limit == "trusted"
        holders = eligible = cell.find_eligible_workers(fleet) & ~(fleet.overdue | cell.assigned)
        for share in cell.reused:
            holders &= share.holders.future | self._get_audience(share)
        workers = self._get_free_workers() & eligible & ~holders
        # A late worker is often raced before it is overdue, so no cell may depend on one.
        if not workers or (count := cell.spare_count - (holders & ~fleet.late).bit_count()) <= 0:
            return
        if is_trusted:
            # A team with R honest workers is late only because some are slow, and shards have other work.
            if 10 * self._count_spare_members(job) >= len(fleet.workers) and self._may_wait(cell, now):
                workers &= self._team
            margin_count = math.ceil((HOLDER_MARGIN - 1) * job.recovery_threshold)  # For several losses.
            count = max(cell.missing_count - holders.bit_count(), margin_count)
        first, last = cell.reused[0].holders, cell.reused[-1].holders
        dropped = first.dropped | last.dropped
        preferences = (first.future | last.future) & ~dropped, self._team & ~dropped, ~dropped, -1
        recipients = fleet.take_workers([workers & mask for mask in preferences], count)
        self._team |= recipients * is_trusted
        self._satisfied &= ~recipients
        for share in cell.reused:
            shares.order_share(share, recipients, job)

    def _may_wait(self, cell: Cell, now: float) -> bool:
        """Whether `cell` still awaits something, while its class advances and has more cells to open."""
        peers = (other for other in self._window.collecting if other.task.size_class == cell.task.size_class)
        return (
            self._window.has_pending_blocks
            and bool(cell.assignments or not cell.assigned)
            and any(now < other.progressed_at + STALL_TIMEOUT_S for other in peers)
        )

    def _update_lookahead(self, counted: int) -> None:
        demands, previous = list(self._iterate_lookahead()), self._broadcasts
        self._broadcasts, self._credit = {}, len(demands)
        for job, reused in demands:
            for share in reused if job.spec.limit != "link" else ():
                self._broadcasts.setdefault(share, job)
                share.holders.dropped *= share in previous  # It was evicted while no cell was near.
            if job.spec.limit == "trusted" and self._count_spare_members(job) < 0:
                first, last = reused[0].holders.future, reused[-1].holders.future
                workers = counted & self._fleet.find_fitting_workers(2 * reused[-1].spec.resident_bytes)
                masks = [workers & mask for mask in (self._team, first & last, first | last, -1)]
                self._team |= self._fleet.take_workers(
                    masks, math.ceil(HOLDER_MARGIN * job.recovery_threshold)
                )
        demands = [demand for demand in demands if demand.job.spec.limit == "link"]
        self._placement = Placement(demands, counted) if demands else None

    def _order_broadcasts(self) -> int:
        """Send each share in a few waves, since each builds the masks again. Return who awaits no wave."""
        fleet, shares = self._fleet, self._shares
        workers = fleet.usable & ~(shares.paused | self._satisfied)
        for share, job in self._broadcasts.items():
            if lacking := workers & ~share.holders.future:
                lacking &= self._get_audience(share)
                counted = lacking & (shares.free_links | ~(fleet.overdue | fleet.late))
                if (counted & shares.free_links).bit_count() > _WAVE_QUORUM * counted.bit_count():
                    # Where shards are the limit, even a slow link keeps up with them.
                    recipients = shares.open_links | counted * (job.spec.limit == "trusted")
                    shares.order_share(share, lacking & recipients, job)
                if not (workers := workers & (~lacking | share.holders.future)):
                    break
        return workers

    def _order_lookahead(self) -> None:
        fleet, shares = self._fleet, self._shares
        counted = fleet.usable & ~fleet.overdue
        if self._credit < 0 or (self._placement and self._placement.counted != counted):
            self._update_lookahead(counted)
        workers = self._order_broadcasts()
        candidates = workers & self._placement.find_candidates() if self._placement else 0
        while self._placement and (unsatisfied := candidates & shares.free_links & ~self._satisfied):
            for worker in fleet.iterate_workers(unsatisfied):
                if choice := self._placement.choose_share(worker):
                    shares.order_share(choice[0], worker.bit, choice[1])
                else:
                    self._satisfied |= worker.bit
        self._satisfied |= workers & shares.free_links

    def _iterate_lookahead(self) -> Iterator[Demand]:
        """Yield the next cells, as far as the workers' caches reach."""
        window, seen = self._window, set[Share]()
        remaining_bytes = _LOOKAHEAD_CACHE_FRACTION * self._fleet.pace.cache_bytes
        demands = itertools.chain(
            (Demand(cell.block.job, cell.reused) for cell in window.collecting if cell.spare_count > 0),
            (
                Demand(job, window.list_reused_shares(job, index, part_index))
                for job, index in window.iterate_pending_blocks()
                for part_index in range(job.spec.layout.a.part_count)
            ),
        )
        for demand in itertools.islice(demands, _MAX_LOOKAHEAD_CELL_COUNT):
            for share in demand.shares:
                remaining_bytes -= 0 if share in seen else share.spec.resident_bytes
                seen.add(share)
            if remaining_bytes < 0:
                return
            if demand.shares:
                yield demand
