"""When a job needs a plan for fewer workers.

A new plan sends every share again, so a fleet that is only overloaded must never cause one.
"""

import math

from privmm.protocol.commands import Outbox
from privmm.scheduling import tuning
from privmm.scheduling.fleet import Fleet
from privmm.scheduling.policies import Policies
from privmm.scheduling.shares import ShareTracker
from privmm.scheduling.state import Cell
from privmm.scheduling.window import Window


class StallDetector:
    def __init__(
        self, fleet: Fleet, shares: ShareTracker, window: Window, policies: Policies, outbox: Outbox
    ) -> None:
        self._fleet, self._shares, self._window = fleet, shares, window
        self._policies, self._outbox = policies, outbox

    def check_cell(self, cell: Cell, now: float) -> None:
        """Report a cell that needs more workers than fit its shares, may hold them, or answer."""
        if cell.missing_count <= 0:
            return
        usable_count, threshold = len(self._fleet.usable), cell.recovery_threshold
        if len(cell.find_eligible_workers(self._fleet) | cell.delivered) < threshold:
            # Workers that have left may return. Those that are present but ineligible stay so.
            if usable_count >= threshold or now > cell.progressed_at + tuning.STALL_TIMEOUT_S:
                self._outbox.report_stall(cell.job.spec.run, usable_count)
        elif self._is_stalled(cell, now):
            self._outbox.report_stall(cell.job.spec.run, len(cell.latencies_s))

    def _is_stalled(self, cell: Cell, now: float) -> bool:
        """Whether no piece has come for long, for this cell or for any job that needs as many workers."""
        silent_since = now - self._get_timeout(cell)
        return cell.progressed_at < silent_since and all(
            job.progressed_at < silent_since
            for job in self._window.jobs.values()
            if job.recovery_threshold >= cell.recovery_threshold and job.is_express == cell.job.is_express
        )

    def _get_timeout(self, cell: Cell) -> float:
        slowest_piece_s = cell.latencies_s[-1] if cell.latencies_s else 0.0
        timeout_s = max(tuning.STALL_TIMEOUT_S, tuning.STALL_FACTOR * slowest_piece_s)
        if cell.job.is_express and not cell.has_shares_in_transit:
            return timeout_s
        # The workers that the cell needs may be downloading its shares, or those of other cells. In the worst
        # case, one link's speed is all that the shards have for the shares in transit.
        s_per_byte = tuning.STALL_FACTOR / self._fleet.pace.link_bytes_per_second
        transit_s = s_per_byte * self._shares.transit_bytes
        if self._shares.in_transit and self._policies[cell.job.spec.limit].has_slow_links:
            transit_s = math.inf
        return max(timeout_s, min(transit_s, tuning.TRANSFER_TIMEOUT_S), s_per_byte * cell.operand_bytes)
