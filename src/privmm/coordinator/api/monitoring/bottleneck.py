"""Finds what limits the work, from samples of who waits for whom. See journal/bottleneck.md.

1. Work waits for its client while more of its blocks are finished and unread than are being computed, or
   while the client has submitted nothing. If that is so for half of the time, the client is the bottleneck.
2. In the rest of the time, the workers are the bottleneck unless enough of them for a cell have idle time.
3. Otherwise the workers wait for tasks, shares or grants, so the coordinators are the bottleneck.
"""

import itertools
from collections import Counter, deque
from collections.abc import Iterable, Mapping
from typing import NamedTuple

from privmm.coordinator.telemetry import Telemetry
from privmm.metadata.records import JobRecord
from privmm.protocol.batch_api import BOTTLENECK_WINDOW_S, Bottleneck

ALL_WORK, SINGLE_JOBS = "/all", "/single"
"""In place of a batch's ID, which has no slash: all jobs of the cluster, and those without a batch."""
_SATURATED_FRACTION = 0.7
"""A worker that is busy for this part of the time has no time to spare: its tasks arrive in bursts."""
_MAX_SAMPLE_COUNT = 128
_REPORT_DELAY_S = 1.5
"""A worker's busy time reaches a sample about this much later."""


class _Sample(NamedTuple):
    taken_at: float
    causes: Mapping[str, Bottleneck | None]
    """By batch ID, for those with work: whom it awaits. None if that depends on the workers' busy time."""
    busy_times_s: dict[str, float]
    """By name, of the usable workers."""
    recovery_threshold: int


def find_wait_cause(jobs: Iterable[tuple[JobRecord, float]], telemetry: Telemetry) -> Bottleneck | None:
    """Return whom unfinished `jobs` await. Each comes with its progress."""
    open_count = held_count = job_count = 0
    causes = set[Bottleneck | None]()
    for job, progress in jobs:
        counts = telemetry.block_counts.get(job.run_id, (0, 0))
        open_count, held_count, job_count = open_count + counts[0], held_count + counts[1], job_count + 1
        causes.add("client" if progress == 1 else telemetry.wait_causes.get(job.run_id))
    if held_count > open_count or not job_count or (not open_count and "client" in causes):
        return "client"
    return "workers" if "workers" in causes else None


class BottleneckMeter:
    def __init__(self) -> None:
        self._samples = deque[_Sample](maxlen=_MAX_SAMPLE_COUNT)

    def add_sample(
        self, now: float, causes: Mapping[str, Bottleneck | None], telemetry: Telemetry, threshold: int
    ) -> None:
        """`threshold` is the largest recovery threshold of the running jobs."""
        busy_times_s = {name: item.busy_s for name, item in telemetry.workers.items() if item.is_usable}
        self._samples.append(_Sample(now, causes, busy_times_s, threshold))
        while self._samples[0].taken_at < now - BOTTLENECK_WINDOW_S:
            self._samples.popleft()

    def find_bottleneck(self, batch_id: str) -> Bottleneck | None:
        """Return None if the batch has no work, or this coordinator does not lead."""
        if not (samples := self._list_samples(batch_id)):
            return None
        counts = Counter(sample.causes[batch_id] for sample in samples)
        if 2 * counts["client"] >= len(samples):
            return "client"
        cluster_fraction = 1 - counts["client"] / len(samples)
        is_saturated = (self.measure_busy_fraction(batch_id) or 0.0) >= _SATURATED_FRACTION * cluster_fraction
        return "workers" if is_saturated or counts["workers"] > counts[None] else "coordinators"

    def measure_busy_fraction(self, batch_id: str) -> float | None:
        """Return that of the R-th least busy worker, or of the lower quartile if that is busier.

        A tenth of the fleet may report any time, or stall, and cannot move this quantile far.
        """
        samples = self._list_samples(batch_id)

        def is_before_work(sample: _Sample) -> bool:
            """After a failover or a fleet's launch, the first samples lack the workers."""
            has_fleet = 2 * len(sample.busy_times_s) > len(samples[-1].busy_times_s)
            return sample.causes[batch_id] == "client" or not has_fleet

        samples = list(itertools.dropwhile(is_before_work, samples))
        if len(samples) < 2:
            return None
        first, last = samples[0], samples[-1]
        duration_s = last.taken_at - first.taken_at
        if first is not self._samples[0]:  # The work started within the window, and its end is not reported.
            duration_s = max(duration_s - _REPORT_DELAY_S, duration_s / 2)
        # A worker that has restarted counts from 0 again.
        times_s = sorted(
            last.busy_times_s[name] - busy_s
            for name, busy_s in first.busy_times_s.items()
            if last.busy_times_s.get(name, -1.0) >= busy_s
        )
        if not times_s or duration_s <= 0:
            return None
        threshold = max(sample.recovery_threshold for sample in samples)
        index = min(max(threshold - 1, len(times_s) // 4), len(times_s) - 1)
        return min(1.0, times_s[index] / duration_s)

    def _list_samples(self, batch_id: str) -> list[_Sample]:
        """Return those since the batch or the oldest present work started, unless it has ended."""
        keys = self._samples[-1].causes.keys() if self._samples else set()
        keys = keys - {ALL_WORK} if batch_id == ALL_WORK else keys & {batch_id}
        newest_first = itertools.takewhile(
            lambda sample: keys & sample.causes.keys(), reversed(self._samples)
        )
        return list(newest_first)[::-1]
