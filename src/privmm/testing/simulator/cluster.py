"""The simulated leader: it plans and starts jobs, and replaces the scheduler at a failover."""

import functools
import itertools
import math
from collections import Counter
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from privmm.coding.parameters import Layout, Partition
from privmm.coordinator.control.jobs.holders import count_eligible_workers
from privmm.planning.cost_model import FleetSummary, LinkRates
from privmm.planning.paths import DIRECT_PATHS, DataPath
from privmm.planning.planner import (
    BatchCode,
    Choice,
    Factor,
    Problem,
    get_min_recovery_threshold,
)
from privmm.planning.quorums import get_worker_name
from privmm.protocol.counters import Counters
from privmm.protocol.specs import JobSpec, Run, SegmentSpec
from privmm.scheduling import events
from privmm.scheduling.fleet import summarize_fleet
from privmm.scheduling.job_queue import JobQueue, count_local_jobs
from privmm.scheduling.scheduler import Scheduler
from privmm.scheduling.sizing import MemorySizes
from privmm.scheduling.state import Block, Job
from privmm.testing.simulator.clock import COMMIT_LATENCY_S, Clock
from privmm.testing.simulator.dealing import SimulatedDealer, SimulatedRecipient
from privmm.testing.simulator.links import UNLIMITED_RATES, Link, SimulatedClient
from privmm.testing.simulator.shard import SimulatedShard
from privmm.testing.simulator.sharing_sets import PrivacyChecker, SharingSetStore
from privmm.testing.simulator.term import SimulatedTerm
from privmm.testing.simulator.worker import SimulatedProfile, SimulatedWorker

PRIME_COUNT = 4
_PRODUCT_ENTRY_BYTES = 6
_MIN_ELIGIBLE_FRACTION = 0.9
"""Of the usable workers. A set whose holder limit shuts out more serves no new plan."""
_PAYLOAD_FRACTION = 0.78
"""Of a coordinator's raw TCP rates, as measured at full size. See journal/simulator.md."""


class Settings(NamedTuple):
    collusion_threshold: int = 30
    shard_count: int = 12
    shard_memory_bytes: int = 2 << 30
    coordinator_rates: tuple[LinkRates, ...] = ()
    """Raw TCP rates of each coordinator, over which the shards are spread. Empty means no limit."""
    data_path: DataPath = "auto"
    uplink_bytes_per_second: float = math.inf
    """Each way, between all the coordinators and all the workers. The clients do not use it."""
    core_count: float = math.inf
    """Of each coordinator's machine. Its shards, its link's tunnel and its local clients share them."""
    shard_slowdown: float = 1.0
    """A shard's CPU time over that of the cost model."""
    acknowledgement_delay_s: float = 0.0
    """Of a tile, beyond the minimum round trip: the queues of busy tunnels and processors at both ends."""
    probed_fraction: float = 1.0
    """Of `coordinator_rates`. A probe finds less if a tunnel's cores are the limit."""

    @property
    def shard_rates(self) -> LinkRates | None:
        """What a probe of the links would find."""
        totals = self.probed_fraction * np.sum(self.coordinator_rates or [UNLIMITED_RATES], axis=0)
        rates = np.minimum(totals, self.uplink_bytes_per_second * np.array([1, 1, 2])) / self.shard_count
        return LinkRates(*rates.tolist()) if np.isfinite(rates).all() else None


class SimulatedJob(NamedTuple):
    a_id: str
    b_id: str
    shape: tuple[int, int, int]
    consumer_id: str | None = None
    """A key of `SimulatedCluster.clients`. None stores the product."""


class SimulatedBatch:
    def __init__(self, jobs: Sequence[SimulatedJob]) -> None:
        self.use_counts = Counter(key for job in jobs for key in (job.a_id, job.b_id))
        self.code: BatchCode | None = None


@dataclass
class _ActiveJob:
    job: SimulatedJob
    batch: SimulatedBatch
    layout: Layout | None = None
    finished_regions: list[tuple[tuple[int, int], tuple[int, int]]] = field(default_factory=list)
    """The rows and columns of the blocks that are delivered. A later plan subdivides them."""
    worker_limit: int | None = None
    spec: JobSpec | None = None
    """Of a started job. The metadata store keeps it through a failover."""

    def list_unfinished_blocks(self, layout: Layout) -> list[int]:
        return [
            index
            for index, (rows, columns) in enumerate(map(layout.get_block_region, range(layout.block_count)))
            if not any(r[0] <= rows[0] < r[1] and c[0] <= columns[0] < c[1] for r, c in self.finished_regions)
        ]


class SimulatedCluster:
    def __init__(self, settings: Settings, profiles: Sequence[SimulatedProfile], seed: int = 0) -> None:
        self.settings, self.clock = settings, Clock(seed)
        self.term = SimulatedTerm(self, 0)
        self.totals, self.used_mac_count, self.excluded_keys = Counters(), 0, set[str]()
        self.contradicted_names: set[str] = set()
        """The collectors whose part in an audit lacked the hash that they had reported."""
        self.byte_counts = Counter[str]()
        """What the coordinators' links carried, by kind. Traffic between two of them counts at both."""
        self.task_count, self.wave_counts = 0, Counter[SegmentSpec]()
        self.build_counts = Counter[tuple[str, int]]()
        """By sharing ID and tile index: how often a shard has built the coefficients."""
        self.new_plan_count = self.event_count = self.peer_bytes = 0
        self.scheduler_cpu_s = 0.0
        """Real CPU time, in the scheduler's own code."""
        self.choices: dict[str, Choice] = {}
        self.finish_times: dict[str, float] = {}
        self._queue, self._run_ids = JobQueue(), map(str, itertools.count())
        self._jobs: dict[str, _ActiveJob] = {}
        self._reads: dict[Block, Callable[[], None]] = {}
        self._is_recovering = False
        """From the end of an epoch until the next scheduler knows the fleet."""
        self.sharing_sets = SharingSetStore()
        self.privacy_checker = PrivacyChecker(self.sharing_sets)
        self.links = [
            Link(self.clock, LinkRates(*(_PAYLOAD_FRACTION * rate for rate in rates)), settings.core_count)
            for rates in settings.coordinator_rates or [UNLIMITED_RATES]
        ]
        uplink_rate = settings.uplink_bytes_per_second
        self.uplink = Link(self.clock, LinkRates(uplink_rate, uplink_rate, math.inf))
        self.shards: dict[str, SimulatedShard] = {}
        for index in range(settings.shard_count):
            shard_index, coordinator_index = divmod(index, len(self.links))
            name = f"coordinator-{coordinator_index}/{shard_index}"
            self.shards[name] = SimulatedShard(
                self, name, self.links[coordinator_index], settings.shard_memory_bytes
            )
        self._running_shards = dict(self.shards)
        self.clients: dict[str, SimulatedClient] = {}
        self.on_job_finished: Callable[[SimulatedJob], None] = lambda job: None
        self.liar: SimulatedWorker | None = None
        """The `staggered` worker whose turn it is."""
        self.workers: dict[str, SimulatedWorker] = {}
        for name in self.shards:
            self.term.handle_event(events.ShardJoined(name, settings.shard_memory_bytes))
        for profile in self.clock.random.sample(list(profiles), len(profiles)):
            self.add_worker(profile)
        self.run_for(1.0)

    @property
    def scheduler(self) -> Scheduler:
        return self.term.scheduler

    def add_worker(self, profile: SimulatedProfile) -> SimulatedWorker:
        key = str(len(self.workers))
        worker = self.workers[key] = SimulatedWorker(self, key, profile)
        worker.network.add_role(SimulatedDealer(worker))
        worker.network.add_role(SimulatedRecipient(self, worker))
        worker.state.register()
        for name, shard in self._running_shards.items():
            shard.add_session(worker)
            self.term.send_event(events.ShardLinkChanged(name, key, True))
        return worker

    def exclude_worker(self, key: str) -> None:
        self.excluded_keys.add(key)
        self.privacy_checker.excluded_at.setdefault(key, self.clock.now)
        self.remove_worker(key)

    def remove_worker(self, key: str) -> None:
        self.workers[key].is_connected = False
        for shard in self.shards.values():
            for session_key in [item for item in shard.sessions if get_worker_name(item) == key]:
                shard.remove_session(session_key)
        self.term.send_event(events.WorkerLeft(key))

    def start_failover(self, detection_s: float, crashed_coordinator: str | None = None) -> None:
        """End the epoch, and start the next after `detection_s`. A crashed coordinator's shards stay down."""
        self.term.is_closed = self._is_recovering = True
        for name in [name for name in self._running_shards if name.partition("/")[0] == crashed_coordinator]:
            self._running_shards.pop(name).stop_process()
        self.clock.call_at(self.clock.now + detection_s, self._start_epoch, self.term.epoch + 1)

    def restart_coordinator(self) -> None:
        """Start the shards that are down again, without their state."""
        for name in sorted(self.shards.keys() - self._running_shards.keys()):
            shard = SimulatedShard(self, name, self.shards[name].link, self.settings.shard_memory_bytes)
            self.shards[name] = self._running_shards[name] = shard
            self.term.send_event(events.ShardJoined(name, self.settings.shard_memory_bytes))
            for worker in filter(lambda worker: worker.is_connected, self.workers.values()):
                shard.add_session(worker)
                self.term.send_event(events.ShardLinkChanged(name, worker.key, True))
        self._resume_jobs()

    def _start_epoch(self, epoch: int) -> None:
        if epoch <= self.term.epoch:  # Two failures fell into one outage.
            return
        self.term = SimulatedTerm(self, epoch)
        for name, shard in self._running_shards.items():
            shard.end_epoch()
            self.term.handle_event(events.ShardJoined(name, self.settings.shard_memory_bytes))
            shard.piece_receiver.state.collections.return_pauses()
            for key in shard.sessions:
                self.term.send_event(events.ShardLinkChanged(name, key, True))
        for worker in self.workers.values():
            worker.state.register()
        self.clock.call_at(self.clock.now + COMMIT_LATENCY_S, self.term.send_call, self._resume_jobs)

    def _resume_jobs(self) -> None:
        self._is_recovering = False
        names = {name.partition("/")[0] for name in self._running_shards}
        for run_id, active in self._jobs.items():
            # A client on a crashed coordinator's machine is absent too.
            if run_id in self.scheduler.window.jobs or (
                active.spec and active.spec.local_coordinators - names
            ):
                continue
            if active.spec and (indexes := active.list_unfinished_blocks(active.spec.layout)):
                self.term.handle_event(events.StartJob(replace(active.spec, block_indexes=indexes)))
        self._start_jobs()

    def submit_jobs(self, jobs: Sequence[SimulatedJob], batch: SimulatedBatch | None = None) -> list[str]:
        """Submit one request. Without `batch`, it is a batch of its own."""
        batch = batch or SimulatedBatch(jobs)
        run_ids = list(itertools.islice(self._run_ids, len(jobs)))
        for run_id, job in zip(run_ids, jobs, strict=True):
            self._jobs[run_id] = _ActiveJob(job, batch)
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
        self.validate_state()
        return self.clock.now - started_at

    def validate_state(self) -> None:
        self.scheduler.validate_state()
        for shard in self.shards.values():
            shard.piece_receiver.state.collections.validate_state()
            shard.distributor.state.dealing_state.validate_state()

    def run_for(self, duration_s: float) -> None:
        self.clock.run_until(lambda: False, duration_s)

    def finish_cell(self, cell_id: int) -> None:
        if (cell := self.scheduler.window.cells.get(cell_id)) and (block := cell.block):
            for segment in cell.a.segments:
                self.shards[segment.shard].fetch_projection(segment, cell.b.geometry.id)
            self.term.handle_event(events.CellClosed(cell_id))
            if not block.cells and block.opened_part_count == block.job.spec.layout.a.part_count:
                link, consumer_id = self.shards[block.shard.name].link, block.job.spec.run.consumer_id
                size_bytes = _PRODUCT_ENTRY_BYTES * cell.a.geometry.width * cell.b.geometry.width
                release = functools.partial(self.term.send_call, self._release_block, block.id)
                if consumer_id:
                    client = self.clients[consumer_id]
                    self.count_client_bytes("products", size_bytes, client, link)
                    self._reads[block] = functools.partial(
                        client.read_block, block.job, link, size_bytes, release
                    )
                    self._start_reads(block.job)
                else:
                    self.copy_bytes("products", size_bytes, link, self.get_other_link(link), release)

    def _start_reads(self, job: Job) -> None:
        """A consumer reads the blocks of a product in order."""
        for index, block in sorted(job.blocks.items()):
            is_decoded = not block.cells and block.opened_part_count == job.spec.layout.a.part_count
            if not is_decoded or (job.pending and job.pending[-1] < index):
                return
            if read := self._reads.pop(block, None):
                read()

    def count_client_bytes(self, kind: str, size_bytes: int, client: SimulatedClient, link: Link) -> None:
        if client.link is not link:
            self.byte_counts[kind] += size_bytes * (2 if client.link in self.links else 1)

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
            self.term.handle_event(events.ReleaseBlock(block_id))
            run_id = block.job.spec.run.run_id
            self._jobs[run_id].finished_regions.append(block.job.spec.layout.get_block_region(block.index))
            if not (block.job.blocks or block.job.pending):
                self.clock.call_at(self.clock.now + COMMIT_LATENCY_S, self._finish_job, run_id)

    def replan_job(self, run: Run, responsive_count: int) -> None:
        if responsive_count < get_min_recovery_threshold(*[self.settings.collusion_threshold] * 2):
            return
        if (job := self.scheduler.window.jobs.get(run.run_id)) and job.spec.run == run:
            self.term.handle_event(events.StopJob(run.run_id))
            self._jobs[run.run_id].spec = None
            self.new_plan_count += 1
            self._jobs[run.run_id].worker_limit = responsive_count
            self._queue.set_running(run.run_id, False)
            self._start_jobs()

    def review_code(self, run: Run) -> None:
        active, fleet = self._jobs.get(run.run_id), self.scheduler.fleet
        if active and active.layout and self._choose_plan(active)[0].layout.code != active.layout.code:
            self.replan_job(run, len(fleet.usable - fleet.unresponsive))

    def _finish_job(self, run_id: str) -> None:
        self.finish_times[run_id] = self.clock.now
        job = self._jobs.pop(run_id).job
        self._queue.remove_job(run_id)
        self.term.send_event(events.StopJob(run_id))
        self._start_jobs()
        self.on_job_finished(job)

    def _start_jobs(self) -> None:
        if self._is_recovering:
            return
        for run_id in self._queue.iterate_startable_jobs(lambda _: True):
            self._queue.set_running(run_id, True)
            spec = self._jobs[run_id].spec = self._plan_job(run_id)
            self.clock.call_at(self.clock.now + COMMIT_LATENCY_S, self.term.send_event, events.StartJob(spec))

    def _choose_plan(
        self, active: _ActiveJob
    ) -> tuple[Choice, Problem, FleetSummary, dict[tuple[str, Partition], str]]:
        """The last item holds the IDs of the usable sharing sets, by matrix ID and partition."""
        settings, fleet = self.settings, self.scheduler.fleet
        job, batch, keys = active.job, active.batch, set(fleet.list_keys(fleet.usable))
        min_eligible_count = (1.0 if active.worker_limit else _MIN_ELIGIBLE_FRACTION) * len(keys)
        holder_ids = {self.workers[key].holder_id for key in keys}
        set_ids = {
            (record.matrix_id, record.partition): set_id
            for set_id, record in self.sharing_sets.records.items()
            if record.matrix_id in job[:2]
            and count_eligible_workers(record, holder_ids) >= min_eligible_count
        }
        left, right = (
            Factor(
                width,
                2,
                settings.collusion_threshold,
                batch.use_counts[key],
                tuple(partition for matrix_id, partition in set_ids if matrix_id == key),
            )
            for key, width in ((job.a_id, job.shape[0]), (job.b_id, job.shape[2]))
        )
        responsive_count = len(fleet.usable - fleet.unresponsive)
        min_count = get_min_recovery_threshold(left.mask_count, right.mask_count)
        usable_count = min(len(keys), max(active.worker_limit or responsive_count, min_count))
        batch_code = batch.code.code if batch.code else None
        is_outgrown = batch.code is not None and batch.code.is_outgrown(responsive_count)
        remaining_count = sum(other.batch is batch for other in self._jobs.values()) if is_outgrown else None
        summary = summarize_fleet(
            fleet.pace,
            usable_count,
            len(self.excluded_keys),
            settings.shard_count,
            settings.shard_memory_bytes,
        )._replace(
            shard_rates=settings.shard_rates,
            peer_count=min(usable_count, len(self.scheduler.peer_roles.find_peers())),
            data_path=settings.data_path,
            link_cpu_fraction=0.8 * (settings.core_count < math.inf),
        )
        sizes = MemorySizes(
            [worker.status.memory_bytes for worker in fleet.iterate_workers(fleet.usable)], min_count
        )
        problem = Problem(
            left,
            right,
            job.shape[1],
            PRIME_COUNT,
            batch_code=batch_code,
            batch_paths=batch.code.paths if batch.code else DIRECT_PATHS,
            remaining_job_count=remaining_count,
            previous=active.layout if active.finished_regions else None,
            has_consumer=job.consumer_id is not None,
        )
        choice = sizes.choose_plan(problem, summary, has_stalled=active.worker_limit is not None)
        return choice, problem, summary, set_ids

    def _plan_job(self, run_id: str) -> JobSpec:
        active, fleet = self._jobs[run_id], self.scheduler.fleet
        choice, problem, summary, set_ids = self._choose_plan(active)
        job, batch, self.choices[run_id] = active.job, active.batch, choice
        holder_ids = {self.workers[key].holder_id for key in fleet.list_keys(fleet.usable)}
        layout, position = choice.layout, self._queue.get_position(run_id)
        if summary.usable_count >= (responsive_count := len(fleet.usable - fleet.unresponsive)):
            batch.code = BatchCode.from_choice(choice, responsive_count, batch.code)
        active.layout, active.worker_limit = layout, None
        a, b = problem.get_factors(layout.a.transposed)

        def choose_set_id(partition: Partition) -> str:
            matrix_id = job.a_id if partition.is_left_factor else job.b_id
            set_id = set_ids.get((matrix_id, partition))
            return set_id or self.sharing_sets.create_set(matrix_id, partition, holder_ids)

        client_link = self.clients[job.consumer_id].link if job.consumer_id else None
        local_shards = [name for name, shard in self.shards.items() if shard.link is client_link]
        local_job_count = count_local_jobs(layout, summary) if local_shards else 0
        group, block_offset = self._queue.assign_priority(
            run_id, choice.estimate.healthy_s, choice.interleave_count, layout.block_count, local_job_count
        )
        return JobSpec(
            Run(
                run_id,
                run_id,
                str(self.clock.now),
                choose_set_id(layout.a),
                choose_set_id(layout.b),
                64,
                consumer_id=job.consumer_id,
            ),
            layout,
            position.size_class,
            group,
            choice.estimate.limit,
            a.reuse_count > 1 or layout.a in a.cached,
            b.reuse_count > 1 or layout.b in b.cached,
            active.list_unfinished_blocks(layout),
            summary.shard_bytes_per_second,
            choice.workload.paths,
            frozenset(name.partition("/")[0] for name in local_shards),
            block_offset,
        )
