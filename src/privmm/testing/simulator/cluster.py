"""The simulated leader: it plans and starts jobs, and carries the scheduler's commands."""

import itertools
import math
import time
from collections import Counter
from collections.abc import Callable, Sequence
from typing import Any, NamedTuple

from privmm.coding.geometry import SharingGeometry
from privmm.coding.parameters import Code, Partition
from privmm.planning.planner import Choice, Factor, Problem, get_min_recovery_threshold, plan_product
from privmm.scheduling.commands import ShardCommand, Task, WorkerCommand
from privmm.scheduling.counters import Counters
from privmm.scheduling.fleet import summarize_fleet
from privmm.scheduling.job_queue import JobQueue
from privmm.scheduling.scheduler import Scheduler
from privmm.scheduling.specs import JobSpec, Run, SegmentSpec
from privmm.testing.simulator.clock import MESSAGE_LATENCY_S, Clock
from privmm.testing.simulator.shard import SimulatedShard
from privmm.testing.simulator.worker import SimulatedProfile, SimulatedWorker

PRIME_COUNT = 4
_COMMIT_LATENCY_S = 0.01


class Settings(NamedTuple):
    collusion_threshold: int = 30
    shard_count: int = 12
    shard_memory_bytes: int = 2 << 30


class SimulatedJob(NamedTuple):
    a_id: str
    b_id: str
    shape: tuple[int, int, int]


class SimulatedCluster:
    def __init__(self, settings: Settings, profiles: Sequence[SimulatedProfile], seed: int = 0) -> None:
        self._settings, self.clock = settings, Clock(seed)
        self.scheduler = Scheduler(self)
        self.totals, self.used_mac_count, self.excluded_keys = Counters(), 0, set[str]()
        self.task_count, self.wave_counts = 0, Counter[SegmentSpec]()
        self.scheduler_cpu_s = 0.0
        """Real CPU time, in the scheduler's own code."""
        self.choices: dict[str, Choice] = {}
        self.finish_times: dict[str, float] = {}
        self._queue, self._run_ids = JobQueue(), map(str, itertools.count())
        self._jobs: dict[str, tuple[SimulatedJob, Counter[str], list[Code]]] = {}
        """Each with the use counts and the codes of its batch."""
        self._worker_limits: dict[str, int] = {}
        self._sets: dict[str, tuple[str, Partition]] = {}
        self._advance_at = math.inf
        self.shards = {
            name: SimulatedShard(self, name)
            for name in (f"coordinator/{index}" for index in range(settings.shard_count))
        }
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

    def submit_jobs(self, jobs: Sequence[SimulatedJob]) -> list[str]:
        use_counts, codes = Counter(key for job in jobs for key in job[:2]), list[Code]()
        run_ids = list(itertools.islice(self._run_ids, len(jobs)))
        for run_id, job in zip(run_ids, jobs, strict=True):
            self._jobs[run_id] = job, use_counts, codes
            self._queue.add_job(run_id, job.shape, (job.a_id, job.b_id), run_ids[0], None)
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
                self.scheduler.release_block(block.id)
                if not (block.job.blocks or block.job.pending):
                    self.clock.call_at(
                        self.clock.now + _COMMIT_LATENCY_S, self._finish_job, block.job.spec.run.run_id
                    )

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
        del self._jobs[run_id]
        self._queue.remove_job(run_id)
        self.notify(self.scheduler.remove_job, run_id)
        self._start_jobs()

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
        (job, use_counts, codes), settings, fleet = self._jobs[run_id], self._settings, self.scheduler.fleet
        left, right = (
            Factor(
                width,
                2,
                settings.collusion_threshold,
                use_counts[key],
                tuple(p for m, p in self._sets.values() if m == key),
            )
            for key, width in ((job.a_id, job.shape[0]), (job.b_id, job.shape[2]))
        )
        usable_count = min(fleet.usable.bit_count(), self._worker_limits.pop(run_id, len(self.workers)))
        choice = self.choices[run_id] = plan_product(
            Problem(left, right, job.shape[1], PRIME_COUNT, batch_code=codes[-1] if codes else None),
            summarize_fleet(
                fleet.pace,
                usable_count,
                len(self.excluded_keys),
                settings.shard_count,
                settings.shard_memory_bytes,
            ),
        )
        layout, position = choice.layout, self._queue.get_position(run_id)
        codes.append(layout.code)
        a, b = (right, left) if layout.a.transposed else (left, right)
        matrix_ids = [
            job.a_id if partition.is_left_factor else job.b_id for partition in (layout.a, layout.b)
        ]
        set_ids = [self._get_set_id(entry) for entry in zip(matrix_ids, (layout.a, layout.b), strict=True)]
        return JobSpec(
            Run(run_id, run_id, str(self.clock.now), set_ids[0], set_ids[1], 64),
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
