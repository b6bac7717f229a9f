"""The order in which reused shares are sent, ahead of the tasks that need them."""

import math
from collections.abc import Iterator

from privmm.coding.parameters import SIDES
from privmm.planning.cost_model import HOLDER_MARGIN
from privmm.scheduling.fleet import Fleet
from privmm.scheduling.shares import ShareTracker
from privmm.scheduling.state import Cell, Job, Share
from privmm.scheduling.window import Window, is_reused

_MAX_LOOKAHEAD_SHARE_COUNT = 256
_LOOKAHEAD_CACHE_FRACTION = 0.6


class Prefetcher:
    def __init__(self, fleet: Fleet, shares: ShareTracker, window: Window) -> None:
        self._fleet, self._shares, self._window = fleet, shares, window
        self._lookahead: list[tuple[Share, Job]] | None = None
        self._satisfied = 0
        """The workers that hold or await the whole lookahead."""

    def reset_lookahead(self) -> None:
        self._lookahead, self._satisfied = None, 0

    def order_shares(self) -> None:
        fleet, shares = self._fleet, self._shares
        workers = fleet.usable & ~shares.paused
        for cell in self._window.collecting:
            if not workers & shares.free_links:
                return
            if len(cell.on_demand) < 2:
                self._add_holders(cell, workers)
        if not (workers := workers & shares.free_links & ~self._satisfied):
            return
        if self._lookahead is None:
            self._lookahead = self._build_lookahead()
        for share, job in self._lookahead:
            holders = share.holders
            if recipients := workers & ~(holders.future | holders.dropped | holders.refused):
                shares.order_share(
                    share, recipients & fleet.find_fitting_workers(share.spec.resident_bytes), job
                )
                if not (workers := workers & shares.free_links):
                    return
        self._satisfied |= workers

    def _add_holders(self, cell: Cell, workers: int) -> None:
        """Give an open cell R holders that deliver, or all workers if their processors are the limit."""
        job, reused, fleet = cell.block.job, cell.reused, self._fleet
        first, last = reused[0].holders, reused[-1].holders
        holders, dropped = first.future & last.future, first.dropped | last.dropped
        workers &= self._shares.free_links & ~(holders | cell.assigned | first.refused | last.refused)
        if not (workers and (workers := workers & fleet.find_fitting_workers(cell.operand_bytes))):
            return
        recipients = workers & ~dropped if job.spec.limit == "compute" else 0
        target_count = math.ceil(
            cell.recovery_threshold * (HOLDER_MARGIN if job.spec.limit == "trusted" else 1)
        )
        workers &= ~fleet.overdue
        for preferred in ((first.future | last.future) & ~dropped, ~dropped, -1):
            counted = (holders | recipients) & fleet.usable & ~fleet.overdue | cell.delivered
            recipients |= fleet.take_workers(
                workers & preferred & ~recipients, target_count - counted.bit_count()
            )
        for share in reused:
            self._shares.order_share(share, recipients, job)

    def _build_lookahead(self) -> list[tuple[Share, Job]]:
        """Return the shares that every worker gets, in order of first use, as far as their caches reach."""
        remaining_bytes = _LOOKAHEAD_CACHE_FRACTION * self._fleet.pace.cache_bytes
        jobs: dict[Share, Job] = {}
        for share, job in self._iterate_upcoming_shares():
            if share not in jobs:
                remaining_bytes -= share.spec.resident_bytes
                if remaining_bytes < 0 or len(jobs) == _MAX_LOOKAHEAD_SHARE_COUNT:
                    break
                jobs[share] = job
        # On slow links, an open cell would close before one more holder had its shares.
        opened = {share for cell in self._window.collecting for share in cell.reused}
        return sorted(
            ((share, job) for share, job in jobs.items() if job.spec.limit != "trusted"),
            key=lambda item: (
                (item[0].spec.side, item[0] in opened) if item[1].spec.limit == "link" else ("", 0)
            ),
        )

    def _iterate_upcoming_shares(self) -> Iterator[tuple[Share, Job]]:
        for cell in self._window.collecting:
            yield from ((share, cell.block.job) for share in cell.reused)
        first_indexes: dict[str, int] = {}
        for job in self._window.list_waiting_jobs():
            layout, run = job.spec.layout, job.spec.run
            first_stripe = job.pending[0] // layout.b.range_count
            for side in reversed(SIDES):
                set_id, partition = (run.a_set_id, layout.a) if side == "a" else (run.b_set_id, layout.b)
                if is_reused(job, side):
                    start = first_stripe * partition.part_count if side == "a" else 0
                    stop = first_indexes.get(set_id, partition.sharing_count)
                    first_indexes[set_id] = min(start, stop)
                    yield from (
                        (self._shares.get_share(job, side, index), job) for index in range(start, stop)
                    )
