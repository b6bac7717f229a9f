"""Finds the shards, and the scheduler, that a part of the workers cannot reach.

A worker counts against one process only while it answers another, so a dead or frozen worker counts against
none. The workers that may be malicious cannot cause a verdict, unless no job can run without them.
A connection that congestion may have stalled counts against none either.
"""

import time
from collections import Counter
from collections.abc import Iterable, Mapping

from privmm.coordinator.messages import ShardHeartbeat
from privmm.coordinator.sessions import STALLED_INTERVAL_COUNT, SessionTable
from privmm.coordinator.silence import SUSPICION_S, SilenceLimit
from privmm.planning.quorums import count_malicious_workers, count_names
from privmm.scheduling.fleet import Fleet
from privmm.scheduling.worker_set import NO_WORKERS, WorkerSet

CONNECTION_INTERVAL_COUNT = 12
"""The heartbeat intervals that a worker gets to connect to a new process, or a new worker to all."""
LOSS_INTERVAL_COUNT = 10
"""A link counts as congested for this many heartbeat intervals after its last reported loss."""
_SHORTAGE_LIFETIME_S = 10.0
"""The main process repeats a MemoryShortage within this time, for as long as its job has no plan."""
_SCHEDULER_NAME = "scheduler"
_MAX_LOST_FRACTION = 0.25
_MAX_LOST_FRACTION_AT_RECOVERY = 0.2


def _increment_counts(counts: Counter[str], keys: Iterable[str]) -> Counter[str]:
    """Return for how many consecutive calls each of `keys` has been given."""
    return Counter({key: counts[key] + 1 for key in keys})


class _CongestionFilter:
    """Ignores the stalls that packet loss explains. TCP's own timeout of 60 s limits the delay."""

    def __init__(self) -> None:
        self._loss_ages: dict[str, int] = {}
        self._is_fleet_congested = False
        self._stall_counts: dict[str, Counter[str]] = {}

    def record_losses(self, lossy_keys: Iterable[str], worker_count: int) -> None:
        """Call once an interval. Losses of over a tenth of the workers show a congested shared link."""
        self._loss_ages = {key: age + 1 for key, age in self._loss_ages.items() if age < LOSS_INTERVAL_COUNT}
        self._loss_ages.update(dict.fromkeys(lossy_keys, 1))
        self._is_fleet_congested = count_names(self._loss_ages) > count_malicious_workers(worker_count)

    def filter_stalled_keys(self, process: str, keys: Iterable[str]) -> set[str]:
        """Return those of `keys` that have been stalled for longer without congestion than with it.

        TCP doubles its retransmission timeout, so only those have retransmitted on an uncongested link.
        """
        previous, counts, stalled_keys = self._stall_counts.get(process, Counter()), Counter[str](), set()
        for key in keys:
            is_congested = self._is_fleet_congested or key in self._loss_ages
            counts[key] = previous[key] + (-1 if is_congested else 1)
            if counts[key] > 0 and not is_congested:
                stalled_keys.add(key)
        self._stall_counts[process] = counts
        return stalled_keys


class ReachabilityMonitor:
    """Call each `find` method once a heartbeat interval, with the last heartbeats of the working shards."""

    def __init__(self, fleet: Fleet, table: SessionTable, silence: SilenceLimit) -> None:
        self._fleet, self._table, self._silence = fleet, table, silence
        self.min_worker_count = 0
        self.task_bytes = 0
        """The memory that a worker needs for the most urgent cell."""
        self._shortage_bytes, self._shortage_expires_at = 0, 0.0
        self.missing_keys: set[str] = set()
        """The workers that reach a shard, and perhaps not the scheduler. The shards probe them."""
        self._shard_ages, self._unlinked_counts = Counter[str](), Counter[str]()
        self._partial_counts, self._unregistered_counts = Counter[str](), Counter[str]()
        self.admissions: dict[str, bool] = {}
        """By working shard: the value for `FleetShard.is_admitted`."""
        self._partial_names: set[str] = set()
        self._isolated_count = 0
        self._congestion = _CongestionFilter()

    def record_memory_shortage(self, min_memory_bytes: int) -> None:
        self._shortage_bytes = min_memory_bytes
        self._shortage_expires_at = time.monotonic() + _SHORTAGE_LIFETIME_S

    def find_partial_shards(self, heartbeats: Mapping[str, ShardHeartbeat]) -> dict[str, str]:
        """Return the cause for each shard whose use would make too many workers unusable."""
        fleet = self._fleet
        workers = WorkerSet.from_workers(w for w in fleet.workers.values() if not w.status.is_draining)
        reached, stalled, unlinked = dict[str, WorkerSet](), NO_WORKERS, NO_WORKERS
        lossy_keys = self._table.lossy_keys.union(*(item.lossy_keys for item in heartbeats.values()))
        self._congestion.record_losses(lossy_keys, len(fleet.workers))
        for name, heartbeat in heartbeats.items():
            keys = self._congestion.filter_stalled_keys(name, heartbeat.stalled_keys)
            # Congestion that begins after a shard's removal does not readmit it.
            stalled_here = fleet.find_workers(heartbeat.stalled_keys if name in self._partial_names else keys)
            reached[name] = (workers & fleet.shards[name].workers) - stalled_here
            stalled |= stalled_here
            unlinked |= workers - fleet.shards[name].workers
        self._shard_ages = _increment_counts(self._shard_ages, heartbeats)
        self._unlinked_counts = _increment_counts(self._unlinked_counts, fleet.list_keys(unlinked))
        suspected_keys = fleet.list_keys(stalled)
        suspected_keys += [k for k, n in self._unlinked_counts.items() if n > CONNECTION_INTERVAL_COUNT]
        answering_keys = self._table.probe_keys(suspected_keys, time.monotonic() - SUSPICION_S)
        witnesses = (workers - stalled - unlinked) | fleet.find_workers(answering_keys)
        partial_names = self._select_partial_shards(reached, witnesses, _MAX_LOST_FRACTION)
        self._partial_counts = _increment_counts(self._partial_counts, partial_names)
        unrecovered_names = self._select_partial_shards(reached, workers, _MAX_LOST_FRACTION_AT_RECOVERY)
        self._partial_names &= unrecovered_names
        self._partial_names.update(n for n, count in self._partial_counts.items() if self._has_lasted(count))
        self.admissions = {
            name: self._shard_ages[name] > CONNECTION_INTERVAL_COUNT and name not in unrecovered_names
            for name in heartbeats
        }
        return {
            name: f"only {len(reached[name])} of {len(workers)} workers reach it"
            for name in self._partial_names
        }

    def find_isolation(self, heartbeats: Mapping[str, ShardHeartbeat]) -> int | None:
        """Return how many workers reach the scheduler, if far more have long reached one of these shards."""
        fleet = self._fleet
        stalled_keys = self._congestion.filter_stalled_keys(_SCHEDULER_NAME, self._table.stalled_keys)
        shards = [fleet.shards[name] for name in heartbeats]
        unregistered_keys = {
            key
            for shard in shards
            if len(shard.worker_keys) > len(shard.workers)
            for key in shard.worker_keys - fleet.workers.keys()
        }
        # A stalled connection is closed later. Its worker then needs no time to connect.
        self._unregistered_counts = _increment_counts(self._unregistered_counts, unregistered_keys)
        self._unregistered_counts.update(dict.fromkeys(stalled_keys, CONNECTION_INTERVAL_COUNT))
        self.missing_keys = {
            k for k, n in self._unregistered_counts.items() if n >= CONNECTION_INTERVAL_COUNT
        }
        reached_keys = fleet.workers.keys() - stalled_keys
        reached_count = count_names(reached_keys) if self.missing_keys else len(reached_keys)
        best_count = max(
            (
                count_names(reached_keys | self.missing_keys.intersection(heartbeat.answering_keys))
                for heartbeat in heartbeats.values()
                if heartbeat.answering_keys
            ),
            default=0,
        )
        is_isolated = reached_count < self._get_required_count(best_count, _MAX_LOST_FRACTION)
        if best_count > reached_count:
            reached, missing_count = fleet.find_workers(reached_keys), best_count - reached_count
            counts = map(self._count_responsive_points, self._list_fitting_subsets(reached))
            if any(count < self.min_worker_count <= count + missing_count for count in counts):
                # Small workers count here, so a false size causes no more than the hourly resignation.
                is_isolated, reached_count = True, self._count_responsive_points(reached)
        self._isolated_count = self._isolated_count + 1 if is_isolated else 0
        return reached_count if self._has_lasted(self._isolated_count) else None

    def _count_responsive_points(self, workers: WorkerSet) -> int:
        """Return how many pieces a new plan can expect from `workers`."""
        return self._fleet.count_points(workers - self._fleet.unresponsive)

    def _list_fitting_subsets(self, workers: WorkerSet) -> list[WorkerSet]:
        """Return `workers`, and those of them that have each size of memory that a job needs."""
        shortage_bytes = self._shortage_bytes if time.monotonic() < self._shortage_expires_at else 0
        members = list(self._fleet.iterate_workers(workers))
        return [
            WorkerSet.from_workers(worker for worker in members if worker.status.memory_bytes >= size_bytes)
            for size_bytes in {0, self.task_bytes, shortage_bytes}
        ]

    def _is_blocking_jobs(self, workers: WorkerSet, reached: WorkerSet) -> bool:
        """Return whether jobs need `workers` outside `reached`, whose stalls their cut links explain."""
        candidates = workers - (self._fleet.unresponsive & reached)
        responsive_count = self._count_responsive_points(workers & reached)
        return responsive_count < self.min_worker_count <= self._fleet.count_points(candidates)

    def _has_lasted(self, interval_count: int) -> bool:
        return interval_count + STALLED_INTERVAL_COUNT >= self._silence.interval_count

    def _get_required_count(self, best_count: int, max_lost_fraction: float) -> float:
        """Return how many of `best_count` workers must remain usable."""
        lost_count = max(max_lost_fraction * best_count, count_malicious_workers(best_count))
        return max(best_count - lost_count, self.min_worker_count * (best_count >= self.min_worker_count))

    def _select_partial_shards(
        self, reached: Mapping[str, WorkerSet], workers: WorkerSet, max_lost_fraction: float
    ) -> set[str]:
        """Keep the shards that reach the most of `workers`, while enough workers reach all that are kept."""
        counts = {name: len(reached[name] & workers) for name in reached}
        required_count = self._get_required_count(max(counts.values(), default=0), max_lost_fraction)
        partial_names, has_kept_shard = set(), False
        for name in sorted(counts, key=lambda name: (-counts[name], name in self._partial_names, name)):
            subsets = (
                self._list_fitting_subsets(workers) if has_kept_shard and workers - reached[name] else ()
            )
            is_blocking = any(self._is_blocking_jobs(subset, reached[name]) for subset in subsets)
            if is_blocking or len(workers & reached[name]) < required_count:
                partial_names.add(name)
            else:
                workers, has_kept_shard = workers & reached[name], True
        return partial_names
