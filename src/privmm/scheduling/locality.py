"""Where the work goes if consumers run on the coordinators' machines. journal/locality.md has the evidence.

A consumer reads a remote block far more slowly than a local one, so each machine decodes for its own. One
that falls behind first loses its segments to the others. They take its blocks only once its backlog exceeds
theirs by about a window, and only as many as its consumer reads without delay.
"""

import bisect
import heapq
import itertools
import math
import statistics
from collections import Counter, defaultdict, deque
from collections.abc import Collection, Iterable, Iterator

from privmm.scheduling import tuning
from privmm.scheduling.fleet import Fleet
from privmm.scheduling.job_queue import LOCAL_MEMORY_FRACTION
from privmm.scheduling.state import Block, Job, Priority

PendingBlock = tuple[Job, int]
"""The job and the block's index."""


class Locality:
    def __init__(self, fleet: Fleet, jobs: Collection[Job]) -> None:
        """`jobs` is a live view."""
        self._fleet, self._jobs = fleet, jobs
        self._backlog_counts, self.backlog_bytes = Counter[str](), Counter[str]()
        """By coordinator: its consumers' unread blocks, up to the next one of the machine furthest ahead."""
        self._size_classes: dict[str, int] = {}
        """By coordinator: that of its consumers' next block, if they have one."""
        self._live_names: set[str] = set()
        self._max_lag_count, self._initial_limit_bytes = 0, 0.0
        self._are_independent = True
        """Whether a worker's memory holds a side b for each machine. Otherwise the machines take turns."""
        self._remote_bytes, self._released_bytes = Counter[str | None](), Counter[str | None]()
        """By consumer ID: its blocks on other machines, and those released since the last update."""
        self._remote_limits: dict[str | None, float] = {}

    def update_backlogs(self) -> None:
        jobs = [job for job in self._jobs if job.spec.local_coordinators]
        heads: dict[frozenset[str], tuple[Priority, Job]] = {}
        for job in filter(lambda job: job.pending, jobs):
            head = job.get_priority(job.pending[-1]), job
            heads[job.spec.local_coordinators] = min(head, heads.get(job.spec.local_coordinators, head))
        self._size_classes = {name: job.spec.size_class for key, (_, job) in heads.items() for name in key}
        shards = self._fleet.live_shards
        self._live_names = {shard.coordinator for shard in shards}
        capacity_bytes = max(shard.capacity_bytes for shard in shards)
        self._initial_limit_bytes = tuning.REMOTE_BLOCK_MEMORY_FRACTION * capacity_bytes
        self._update_remote_limits(jobs)
        b_bytes = sum(job.spec.layout.b.resident_bytes for _, job in heads.values())
        self._are_independent = len(heads) < 2 or (
            b_bytes <= LOCAL_MEMORY_FRACTION * self._fleet.pace.memory_bytes
        )
        self._max_lag_count = tuning.MAX_LAG_BLOCKS_PER_SHARD * len(shards)
        self._max_lag_count //= 1 if self._are_independent else len(heads)
        self._backlog_counts, self.backlog_bytes = Counter(), Counter()
        horizon = max((priority for priority, _ in heads.values()), default=(0, (), 0, 0))
        for job in jobs:
            if job.blocks or (job.pending and job.get_priority(job.pending[-1]) <= horizon):
                count = bisect.bisect(job.pending[::-1], horizon, key=job.get_priority)
                count += len(job.list_readable_blocks())
                for name in job.spec.local_coordinators:
                    self._backlog_counts[name] += count
                    self.backlog_bytes[name] += count * job.block_bytes

    def find_lagging_coordinators(self) -> set[str]:
        counts = {name: self._backlog_counts[name] for name in self._live_names}
        max_count = statistics.median_high(counts.values() or [0]) + self._max_lag_count
        return {name for name, count in counts.items() if count > max_count}

    def find_coordinators(self, job: Job) -> set[str]:
        """Return those that may take the next block of `job`."""
        names = self._live_names - {job.avoided_coordinator} or self._live_names
        local_names, consumer_id = names & job.spec.local_coordinators, job.spec.run.consumer_id
        # Even a limit of 0 allows one block, which shows when the consumer can read more.
        limit_bytes = self._remote_limits.get(consumer_id, self._initial_limit_bytes)
        is_limited = self._are_independent and self._remote_bytes[consumer_id] > limit_bytes
        if is_limited and (local_names or (job.spec.local_coordinators and job.starts_new_rows)):
            return local_names
        if not local_names:
            return names
        max_count = max(self._backlog_counts[name] for name in local_names) - self._max_lag_count
        return local_names | {
            name
            for name in names
            if self._backlog_counts[name] < max_count
            or self._size_classes.get(name, math.inf) > job.spec.size_class
        }

    def reserve_block(self, block: Block, sign: int) -> None:
        if block.job.is_remote_shard(block.shard):
            self._remote_bytes += Counter({block.job.spec.run.consumer_id: sign * block.size_bytes})
            self._released_bytes[block.job.spec.run.consumer_id] += (sign < 0) * block.size_bytes

    def merge_blocks(self, jobs: Iterable[Job]) -> Iterator[PendingBlock]:
        """Yield the pending blocks by priority, but those of one machine no faster than it can open them.

        Shares and early cells follow this order, so a machine that is behind must not take them all.
        """
        groups = defaultdict[frozenset[str], list[Job]](list)
        for job in jobs:
            groups[job.spec.local_coordinators].append(job)
        streams = [_iterate_blocks(group) for group in groups.values()]
        heap = sorted((next(stream), stream) for stream in streams)
        resting = deque[tuple[tuple[Priority, Job, int], Iterator[tuple[Priority, Job, int]]]]()
        min_gap = (len(streams) - 2) * self._are_independent
        while heap or resting:
            if not heap or len(resting) > max(0, min_gap):
                heapq.heappush(heap, resting.popleft())
            (_, job, index), stream = heapq.heappop(heap)
            yield job, index
            if item := next(stream, None):
                if job.spec.local_coordinators:
                    resting.append((item, stream))
                else:
                    heapq.heappush(heap, (item, stream))

    def _update_remote_limits(self, jobs: list[Job]) -> None:
        """Lower a consumer's limit if most of its blocks still wait for it after a release, or raise it."""
        consumer_ids = {job.spec.run.consumer_id for job in jobs}
        for consumer_id, released_bytes in (+self._released_bytes).items():
            own_jobs = [job for job in jobs if job.blocks and job.spec.run.consumer_id == consumer_id]
            open_bytes = sum(block.size_bytes for job in own_jobs for block in job.blocks.values())
            readable_bytes = sum(block.size_bytes for job in own_jobs for block in job.list_readable_blocks())
            limit_bytes = self._remote_limits.get(consumer_id, self._initial_limit_bytes)
            used_bytes = self._remote_bytes[consumer_id] + released_bytes
            if readable_bytes > max(self._initial_limit_bytes, tuning.MAX_READABLE_FRACTION * open_bytes):
                self._remote_limits[consumer_id] = max(0, min(limit_bytes, used_bytes) - released_bytes)
            elif 2 * used_bytes > limit_bytes:
                self._remote_limits[consumer_id] = limit_bytes + released_bytes
        self._released_bytes.clear()
        self._remote_limits = {key: item for key, item in self._remote_limits.items() if key in consumer_ids}


def _iterate_blocks(jobs: list[Job]) -> Iterator[tuple[Priority, Job, int]]:
    return heapq.merge(
        *(
            zip(map(job.get_priority, reversed(job.pending)), itertools.repeat(job), reversed(job.pending))
            for job in jobs
        )
    )
