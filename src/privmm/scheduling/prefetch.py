"""The order in which reused shares are sent, ahead of the tasks that need them."""

import itertools
import statistics
from collections import Counter
from collections.abc import Iterator

from privmm.planning.cost_model import SLOWDOWN
from privmm.protocol.specs import count_task_macs
from privmm.scheduling import tuning
from privmm.scheduling.fleet import Fleet
from privmm.scheduling.peer_roles import PeerRoles
from privmm.scheduling.policies import Policies, Policy
from privmm.scheduling.queues import TaskQueues
from privmm.scheduling.shares import PACKED_FRACTION, ShareTracker
from privmm.scheduling.state import Cell, Demand, Job, Share
from privmm.scheduling.window import Window
from privmm.scheduling.worker_set import NO_WORKERS, FleetWorker, WorkerSet


class Prefetcher:
    def __init__(
        self,
        fleet: Fleet,
        shares: ShareTracker,
        window: Window,
        queues: TaskQueues,
        policies: Policies,
        roles: PeerRoles,
    ) -> None:
        self._queues, self._roles = queues, roles
        self._fleet, self._shares, self._window, self._policies = fleet, shares, window, policies
        self._waves: dict[Share, Job] = {}
        """The shares of the lookahead that go out in waves, in order of first use."""
        self._costly_jobs: set[Job] = set()
        """The dealt ones whose shares cost the shards more time than a further holder saves the fleet."""
        self._refresh_countdown = -1
        """The lookahead is built again once this is negative."""
        self._counted = NO_WORKERS
        """The workers that were usable and not overdue when it was built."""
        self._satisfied = NO_WORKERS
        """The workers that hold or await all that the lookahead has for them."""

    def reset_lookahead(self, is_forced: bool) -> None:
        """Unless `is_forced`, a long lookahead outlasts a few changes, which bounds the cost of each."""
        self._satisfied = NO_WORKERS
        self._refresh_countdown = (
            -1 if is_forced else self._refresh_countdown - tuning.LOOKAHEAD_CELLS_PER_CHANGE
        )

    def remove_worker(self, worker: FleetWorker) -> None:
        self._satisfied -= worker.as_set
        for policy in self._policies.values():
            policy.remove_worker(worker)

    def order_shares(self, now: float) -> None:
        if self._shares.receptive_workers - self._satisfied:
            self._order_lookahead()
        if self._shares.receptive_workers:
            cells = [cell for cell in self._window.incomplete if cell.reused and cell.spare_count > 0]
            if stalled_jobs := self._window.stalled_jobs:
                self._order_cell_shares([cell for cell in cells if cell.job in stalled_jobs], now)
                cells = [cell for cell in cells if cell.job not in stalled_jobs]
            self._order_cell_shares(cells, now)

    def _is_dealt(self, job: Job) -> bool:
        return job.spec.paths.is_dealt and not self._roles.is_paused

    def _get_policy(self, job: Job) -> Policy:
        """The planner deals because the coordinators would be the limit. While dealing pauses, they are."""
        is_paused = job.spec.paths.is_dealt and not job.spec.paths.is_forced and self._roles.is_paused
        return self._policies["trusted" if is_paused else job.spec.limit]

    def _order_cell_shares(self, cells: list[Cell], now: float) -> None:
        # The shares of further cells would evict those of the first.
        for cell in cells[: max(1, self._count_cells_in_reach([cell.reused for cell in cells]))]:
            self._add_holders(cell, now)

    def _order_lookahead(self) -> None:
        counted = self._fleet.usable - self._fleet.overdue
        if self._refresh_countdown < 0 or counted != self._counted:
            self._counted = counted
            self._build_lookahead()
        workers = self._order_waves()
        for policy in self._policies.values():
            policy.order_individual_shares(workers)
        self._satisfied |= workers & self._shares.free_links

    def _build_lookahead(self) -> None:
        demands, previous_waves = self._list_next_demands(), self._waves
        self._waves, self._refresh_countdown = {}, len(demands)
        self._costly_jobs = self._find_costly_jobs()
        for policy in self._policies.values():
            policy.set_lookahead([demand for demand in demands if self._get_policy(demand.job) is policy])
        for job, reused in itertools.chain(demands, self._iterate_paced_demands()):
            for share in reused if self._get_policy(job).get_wave_recipients() else ():
                self._waves.setdefault(share, job)
        for share in self._waves.keys() - previous_waves.keys():
            share.holders.dropped = NO_WORKERS  # They evicted it while no cell was near.

    def _find_costly_jobs(self) -> set[Job]:
        """A job bears an equal part of each input's bytes with the other running jobs that use it.

        A further holder's task replaces that of a slowed one, on the fleet that promise 5 covers.
        """
        fleet, jobs = self._fleet, [job for job in self._window.jobs.values() if job.spec.paths.is_dealt]
        use_counts = Counter(key for job in jobs for key in _get_set_sizes(job))
        trusted_rate = len(fleet.live_shards) * fleet.shard_bytes_per_second
        worker_rate = fleet.pace.macs_per_second * statistics.fmean(fleet.pace.thread_counts) / SLOWDOWN

        def is_costly(job: Job) -> bool:
            (a, b), layout = self._window.get_block_shares(job, 0, 0), job.spec.layout
            task_count = layout.block_count * layout.a.part_count * job.recovery_threshold
            saved_s = task_count * count_task_macs(a.spec, b.spec) / worker_rate / len(fleet.usable) ** 2
            size_bytes = sum(size / use_counts[key] for key, size in _get_set_sizes(job).items())
            return PACKED_FRACTION * size_bytes / trusted_rate > saved_s

        return set(filter(is_costly, jobs))

    def _list_next_demands(self) -> list[Demand]:
        window = self._window
        demands = itertools.chain(
            (
                Demand(cell.job, cell.reused)
                for cell in window.incomplete
                if cell.spare_count > 0 and cell.job not in window.stalled_jobs
            ),
            (
                Demand(job, window.list_reused_shares(job, index, part_index))
                for job, index in window.iterate_pending_blocks(is_long_term=True)
                if index not in job.early_cells or job.early_cells[index].missing_count > 0
                for part_index in range(job.spec.layout.a.part_count)
            ),
        )
        nearest = [item for item in itertools.islice(demands, tuning.MAX_LOOKAHEAD_CELL_COUNT) if item.shares]
        return nearest[: self._count_cells_in_reach([demand.shares for demand in nearest])]

    def _iterate_paced_demands(self) -> Iterator[Demand]:
        """Yield the first stripes of later dealt inputs: more of them, the nearer their first job is.

        One job needs all stripes, so they enter the lookahead together. Dealing them then would take the
        shards from their cells, and leave the workers idle.
        """
        window, distance, set_ids = self._window, 0, set[str]()
        if not any(job.spec.paths.is_dealt for job in window.jobs.values()):
            return
        remaining_bytes = self._fleet.pace.cache_bytes
        jobs = (job for job in window.jobs.values() if job.pending and job not in window.stalled_jobs)
        for job in sorted(jobs, key=lambda job: job.get_priority(job.pending[-1])):
            run, layout = job.spec.run, job.spec.layout
            is_first_use = run.a_set_id not in set_ids
            remaining_bytes -= is_first_use * layout.a.resident_bytes
            remaining_bytes -= (run.b_set_id not in set_ids) * layout.b.resident_bytes
            fraction = (tuning.PACED_LOOKAHEAD_BLOCK_COUNT - distance) / tuning.PACED_BLOCK_COUNT
            if remaining_bytes < 0 or fraction <= 0:
                return
            if is_first_use and distance and job.spec.paths.is_dealt and job.spec.is_a_reused:
                for index in job.pending[::-1][: int(fraction * len(job.pending))]:
                    for part_index in range(layout.a.part_count):
                        yield Demand(job, window.list_reused_shares(job, index, part_index)[:1])
            set_ids |= {run.a_set_id, run.b_set_id}
            distance += len(job.pending)

    def _count_cells_in_reach(self, cell_shares: list[list[Share]]) -> int:
        """Return how many of the first cells have shares that fit the workers' caches together."""
        remaining_bytes, seen = tuning.LOOKAHEAD_CACHE_FRACTION * self._fleet.pace.cache_bytes, set[Share]()
        for index, shares in enumerate(cell_shares):
            for share in shares:
                if share not in seen:
                    seen.add(share)
                    remaining_bytes -= share.spec.resident_bytes
            if remaining_bytes < 0:
                return index
        return len(cell_shares)

    def _order_waves(self) -> WorkerSet:
        """Send each share in few waves, since each builds the masks again. Return who awaits no wave.

        A worker that misses a share's wave gets no later share before that one.
        """
        fleet, shares = self._fleet, self._shares
        workers = fleet.usable - shares.paused - self._satisfied
        for share, job in self._waves.items():
            lacking = workers - share.holders.held_or_pending
            if lacking and not self._is_wave_useless(share, job):
                lacking &= self._get_wave_recipients(share)
                # No wave waits for the link of a worker that is late or overdue.
                counted = lacking - ((fleet.overdue | fleet.late) - shares.free_links)
                has_quorum = len(counted & shares.free_links) > tuning.WAVE_QUORUM_FRACTION * len(counted)
                if has_quorum and not self._is_dealt(job):
                    shares.order_share(share, lacking & shares.open_links, job)
                elif has_quorum and not self._would_evict_used_shares(share, counted):
                    # A second dealing would cost the shard as much as the first, so no worker is left out.
                    shares.order_share(share, self._get_wave_recipients(share), job)
                if not (workers := workers - (lacking - share.holders.held_or_pending)):
                    break
        return workers

    def _would_evict_used_shares(self, share: Share, workers: WorkerSet) -> bool:
        """Whether side b must wait, since the shares in use and those that most `workers` await fill memory.

        Workers would read those in use from their disks again and again, or lose those in transit.
        """
        in_transit = self._shares.in_transit if share.spec.side == "b" else ()
        if not (
            awaited := {item for item in in_transit if 2 * len(item.holders.pending & workers) > len(workers)}
        ):
            return False
        cells = (*self._window.incomplete, *self._window.early_cells.values())
        shares = {cell.b for cell in cells if cell.b.holders.held} | awaited | {share}
        size_bytes = sum(item.spec.resident_bytes for item in shares)
        return size_bytes > tuning.ACTIVE_SHARE_MEMORY_FRACTION * self._fleet.pace.memory_bytes

    def _is_wave_useless(self, share: Share, job: Job) -> bool:
        """Whether a further wave of a dealt share would cost the shards more time than it gains."""
        fleet, margin = self._fleet, self._fleet.max_malicious_count
        holders = (share.holders.held & fleet.usable) - fleet.overdue
        return self._has_enough_holders(job, share.holders.held_or_pending) or (
            job.spec.paths.is_dealt
            and len(holders & self._queues.idle) > 2 * margin
            and fleet.count_points(holders) >= job.recovery_threshold + margin
        )

    def _has_enough_holders(self, job: Job, holders: WorkerSet) -> bool:
        """Up to a tenth of the fleet does without a costly share. A longer batch may repay it to more."""
        fleet, margin = self._fleet, self._fleet.max_malicious_count
        return (
            job in self._costly_jobs
            and len(fleet.usable - holders) <= margin
            and fleet.count_points(holders & fleet.usable - fleet.overdue) >= job.recovery_threshold + margin
        )

    def _get_wave_recipients(self, share: Share) -> WorkerSet:
        """Return the workers that a later wave of `share` may include."""
        if (job := self._waves.get(share)) is None:
            return NO_WORKERS
        workers = self._get_policy(job).get_wave_recipients()
        workers &= self._fleet.find_fitting_workers(share.spec.resident_bytes)
        return workers - share.holders.ineligible - self._shares.paused - self._satisfied

    def _add_holders(self, cell: Cell, now: float) -> None:
        """Give an open cell enough holders for the tasks that it lacks, counting those that await a wave."""
        fleet = self._fleet
        holders = cell.reused[0].holders.held_or_pending & cell.reused[-1].holders.held_or_pending
        if not fleet.usable - holders or self._has_enough_holders(cell.job, holders):
            return
        holders = eligible = cell.find_eligible_workers(fleet) - fleet.overdue - cell.assigned
        for share in cell.reused:
            if holders - share.holders.held_or_pending:
                holders &= share.holders.held_or_pending | self._get_wave_recipients(share)
        lacking = eligible - holders - self._shares.paused
        if not lacking & self._shares.free_links:
            return
        # A late worker is often raced before it is overdue, so no cell may depend on one.
        timely = holders - fleet.late - fleet.expand_points(cell.assigned)
        if (count := cell.spare_count - fleet.count_points(timely)) > 0:
            policy = self._get_policy(cell.job)
            recipients = policy.choose_extra_holders(cell, lacking, count, self._may_wait(cell, now))
            self._satisfied -= recipients
            for share in cell.reused:
                self._shares.order_share(share, recipients, cell.job)

    def _may_wait(self, cell: Cell, now: float) -> bool:
        """Whether `cell` still awaits something, while its class advances and has more cells to open."""
        peers = (other for other in self._window.incomplete if other.task.size_class == cell.task.size_class)
        return (
            self._window.has_pending_blocks
            and bool(cell.assignments or not cell.assigned)
            and any(now < other.progressed_at + tuning.STALL_TIMEOUT_S for other in peers)
        )


def _get_set_sizes(job: Job) -> dict[str, int]:
    """Return the resident bytes of one worker's shares of each input, by set ID."""
    run, layout = job.spec.run, job.spec.layout
    return {run.a_set_id: layout.a.resident_bytes, run.b_set_id: layout.b.resident_bytes}
