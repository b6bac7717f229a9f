"""Samples a simulated night, and reports the figures that `benchmarks.night_phases` has for a real one."""

import logging
from collections import Counter

import numpy as np

_SAMPLE_PERIOD_S = 1.0
_logger = logging.getLogger(__name__)


class NightMeter:
    def __init__(self, cluster, night):
        self._cluster, self._clock, self._night = cluster, cluster.clock, night
        self._started_at, self._phase_ends = self._clock.now, {}
        self._counts = Counter()
        """Sums over the samples."""
        self._reported_totals = self._initial_totals = self._get_totals()

    def start_sampling(self):
        cluster, counts = self._cluster, self._counts
        workers = [worker for worker in cluster.workers.values() if worker.is_connected]
        counts["workers"] += len(workers)
        counts["idle workers"] += sum(not worker.state._running for worker in workers)
        counts["paused"] += _SAMPLE_PERIOD_S * cluster.scheduler.peer_roles.is_paused
        if cluster.choices and "upload" not in self._phase_ends:
            self._phase_ends["upload"] = self._get_totals()
        if "models" not in self._phase_ends and self._has_dealt_models(workers):
            self._phase_ends["models"] = self._get_totals()
        period_s = self._night.report_period_s
        if period_s and self._clock.now >= self._reported_totals["time"] + period_s:
            totals = self._get_totals()
            _logger.info(self._describe_interval(self._reported_totals, totals))
            self._reported_totals = totals
        self._clock.call_at(self._clock.now + _SAMPLE_PERIOD_S, self.start_sampling)

    def describe_phases(self):
        ends = self._phase_ends | {"products": self._get_totals()}
        starts = [self._initial_totals, *ends.values()]
        return "\n  ".join(
            f"{name:8} {self._describe_interval(start, ends[name])}"
            for name, start in zip(ends, starts, strict=False)
        )

    def _has_dealt_models(self, workers):
        """Return whether 90% of `workers` hold a share of each model."""
        records = self._cluster.sharing_sets.records.values()
        sharing_ids = [f"{record.id}-0" for record in records if record.matrix_id.startswith("b")]
        counts = Counter(key for worker in workers for key in worker.cache.list_shares())
        return sum(counts[key] >= 0.9 * len(workers) for key in sharing_ids) >= self._night.model_count

    def _get_totals(self):
        cluster, now = self._cluster, self._clock.now
        busy_s = [link.cores.busy_s - max(0, link.cores.free_at - now) for link in cluster.links]
        return Counter(
            {"time": now, "jobs": len(cluster.finish_times), "busy": np.array(busy_s)}
            | self._counts
            | cluster.byte_counts
            | {"evictions": sum(worker.lost_share_count for worker in cluster.workers.values())}
        )

    def _describe_interval(self, start, stop):
        change = Counter({key: stop[key] - start[key] for key in stop})
        duration_s = max(change["time"], 1e-9)
        loads = change["busy"] / duration_s
        return (
            f"{stop['time'] - self._started_at:4.0f} s: {stop['jobs']:3} jobs; "
            f"MB/s: {change['shares'] / duration_s / 1e6:4.0f} shares, "
            f"{change['products'] / duration_s / 1e6:4.0f} products; "
            f"workers idle {change['idle workers'] / max(1, change['workers']):3.0%}; "
            f"coordinators busy {loads.mean():4.0%} ({' '.join(f'{100 * load:3.0f}' for load in loads)}); "
            f"{change['evictions']} shares lost; paused {change['paused']:.0f} s"
        )
