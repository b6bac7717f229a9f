"""The simulated leader: it plans and starts jobs, and carries the scheduler's commands."""

import functools
import itertools
import math
import time
from collections import Counter
from collections.abc import Callable, Sequence
from typing import Any, NamedTuple

from privmm.coding.geometry import SharingGeometry
from privmm.coding.parameters import Code, Partition
from privmm.planning.cost_model import LinkRates
from privmm.planning.planner import Choice, Factor, Problem, get_min_recovery_threshold, plan_product
from privmm.protocol.commands import ShardCommand, Task, WorkerCommand
from privmm.protocol.counters import Counters
from privmm.protocol.specs import JobSpec, Run, SegmentSpec
from privmm.scheduling.fleet import summarize_fleet
from privmm.scheduling.job_queue import JobQueue
from privmm.scheduling.scheduler import Scheduler
from privmm.testing.simulator.clock import MESSAGE_LATENCY_S, Clock
from privmm.testing.simulator.links import UNLIMITED_RATES, Link, SimulatedClient
from privmm.testing.simulator.shard import SimulatedShard
from privmm.testing.simulator.worker import SimulatedProfile, SimulatedWorker

PRIME_COUNT = 4
_COMMIT_LATENCY_S = 0.01
_PRODUCT_ENTRY_BYTES = 6
_PAYLOAD_FRACTION = 0.78
"""Of a coordinator's raw TCP rates, as measured at full size. See journal/simulator.md."""


class Settings(NamedTuple):
    collusion_threshold: int = 30
    shard_count: int = 12
    shard_memory_bytes: int = 2 << 30
    coordinator_rates: tuple[LinkRates, ...] = ()
    """Raw TCP rates of each coordinator, over which the shards are spread. Empty means no limit."""

    @property
    def shard_rates(self) -> LinkRates | None:
        """What a probe of the links would find."""
        totals = [sum(rates) / self.shard_count for rates in zip(*self.coordinator_rates, strict=True)]
        return LinkRates(*totals) if totals else None


class SimulatedJob(NamedTuple):
    a_id: str
    b_id: str
    shape: tuple[int, int, int]
    consumer_id: str | None = None
    """A key of `SimulatedCluster.clients`. None stores the product."""


class SimulatedBatch:
    def __init__(self, jobs: Sequence[SimulatedJob]) -> None:
        self.use_counts = Counter(key for job in jobs for key in (job.a_id, job.b_id))
        self.code: Code | None = None


class SimulatedCluster:
    def __init__(self, settings: Settings, profiles: Sequence[SimulatedProfile], seed: int = 0) -> None:
        self._settings, self.clock = settings, Clock(seed)
        self.scheduler = Scheduler(self)
        self.totals, self.used_mac_count, self.excluded_keys = Counters(), 0, set[str]()
        self.byte_counts = Counter[str]()
        """What the coordinators' links carried, by kind. Traffic between two of them counts at both."""
        self.task_count, self.wave_counts = 0, Counter[SegmentSpec]()
        self.scheduler_cpu_s = 0.0
        """Real CPU time, in the scheduler's own code."""
        self.choices: dict[str, Choice] = {}
        self.finish_times: dict[str, float] = {}
        self._queue, self._run_ids = JobQueue(), map(str, itertools.count())
        self._jobs: dict[str, tuple[SimulatedJob, SimulatedBatch]] = {}
        self._worker_limits: dict[str, int] = {}
        self._sets: dict[str, tuple[str, Partition]] = {}
        self._advance_at = math.inf
        self.links = [
            Link(self.clock, LinkRates(*(_PAYLOAD_FRACTION * rate for rate in rates)))
            for rates in settings.coordinator_rates or [UNLIMITED_RATES]
        ]
        self.shards: dict[str, SimulatedShard] = {}
        for index in range(settings.shard_count):
            shard_index, coordinator_index = divmod(index, len(self.links))
            name = f"coordinator-{coordinator_index}/{shard_index}"
            self.shards[name] = SimulatedShard(self, name, self.links[coordinator_index])
        self.clients: dict[str, SimulatedClient] = {}
        self.on_job_finished: Callable[[SimulatedJob], None] = lambda job: None
        self.workers: dict[str, SimulatedWorker] = {}
        for name in self.shards:
            self.scheduler.add_shard(name, settings.shard_memory_bytes)
        for profile in self.clock.random.sample(list(profiles), len(profiles)):
            self.add_worker(profile)
        self.run_for(1.0)

    def add_worker(self, profile: SimulatedProfile) -> SimulatedWorker:
        key = str(len(self.workers))
        worker = self.workers[key] = SimulatedWorker(self, key, profile)
        self.notify(self.scheduler.add_worker, key, worker.get_status(), [])
        for name in self.shards:
            self.notify(self.scheduler.set_link, name, key, True)
        return worker

    def exclude_worker(self, key: str) -> None:
        self.excluded_keys.add(key)
        self.remove_worker(key)

    def remove_worker(self, key: str) -> None:
        self.workers[key].is_connected = False
        self.notify(self.scheduler.remove_worker, key)

    def submit_jobs(self, jobs: Sequence[SimulatedJob], batch: SimulatedBatch | None = None) -> list[str]:
        """Submit one request. Without `batch`, it is a batch of its own."""
        batch = batch or SimulatedBatch(jobs)
        run_ids = list(itertools.islice(self._run_ids, len(jobs)))
        for run_id, job in zip(run_ids, jobs, strict=True):
            self._jobs[run_id] = job, batch
            self._queue.add_job(run_id, job.shape, (job.a_id, job.b_id), run_ids[0], job.consumer_id)
        self._start_jobs()
        return run_ids

    def run_jobs(self, jobs: Sequence[SimulatedJob], timeout_s: float = 1e6) -> float:
        """Return the seconds from submission until the last job has ended."""
        started_at, run_ids = self.clock.now, self.submit_jobs(jobs)
        while run_ids:
            if not self.clock.run_until(
                lambda: run_ids[-1] in self.finish_times, started_at + timeout_s - self.clock.now
            ):
                raise TimeoutError(f"{len(self._jobs)} jobs are unfinished after {timeout_s} s")
            run_ids.pop()
        return self.clock.now - started_at

    def run_for(self, duration_s: float) -> None:
        self.clock.run_until(lambda: False, duration_s)

    def get_geometry(self, sharing_id: str) -> SharingGeometry:
        set_id, _, index = sharing_id.rpartition("-")
        return SharingGeometry(set_id, self._sets[set_id][1], int(index))

    def notify(self, event: Callable[..., object], *arguments: Any, is_timed: bool = False) -> None:
        """Send an event to the scheduler. With `is_timed`, its last argument is the time of arrival."""
        self.clock.send_message(self._deliver_event, event, arguments, is_timed)

    def finish_cell(self, cell_id: int) -> None:
        if cell := self.scheduler.window.cells.get(cell_id):
            block = cell.block
            self.scheduler.close_cell(cell_id)
            if not block.cells and block.opened_part_count == block.job.spec.layout.a.part_count:
                link, consumer_id = self.shards[block.shard.name].link, block.job.spec.run.consumer_id
                size_bytes = _PRODUCT_ENTRY_BYTES * cell.a.geometry.width * cell.b.geometry.width
                release = functools.partial(self.notify, self._release_block, block.id)
                if consumer_id:
                    self.byte_counts["products"] += size_bytes
                    self.clients[consumer_id].read_block(link, size_bytes, release)
                else:
                    self.copy_bytes("products", size_bytes, link, self.get_other_link(link), release)

    def get_other_link(self, link: Link) -> Link:
        """Return the link of a random other coordinator, or `link` if there is none."""
        return self.clock.random.choice([other for other in self.links if other is not link] or [link])

    def copy_bytes(
        self,
        kind: str,
        size_bytes: int,
        sender: Link,
        receiver: Link,
        on_done: Callable[[], object] = lambda: None,
    ) -> None:
        """Move bytes between two coordinators. Within one, that is free."""
        size_bytes *= sender is not receiver
        self.byte_counts[kind] += 2 * size_bytes
        sender.start_transfer(size_bytes, receiver, on_done)

    def _release_block(self, block_id: int) -> None:
        if block := self.scheduler.window.blocks.get(block_id):
            self.scheduler.release_block(block_id)
            if not (block.job.blocks or block.job.pending):
                run_id = block.job.spec.run.run_id
                self.clock.call_at(self.clock.now + _COMMIT_LATENCY_S, self._finish_job, run_id)

    # The scheduler's Outbox.

    def send_to_workers(self, worker_keys: Sequence[str], command: WorkerCommand) -> None:
        self.task_count += len(worker_keys) * isinstance(command, Task)
        for key in worker_keys:
            self.clock.send_message(self.workers[key].receive_command, command)

    def send_to_shard(self, shard: str, command: ShardCommand) -> None:
        self.clock.send_message(self.shards[shard].receive_command, command)

    def report_stall(self, run: Run, responsive_count: int) -> None:
        if responsive_count >= get_min_recovery_threshold(*[self._settings.collusion_threshold] * 2):
            self.notify(self._replan_job, run, responsive_count)

    def _deliver_event(
        self, event: Callable[..., object], arguments: tuple[Any, ...], is_timed: bool
    ) -> None:
        started_at = time.thread_time()
        event(*arguments, *[self.clock.now] * is_timed)
        self.scheduler_cpu_s += time.thread_time() - started_at
        self._schedule_advance(self.clock.now + 2 * MESSAGE_LATENCY_S)

    def _schedule_advance(self, time_s: float) -> None:
        if time_s < self._advance_at:
            self._advance_at = time_s
            self.clock.call_at(time_s, self._advance_scheduler, time_s)

    def _advance_scheduler(self, time_s: float) -> None:
        if time_s == self._advance_at:
            self._advance_at, started_at = math.inf, time.thread_time()
            wakeup_at = self.scheduler.advance(self.clock.now)
            self.scheduler_cpu_s += time.thread_time() - started_at
            self._schedule_advance(wakeup_at)

    def _replan_job(self, run: Run, responsive_count: int) -> None:
        """Unlike the real leader, this one discards the finished blocks."""
        if (job := self.scheduler.window.jobs.get(run.run_id)) and job.spec.run == run:
            self.scheduler.remove_job(run.run_id)
            self._worker_limits[run.run_id] = responsive_count
            self._queue.set_running(run.run_id, False)
            self._start_jobs()

    def _finish_job(self, run_id: str) -> None:
        self.finish_times[run_id] = self.clock.now
        job, _ = self._jobs.pop(run_id)
        self._queue.remove_job(run_id)
        self.notify(self.scheduler.remove_job, run_id)
        self._start_jobs()
        self.on_job_finished(job)

    def _start_jobs(self) -> None:
        for run_id in self._queue.iterate_startable_jobs(lambda _: True):
            self._queue.set_running(run_id, True)
            self.clock.call_at(
                self.clock.now + _COMMIT_LATENCY_S,
                self.notify,
                self.scheduler.add_job,
                self._plan_job(run_id),
            )

    def _plan_job(self, run_id: str) -> JobSpec:
        (job, batch), settings, fleet = self._jobs[run_id], self._settings, self.scheduler.fleet
        left, right = (
            Factor(
                width,
                2,
                settings.collusion_threshold,
                batch.use_counts[key],
                tuple(p for m, p in self._sets.values() if m == key),
            )
            for key, width in ((job.a_id, job.shape[0]), (job.b_id, job.shape[2]))
        )
        usable_count = min(fleet.usable.bit_count(), self._worker_limits.pop(run_id, len(self.workers)))
        choice = self.choices[run_id] = plan_product(
            Problem(
                left,
                right,
                job.shape[1],
                PRIME_COUNT,
                batch_code=batch.code,
                has_consumer=job.consumer_id is not None,
            ),
            summarize_fleet(
                fleet.pace,
                usable_count,
                len(self.excluded_keys),
                settings.shard_count,
                settings.shard_memory_bytes,
            )._replace(shard_rates=settings.shard_rates),
        )
        layout, position = choice.layout, self._queue.get_position(run_id)
        batch.code = layout.code
        a, b = (right, left) if layout.a.transposed else (left, right)
        matrix_ids = [
            job.a_id if partition.is_left_factor else job.b_id for partition in (layout.a, layout.b)
        ]
        set_ids = [self._get_set_id(entry) for entry in zip(matrix_ids, (layout.a, layout.b), strict=True)]
        return JobSpec(
            Run(run_id, run_id, str(self.clock.now), set_ids[0], set_ids[1], 64, consumer_id=job.consumer_id),
            layout,
            position.size_class,
            position.get_group(choice.interleave_count),
            choice.estimate.limit,
            a.reuse_count > 1 or layout.a in a.cached,
            b.reuse_count > 1 or layout.b in b.cached,
            list(range(layout.block_count)),
        )

    def _get_set_id(self, entry: tuple[str, Partition]) -> str:
        set_id = next(
            (key for key, other in self._sets.items() if other == entry), f"{entry[0]}.{len(self._sets)}"
        )
        self._sets[set_id] = entry
        return set_id
