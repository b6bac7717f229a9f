"""The order in which reused shares are sent, ahead of the tasks that need them."""

import itertools
import math
from collections.abc import Iterator

from privmm.planning.cost_model import HOLDER_MARGIN
from privmm.scheduling.fleet import Fleet
from privmm.scheduling.placement import Demand, Placement
from privmm.scheduling.shares import ShareTracker
from privmm.scheduling.state import Cell, Job, Share
from privmm.scheduling.window import Window

_MAX_LOOKAHEAD_CELL_COUNT = 1024
_LOOKAHEAD_CELLS_PER_CHANGE = 128
_LOOKAHEAD_CACHE_FRACTION = 0.6


class Prefetcher:
    def __init__(self, fleet: Fleet, shares: ShareTracker, window: Window) -> None:
        self._fleet, self._shares, self._window = fleet, shares, window
        self._broadcasts: dict[Share, Job] | None = None
        """The shares that every worker gets, in order of first use."""
        self._placement: Placement | None = None
        self._credit = 0
        self._satisfied = 0
        """The workers that hold or await the whole lookahead."""

    def reset_lookahead(self, is_forced: bool) -> None:
        """Unless `is_forced`, a long lookahead outlasts a few changes, which bounds the cost of each."""
        self._satisfied, self._credit = 0, self._credit - _LOOKAHEAD_CELLS_PER_CHANGE
        if is_forced or self._credit < 0:
            self._broadcasts = None

    def order_shares(self) -> None:
        if not self._get_free_workers():
            return
        cells = [cell for cell in self._window.collecting if cell.reused]
        self._add_holders([cell for cell in cells if cell.block.job.spec.limit == "trusted"])
        if self._get_free_workers() & ~self._satisfied:
            self._order_lookahead()
        self._add_holders([cell for cell in cells if cell.block.job.spec.limit != "trusted"])

    def _get_free_workers(self) -> int:
        return self._fleet.usable & self._shares.free_links & ~self._shares.paused

    def _add_holders(self, cells: list[Cell]) -> None:
        """Give each of `cells` enough holders for the tasks that it lacks."""
        fleet, free = self._fleet, self._get_free_workers()
        for cell in cells if free else ():
            job, first, last = cell.block.job, cell.reused[0].holders, cell.reused[-1].holders
            holders = first.future & last.future
            if not (workers := free & ~(holders | cell.assigned | fleet.overdue)):
                continue
            holders &= fleet.usable & ~(fleet.overdue | cell.assigned)
            # A late worker is often raced before it is overdue, so no cell may depend on one.
            if (holders & ~fleet.late).bit_count() < cell.spare_count:
                holders &= ~fleet.late
            count = math.ceil(cell.spare_count * (HOLDER_MARGIN if job.spec.limit == "trusted" else 1))
            if (count := count - holders.bit_count()) <= 0:
                continue
            workers &= fleet.find_fitting_workers(cell.operand_bytes) & ~(first.refused | last.refused)
            dropped, recipients = first.dropped | last.dropped, 0
            for preferred in ((first.future | last.future) & ~dropped, ~dropped, -1):
                recipients |= fleet.take_workers(
                    workers & preferred & ~recipients, count - recipients.bit_count()
                )
            for share in cell.reused:
                self._shares.order_share(share, recipients, job)
            free = self._get_free_workers()

    def _order_lookahead(self) -> None:
        fleet, shares = self._fleet, self._shares
        counted = fleet.usable & ~fleet.overdue
        if self._broadcasts is None or (self._placement and self._placement.counted != counted):
            demands = list(self._iterate_lookahead())
            self._broadcasts, self._credit = {}, len(demands)
            for job, reused in demands:
                for share in reused if job.spec.limit == "compute" else ():
                    self._broadcasts.setdefault(share, job)
            demands = [demand for demand in demands if demand.job.spec.limit == "link"]
            self._placement = Placement(demands, counted) if demands else None
        workers = self._get_free_workers() & ~self._satisfied
        for share, job in self._broadcasts.items():
            holders = share.holders
            if recipients := workers & ~(holders.future | holders.dropped | holders.refused):
                shares.order_share(
                    share, recipients & fleet.find_fitting_workers(share.spec.resident_bytes), job
                )
                workers &= shares.free_links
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
