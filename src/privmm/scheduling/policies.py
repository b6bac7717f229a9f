"""Who gets a share that several cells use. The resource that limits a job's plan selects the policy.

A share that only one cell uses needs no policy: it is sent with each task.
"""

import math

from privmm.planning.cost_model import HOLDER_MARGIN, Limit
from privmm.scheduling import tuning
from privmm.scheduling.fleet import Fleet
from privmm.scheduling.placement import Placement
from privmm.scheduling.shares import ShareTracker
from privmm.scheduling.state import Cell, Demand
from privmm.scheduling.worker_set import NO_WORKERS, FleetWorker, WorkerSet


class Policy:
    """Where the workers' processors are the limit, every worker must work, and so gets every share."""

    has_slow_links = False
    """Whether a share may take much longer to reach a worker than a task takes to run."""

    def __init__(self, fleet: Fleet, shares: ShareTracker) -> None:
        self._fleet, self._shares = fleet, shares

    def get_wave_recipients(self) -> WorkerSet:
        """Return the workers that get all shares, together and in order of first use."""
        return self._fleet.usable

    def set_lookahead(self, demands: list[Demand]) -> None:
        """Learn the next cells of this policy's jobs, most urgent first."""

    def order_individual_shares(self, workers: WorkerSet) -> None:
        """Fill the downlinks of `workers` with shares that no wave brings, as far as any are of use."""

    def choose_extra_holders(self, cell: Cell, lacking: WorkerSet, count: int, may_wait: bool) -> WorkerSet:
        """Choose among `lacking` for a cell that is `count` holders short.

        `may_wait` is whether the shards have other work for now.
        """
        # A worker that has one of the cell's two shares costs least.
        partial_holders = cell.reused[0].holders.held_or_pending | cell.reused[-1].holders.held_or_pending
        return (lacking & self._shares.free_links).take(count, partial_holders)

    def remove_worker(self, worker: FleetWorker) -> None:
        pass


class HolderGroupPolicy(Policy):
    """Where the coordinators are the limit, each holder costs time, so few more than R get the shares.

    The same workers hold all shares, so that any two of them multiply.
    """

    _members = NO_WORKERS

    def get_wave_recipients(self) -> WorkerSet:
        return self._members

    def set_lookahead(self, demands: list[Demand]) -> None:
        """Fill a group that has fewer than R members, first with the workers that hold the shares already."""
        fleet = self._fleet
        if not demands:
            self._members = NO_WORKERS
        for job, shares in demands:
            if fleet.count_points(self._members & fleet.usable) < job.recovery_threshold:
                first, last = shares[0].holders.held_or_pending, shares[-1].holders.held_or_pending
                workers = fleet.find_fitting_workers(2 * shares[-1].spec.resident_bytes) - fleet.overdue
                count = math.ceil(HOLDER_MARGIN * job.recovery_threshold)
                self._members |= workers.take(count, self._members, first & last, first | last)

    def choose_extra_holders(self, cell: Cell, lacking: WorkerSet, count: int, may_wait: bool) -> WorkerSet:
        """Choose the members that lack a share, in one wave. Add members only if those are too few.

        A new member needs every share, and sending those makes other members late, which asks for more. So
        the group stops growing once R of its members must be honest, unless nothing else can advance.
        """
        fleet, members = self._fleet, lacking & self._members
        count -= len(members - fleet.late)
        if may_wait:
            honest_count = fleet.count_points(self._members & fleet.usable) - fleet.max_malicious_count
            count = min(count, cell.recovery_threshold - honest_count)
        newcomers = super().choose_extra_holders(cell, lacking - members, max(0, count), may_wait)
        self._members |= newcomers
        return members | newcomers

    def remove_worker(self, worker: FleetWorker) -> None:
        self._members -= worker.as_set


class PlacementPolicy(Policy):
    """Where the workers' links are the limit, a slow one cannot download all shares, so each has its own."""

    has_slow_links = True
    _placement: Placement | None = None
    _demands: list[Demand]
    _order_count = 0
    """Since the placement was built."""

    def get_wave_recipients(self) -> WorkerSet:
        return NO_WORKERS

    def set_lookahead(self, demands: list[Demand]) -> None:
        self._demands, self._order_count = demands, 0
        counted = self._fleet.usable - self._fleet.overdue
        self._placement = Placement(demands, counted, self._find_slow_workers(demands)) if demands else None

    def order_individual_shares(self, workers: WorkerSet) -> None:
        """Workers choose one share each in turn, so that each choice takes account of the others."""
        if self._order_count >= len(self._fleet.workers):  # By now, other workers may have fallen behind.
            self.set_lookahead(self._demands)
        if not (placement := self._placement):
            return
        workers -= placement.find_full_holders()
        while workers := workers & self._shares.free_links:
            for worker in self._fleet.iterate_workers(workers):
                if choice := placement.choose_share(worker):
                    self._shares.order_share(choice[0], worker.as_set, choice[1])
                    self._order_count += 1
                else:
                    workers -= worker.as_set

    def _find_slow_workers(self, demands: list[Demand]) -> WorkerSet:
        """Reports tell before the first share. The bytes that arrive reveal a link that has slowed since."""
        sizes = dict.fromkeys(self._fleet.workers.values(), 0)
        for share in {share for demand in demands for share in demand.shares}:
            size_bytes = share.spec.packed_bytes
            for worker in self._fleet.iterate_workers(share.holders.held):
                sizes[worker] += size_bytes
        full_bytes = sorted(sizes.values())[int(tuning.FULL_SPEED_QUANTILE * len(sizes))] if sizes else 0
        full_rate = self._fleet.pace.link_bytes_per_second
        return WorkerSet.from_workers(
            worker
            for worker, size_bytes in sizes.items()
            if size_bytes < tuning.SLOW_LINK_FRACTION * full_bytes
            or worker.status.link_bytes_per_second < tuning.SLOW_LINK_FRACTION * full_rate
        )


Policies = dict[Limit, Policy]


def create_policies(fleet: Fleet, shares: ShareTracker) -> Policies:
    return {
        "compute": Policy(fleet, shares),
        "trusted": HolderGroupPolicy(fleet, shares),
        "link": PlacementPolicy(fleet, shares),
    }
