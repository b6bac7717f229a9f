"""A simulated cluster: the production planner and job order, and a model of the dispatcher's window."""

import collections
import itertools
from dataclasses import dataclass
from typing import NamedTuple

from benchmarks.simulator.events import Clock, Connection
from benchmarks.simulator.shard import SimulatedShard
from benchmarks.simulator.worker import SimulatedWorker
from privmm.coding.sharing import Sharing
from privmm.config import GIB
from privmm.coordinator.control.job_planner import MAX_BATCH_JOB_COUNT, estimate_rate, get_size_class
from privmm.coordinator.shard.segments import split_sharing
from privmm.field.primes import count_primes
from privmm.planning.cost_model import Fleet
from privmm.planning.planner import Choice, Factor, Problem, plan_product
from privmm.protocol import messages
from privmm.scheduling.job_order import JobOrder, QueuedJob

_COMMIT_S = 0.01
_EXCLUSION_S = 0.02


class Settings(NamedTuple):
    worker_count: int = 300
    collusion_threshold: int = 30
    coordinator_count: int = 3
    shard_count: int = 12
    latency_s: float = 0.0005
    message_s: float = 25e-6
    """A shard's CPU time to send or receive one message."""
    prefetch_a: bool | None = None
    """Overrides the planner and the workers, to compare eager with lazy shares."""
    worker_memory_bytes: int = 5 * GIB // 2
    shard_memory_bytes: int = 2 * GIB


@dataclass(eq=False)
class Job:
    a_id: str
    b_id: str
    shape: tuple[int, int, int]
    choice: Choice | None = None
    priority: float = 0.0
    unfinished_count: int = 0
    submitted_at: float = 0.0
    finished_at: float | None = None

    @property
    def size_class(self):
        return get_size_class(self)


class SimulatedCluster:
    def __init__(self, settings, profiles, seed):
        """`profiles` holds each worker's multiply-adds a second, link bytes a second and behavior."""
        self.settings, self.clock, self.counters = settings, Clock(seed), collections.Counter()
        self.speeds, self.granted_at, self.caught_at = {}, {}, {}
        self.shards = [SimulatedShard(self, str(index)) for index in range(settings.shard_count)]
        addresses, count = [(shard.name, 0) for shard in self.shards], settings.coordinator_count
        self.peers = messages.Peers([addresses[index::count] for index in range(count)])
        self.workers = [
            SimulatedWorker(self.clock, index + 1, settings, profile)
            for index, profile in enumerate(profiles)
        ]
        self._queued, self._running, self._order, self._sets = [], {}, JobOrder(), {}
        self._next_shard_index = 0
        for worker in self.clock.random.sample(self.workers, len(self.workers)):
            self.connect_worker(worker)
        self.run_for(0.1)

    def connect_worker(self, worker):
        self.speeds[worker.name] = worker.get_speeds()
        for shard in self.shards:
            worker.connections[shard.name] = Connection(self.clock, worker, shard, self.settings.latency_s)
            shard.add_worker(worker.connections[shard.name])

    def exclude_worker(self, worker):
        self.caught_at.setdefault(worker.name, self.clock.now)
        for shard in self.shards:
            self.clock.call_later(_EXCLUSION_S, shard.exclude_worker, worker)

    def submit_jobs(self, jobs):
        for job in jobs:
            job.submitted_at = self.clock.now
        self._queued += jobs
        self._start_jobs()

    def run_for(self, duration_s):
        end = self.clock.now + duration_s
        self.clock.run_until(lambda: self.clock.now >= end, 2 * duration_s)

    def run_jobs(self, jobs, timeout_s=3600):
        """Return the seconds until every job has finished. `counters` then covers only that time."""
        started_at = self.clock.now
        self.counters.clear()
        self.submit_jobs(jobs)
        self.clock.run_until(lambda: not (self._queued or self._running), timeout_s)
        return self.clock.now - started_at

    def finish_stripe(self, job):
        job.unfinished_count -= 1
        self.clock.call_later(
            _COMMIT_S, self._start_jobs if job.unfinished_count else lambda: self._finish_job(job)
        )

    def _finish_job(self, job):
        job.finished_at = self.clock.now
        for shard, segment in self._running.pop(job):
            shard.encoder.remove_offer(segment, (job.priority, -1))
        self._start_jobs()

    def _start_jobs(self):
        for size_class in sorted({job.size_class for job in self._queued}):
            while queue := [job for job in self._queued if job.size_class == size_class]:
                counts = [job.unfinished_count for job in self._running if job.size_class == size_class]
                if size_class and len(counts) >= 2 and sum(counts) >= max(48, 3 * len(self.shards)):
                    break
                described = [QueuedJob(index, job.a_id, job.b_id) for index, job in enumerate(queue)]
                chosen = self._order.choose_job(described, self.settings.worker_memory_bytes)
                job = queue[chosen.id]
                job.choice = self._plan_job(job, len(queue) + len(self._running))
                if self.settings.prefetch_a is not None:
                    job.choice = job.choice._replace(prefetch_a=self.settings.prefetch_a)
                sizes = job.choice.layout.a.resident_bytes, job.choice.layout.b.resident_bytes
                self._order.record_start(chosen, *sizes, self.settings.worker_memory_bytes)
                self._queued.remove(job)
                self._open_job(job)

    def _plan_job(self, job, job_count):
        settings, unfinished = self.settings, [*self._queued, *self._running]
        usable = [w for w in self.workers if w.connections and w.name not in self.caught_at]
        speeds = [self.speeds[worker.name] for worker in usable]
        fleet = Fleet(
            len(usable),
            len(self.caught_at),
            estimate_rate((s.macs_per_second for s in speeds), 5e10),
            estimate_rate((s.link_bytes_per_second for s in speeds), 2.5e8),
            settings.worker_memory_bytes,
            len(self.shards),
            settings.shard_memory_bytes,
        )
        left, right = (
            Factor(
                width,
                2,
                settings.collusion_threshold,
                sum(matrix_id in (other.a_id, other.b_id) for other in unfinished),
                tuple(partition for owner, partition in self._sets if owner == matrix_id),
            )
            for matrix_id, width in ((job.a_id, job.shape[0]), (job.b_id, job.shape[2]))
        )
        return plan_product(
            Problem(
                left,
                right,
                job.shape[1],
                count_primes(job.shape[1] << 30),
                min(job_count, MAX_BATCH_JOB_COUNT),
            ),
            fleet,
        )

    def _open_job(self, job):
        layout = job.choice.layout
        job.priority, job.unfinished_count = (
            job.size_class * 1e6 + self.clock.now + 1e-6 * len(self._running),
            0,
        )
        a_sharings, b_sharings = (self._list_sharings(job, partition) for partition in (layout.a, layout.b))
        count, first = min(layout.block_count, len(self.shards)), self._next_shard_index
        self._next_shard_index += count
        shards = [self.shards[(first + index) % len(self.shards)] for index in range(count)]
        self._running[job] = [owned for b in b_sharings for owned in split_sharing(None, b, shards)]
        holder_count = len(self.workers) if job.choice.prefetch_b else layout.code.recovery_threshold
        for shard, segment in self._running[job]:
            shard.encoder.add_offer(segment, (job.priority, -1), holder_count)
        for a, b in itertools.product(a_sharings, b_sharings):
            if a.inner_range == b.inner_range:
                shards[job.unfinished_count % count].add_stripe(job, job.unfinished_count, a, b)
                job.unfinished_count += 1

    def _list_sharings(self, job, partition):
        key = (job.a_id if partition.is_left_factor else job.b_id, partition)
        set_id = self._sets.setdefault(key, f"set{len(self._sets)}")
        return [Sharing(set_id, partition, index, b"") for index in range(partition.sharing_count)]
