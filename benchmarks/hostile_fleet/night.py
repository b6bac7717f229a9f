"""The night in simulated time, on the machines of docs/performance.md, from first upload to last download."""

import contextlib
import functools
import itertools
import logging
import math
import random
from collections import Counter
from typing import NamedTuple
from unittest import mock

from msgspec.structs import replace

from benchmarks.hostile_fleet.coarse_dealing import use_coarse_dealing
from benchmarks.hostile_fleet.night_meter import NightMeter
from benchmarks.hostile_fleet.scenarios import (
    RAW_RATES,
    SLOWDOWN,
    build_coordinator_rates,
    force_splits,
    list_fleet,
)
from privmm.coordinator.shard import distributor_state
from privmm.coordinator.shard.send_window import SendWindow
from privmm.planning import planner
from privmm.planning.cost_model import LinkRates
from privmm.planning.paths import FIXED_PATHS
from privmm.scheduling.events import SetsDeleted
from privmm.testing.simulator.cluster import Settings, SimulatedBatch, SimulatedCluster, SimulatedJob
from privmm.testing.simulator.distributor import SimulatedDistributor
from privmm.testing.simulator.links import Link, SimulatedClient
from privmm.testing.simulator.worker import SimulatedProfile
from privmm.worker.share_files import get_unpacked_size

FLEETS = ("swinging", "fixed", "full", "healthy")
"""A tenth lies in all but `healthy`. Half are slowed in the first two: a changing half, or honest ones."""
WORKER = SimulatedProfile(135e9, 4e8, memory_bytes=2700 << 20, disk_bytes=20 * 10**9)
_INPUT_ENTRY_BYTES = 2
_DETECTION_S, _OUTAGE_S = 13.0, 60.0
"""After a power cut of 30 s: until another coordinator leads, and until the shards and the part are back."""
_REPLACED_COUNT_DIVISOR = 30
_MODEL_KINDS = ("b chunks", "projections")
_logger = logging.getLogger(__name__)


class Night(NamedTuple):
    cohort_count: int = 10
    model_count: int = 40
    shape: tuple[int, int, int] = (200_000, 20_000, 4000)
    fleet: str = "swinging"
    splits: tuple[int, int, int] | None = None
    group_size: int = 1
    """Cohorts that are submitted together, each model against all of them."""
    window: int = 3
    """Groups on the cluster at once."""
    client_count: int = 8
    client_bytes_per_second: float = 150e6
    has_local_clients: bool = False
    """Whether the clients run on the coordinators' machines, and share their links."""
    link_factor: float = 1.0
    """Multiplies the coordinators' rates."""
    worker_count: int = 300
    swing_period_s: float = 60.0
    loss_at_s: float | None = None
    """When a further tenth of the fleet vanishes."""
    seed: int = 0
    worker_cpu_s_per_gb: float = 1e9 * WORKER.cpu_s_per_byte
    thread_count: int = 1
    collusion_threshold: int | None = None
    """None is a tenth of the workers."""
    behavior: str = "random"
    """Of the tenth that lies."""
    data_path: str = "auto"
    uplink_bytes_per_second: float = math.inf
    shard_count: int = 24
    shard_memory_bytes: int = 3328 << 20
    replaced_fraction: float = 0.0
    """Of the fleet: the oldest workers that new identities replace, evenly over the jobs."""
    is_dealing_coarse: bool = True
    tile_factor: int = 1
    """Larger tiles make a simulation faster, and its send windows coarser."""
    simulated_job_count: int | None = None
    """The run stops after this many jobs. The others are taken to end at the rate of its last third."""
    memory_bytes: int = WORKER.memory_bytes
    disk_bytes: int = WORKER.disk_bytes
    core_count: float = math.inf
    """Of each coordinator's machine."""
    shard_slowdown: float = 1.0
    failover_at_s: float | None = None
    """When the leader's machine loses power for _OUTAGE_S."""
    core_speeds: tuple[float, ...] = (1.0,) * 6
    """Of each coordinator's machine."""
    slows_traffic: bool = True
    """Whether a slowed worker also handles bytes more slowly. `remote_worker.py` slows only the kernel."""
    report_period_s: float | None = None
    """Of a log line with the progress and the load of each coordinator's machine."""
    replacement_at_s: float | None = None
    """When a thirtieth of the fleet, all honest, is replaced by new identities."""
    acknowledgement_delay_s: float = 0.0
    probed_fraction: float = 1.0
    reported_link_bytes_per_second: float | None = None
    """What the workers' link meters read. None is the true rate."""
    route_bytes_per_second: float = math.inf
    """From one coordinator's machine to another."""
    read_ahead_bytes: int = 576 << 20
    """Of each client, at 6 bytes an entry."""
    poll_period_s: float = 0.0
    """Of each client."""
    core_macs_per_second: float = WORKER.macs_per_second
    is_dealing_forced: bool = True
    """Of the `peers` path. False gives it the timeouts and the groups of a plan that `auto` has chosen."""
    scale_factor: int = 1
    """Set by `scale_down`."""

    def scale_down(self, factor):
        """Return a night of about the same duration with `factor` times fewer workers, rows and events.

        A worker keeps its share sizes and its tasks. The coordinators are `factor` times slower and smaller.
        A send window keeps its size, so its clock and the acknowledgements are `factor` times slower.
        """
        return self._replace(
            scale_factor=factor,
            worker_count=self.worker_count // factor,
            shape=(self.shape[0] // factor, *self.shape[1:]),
            splits=(self.splits[0] // factor, *self.splits[1:]),
            shard_memory_bytes=self.shard_memory_bytes // factor,
            link_factor=self.link_factor / factor,
            acknowledgement_delay_s=self.acknowledgement_delay_s * factor,
            route_bytes_per_second=self.route_bytes_per_second / factor,
            read_ahead_bytes=self.read_ahead_bytes // factor,
            core_speeds=tuple(speed / factor for speed in self.core_speeds),
        )

    @property
    def settings(self):
        rates = build_coordinator_rates(self.link_factor * RAW_RATES.total)
        threshold = self.collusion_threshold or self.worker_count // 10
        return Settings(
            threshold,
            self.shard_count,
            self.shard_memory_bytes,
            rates,
            self.data_path,
            self.uplink_bytes_per_second,
            self.core_count,
            self.shard_slowdown,
            self.acknowledgement_delay_s,
            self.probed_fraction,
        )

    def build_profile(self, slowdown, behavior):
        return WORKER._replace(
            macs_per_second=self.thread_count * self.core_macs_per_second / slowdown,
            thread_count=self.thread_count,
            behavior=behavior,
            memory_bytes=self.memory_bytes,
            disk_bytes=self.disk_bytes,
            reported_bytes_per_second=self.reported_link_bytes_per_second,
            cpu_s_per_byte=(slowdown if self.slows_traffic else 1) * self.worker_cpu_s_per_gb / 1e9,
        )


MEASURED_RUN = Night(
    2, 10, splits=(27, 1, 2), client_count=4, client_bytes_per_second=75e6, data_path="direct"
)
MEASURED_S = 706
"""The real run of journal/share-waves.md."""
SHARED_CORES = Night(
    splits=(36, 1, 2),
    data_path="peers",
    is_dealing_forced=False,
    window=4,
    client_count=6,
    has_local_clients=True,
    link_factor=2.0,
    worker_cpu_s_per_gb=6.5,
    thread_count=2,
    shard_memory_bytes=2816 << 20,
    memory_bytes=2794 << 20,
    disk_bytes=get_unpacked_size(12_200 * 10**6),
    core_count=3.0,
    shard_slowdown=1.15,
    core_speeds=(0.69, 0.62, 0.8, 0.67, 0.73, 0.84),
    slows_traffic=False,
    failover_at_s=840.0,
    replacement_at_s=1050.0,
    acknowledgement_delay_s=0.012,
    probed_fraction=0.73,
    reported_link_bytes_per_second=3e9,
    route_bytes_per_second=28e6,
    poll_period_s=2.0,
    core_macs_per_second=124e9,
)
"""Six Zen 5 machines of four cores, which also run the clients and the network's tunnel, with the night's
faults. Stolen time and the control plane take one core of each. See journal/simulated-night.md."""
THIN_UPLINK = Night(
    5,
    4,
    (20_000, 1000, 2000),
    client_count=1,
    client_bytes_per_second=1e9,
    link_factor=100,
    worker_count=100,
    uplink_bytes_per_second=120e6,
    shard_count=6,
    is_dealing_coarse=False,
)
"""The like of benchmarks/thin_uplink.py."""


def enlarge_tiles(factor):
    names = "_MAX_TILE_SIZE", "_MAX_TILE_COEFFICIENT_COUNT"
    return mock.patch.multiple(planner, **{name: factor * getattr(planner, name) for name in names})


def scale_model_traffic(night):
    """Return a context that divides the coordinators' traffic for side b by `night.scale_factor`.

    `scale_down` leaves its plaintext and its P x L data coefficients unchanged.
    """
    copy_bytes, deal_tile, factor = (
        SimulatedCluster.copy_bytes,
        SimulatedDistributor._deal_tile,
        night.scale_factor,
    )

    def copy_scaled_bytes(cluster, kind, size_bytes, *arguments):
        copy_bytes(cluster, kind, size_bytes // (factor if kind in _MODEL_KINDS else 1), *arguments)

    def deal_scaled_tile(distributor, transfer, step):
        slicing = step.slicing
        if transfer.share.side == "b":
            count = slicing.mask_count + (len(slicing.exponents) - slicing.mask_count) / factor
            slicing = replace(
                slicing, slice_count=round(slicing.slice_count * len(slicing.exponents) / count)
            )
        deal_tile(distributor, transfer, step._replace(slicing=slicing))

    stack = contextlib.ExitStack()
    stack.enter_context(mock.patch.object(SimulatedCluster, "copy_bytes", copy_scaled_bytes))
    stack.enter_context(mock.patch.object(SimulatedDistributor, "_deal_tile", deal_scaled_tile))
    return stack


class ScaledSendWindow(SendWindow):
    """Sees the times and rates of the full size, in a night that is scaled down by `factor`."""

    def __init__(self, factor, *arguments):
        super().__init__(*arguments)
        self._factor = factor

    def set_rates(self, shard_bytes_per_second, *arguments):
        super().set_rates(self._factor * shard_bytes_per_second, *arguments)

    def poll(self, now):
        return self._factor * super().poll(now / self._factor)

    def add_tile(self, session, size_bytes, now):
        super().add_tile(session, size_bytes, now / self._factor)


class NightRun:
    def __init__(self, night):
        self._night, self._random = night, random.Random(night.seed)
        fleet = list_fleet(night.worker_count, "honest" if night.fleet == "healthy" else night.behavior)
        profiles = [
            night.build_profile(slowdown if night.fleet == "fixed" else 1, behavior)
            for slowdown, behavior in fleet
        ]
        with self._choose_dealing(), self._scale_windows():
            cluster = self.cluster = SimulatedCluster(night.settings, profiles, night.seed)
        for link, speed in zip(cluster.links, night.core_speeds, strict=True):
            link.core_speed, link.route_bytes_per_second = speed, night.route_bytes_per_second
        for index in range(night.client_count):
            rate = night.client_bytes_per_second
            link = Link(cluster.clock, LinkRates(rate, rate, math.inf))
            link = cluster.links[index % len(cluster.links)] if night.has_local_clients else link
            cluster.clients[str(index)] = SimulatedClient(
                cluster.clock, link, night.read_ahead_bytes, night.poll_period_s
            )
        cohorts = range(night.cohort_count)
        self._groups = [
            self._list_jobs(cohorts[first : first + night.group_size], index)
            for index, first in enumerate(cohorts[:: night.group_size])
        ]
        self._batch = SimulatedBatch([job for jobs in self._groups for job in jobs])
        self._unfinished = [set(jobs) for jobs in self._groups]
        self._uploaded_ids, self._started_count, self._is_uploading = set(), 0, False
        cluster.on_job_finished = self._finish_job
        self.meter = NightMeter(cluster, night)

    def run(self):
        """Return the seconds that the night takes."""
        cluster, night = self.cluster, self._night
        started_at = cluster.clock.now
        if night.fleet == "swinging":
            self._redraw_speeds()
        if night.loss_at_s is not None:
            cluster.clock.call_at(started_at + night.loss_at_s, self._remove_tenth)
        if night.failover_at_s is not None:
            cluster.clock.call_at(
                started_at + night.failover_at_s, cluster.start_failover, _DETECTION_S, "coordinator-0"
            )
            cluster.clock.call_at(started_at + night.failover_at_s + _OUTAGE_S, cluster.restart_coordinator)
        if night.replacement_at_s is not None:
            cluster.clock.call_at(started_at + night.replacement_at_s, self._replace_honest_workers)
        self.meter.start_sampling()
        self._start_groups()
        paths = FIXED_PATHS["peers"]._replace(is_forced=night.is_dealing_forced)
        with (
            force_splits(night.splits),
            enlarge_tiles(night.tile_factor),
            scale_model_traffic(night),
            self._scale_windows(),
            mock.patch.dict(FIXED_PATHS, peers=paths),
        ):
            count = night.simulated_job_count or night.cohort_count * night.model_count
            if not cluster.clock.run_until(lambda: len(cluster.finish_times) >= count, 1e5):
                raise TimeoutError(f"{night} did not end")
        return cluster.clock.now - started_at

    def extrapolate_remaining_time(self):
        times_s = sorted(self.cluster.finish_times.values())
        last_times_s = times_s[-2 - len(times_s) // 3 :]
        job_s = (last_times_s[-1] - last_times_s[0]) / max(1, len(last_times_s) - 1)
        return job_s * (self._night.cohort_count * self._night.model_count - len(times_s))

    def _choose_dealing(self):
        night = self._night
        dealer_count = night.worker_count * (1.0 if night.fleet == "healthy" else 0.9)
        return use_coarse_dealing(dealer_count) if night.is_dealing_coarse else contextlib.nullcontext()

    def _scale_windows(self):
        create_window = functools.partial(ScaledSendWindow, self._night.scale_factor)
        return mock.patch.object(distributor_state, "SendWindow", create_window)

    def _replace_workers(self):
        cluster, night = self.cluster, self._night
        progress = len(cluster.finish_times) / (night.cohort_count * night.model_count)
        while len(cluster.workers) < night.worker_count * (1 + night.replaced_fraction * progress) - 0.5:
            cluster.remove_worker(next(key for key, worker in cluster.workers.items() if worker.is_connected))
            with self._choose_dealing():
                cluster.add_worker(night.build_profile(1, "honest"))

    def _replace_honest_workers(self):
        cluster, night = self.cluster, self._night
        keys = [key for key, item in cluster.workers.items() if item.profile.behavior == "honest"]
        for key in self._random.sample(keys, round(night.worker_count / _REPLACED_COUNT_DIVISOR)):
            cluster.remove_worker(key)
            with self._choose_dealing():
                cluster.add_worker(night.build_profile(1, "honest"))

    def _list_jobs(self, cohorts, group_index):
        night = self._night
        models = range(night.model_count)[:: -1 if group_index % 2 else 1]
        return [
            SimulatedJob(f"a{a}", f"b{b}", night.shape, str(b % night.client_count))
            for b, a in itertools.product(models, cohorts)
        ]

    def _start_groups(self):
        finished_count = len(self._groups) - len(self._unfinished)
        max_count = min(len(self._groups), finished_count + self._night.window)
        if self._started_count < max_count and not self._is_uploading:
            self._started_count, self._is_uploading = self._started_count + 1, True
            self._upload_group(self._started_count - 1)

    def _upload_group(self, index):
        """The clients upload equal parts, but one local client stores a later group on its own machine."""
        cluster, night, jobs = self.cluster, self._night, self._groups[index]
        (rows, inner, columns), clients = night.shape, list(cluster.clients.values())
        routes = list(itertools.product(clients, cluster.links))
        if index and night.has_local_clients:
            routes = [(client := clients[index % len(clients)], client.link)]
        widths = {job.a_id: rows for job in jobs} | {job.b_id: columns // night.scale_factor for job in jobs}
        size_bytes = (
            _INPUT_ENTRY_BYTES * inner * sum(widths[key] for key in widths.keys() - self._uploaded_ids)
        )
        self._uploaded_ids |= widths.keys()
        progress = Counter()

        def finish_part():
            progress["parts"] += 1
            if progress["parts"] == len(routes) * len(cluster.links):
                for client_id in cluster.clients:
                    cluster.submit_jobs([job for job in jobs if job.consumer_id == client_id], self._batch)
                self._is_uploading = False
                self._start_groups()

        for client, link in routes:
            part_bytes = size_bytes // len(routes)
            links = [other for other in cluster.links if other is not link]
            for other in links:
                cluster.copy_bytes("uploads", part_bytes // len(links), link, other, finish_part)
            cluster.count_client_bytes("uploads", part_bytes, client, link)
            client.link.start_transfer(0 if client.link is link else part_bytes, link, finish_part)

    def _finish_job(self, job):
        self._unfinished = [jobs for jobs in (jobs - {job} for jobs in self._unfinished) if jobs]
        if all(other.a_id != job.a_id for jobs in self._unfinished for other in jobs):
            records = self.cluster.sharing_sets.records.values()
            event = SetsDeleted([record.id for record in records if record.matrix_id == job.a_id])
            self.cluster.term.send_event(event)
        if len(self.cluster.finish_times) % self._night.model_count == 0:
            _logger.info(
                "%d jobs have ended at %.0f s", len(self.cluster.finish_times), self.cluster.clock.now
            )
        self._replace_workers()
        self._start_groups()

    def _redraw_speeds(self):
        clock, workers = self.cluster.clock, list(self.cluster.workers.values())
        slowed = self._random.sample(workers, len(workers) // 2)
        for worker in workers:
            slowdown = SLOWDOWN if worker in slowed else 1
            worker.set_profile(self._night.build_profile(slowdown, worker.profile.behavior))
        clock.call_at(clock.now + self._night.swing_period_s, self._redraw_speeds)

    def _remove_tenth(self):
        keys = [key for key, worker in self.cluster.workers.items() if worker.is_connected]
        for key in self._random.sample(keys, self._night.worker_count // 10):
            self.cluster.remove_worker(key)


def describe_night(night):
    """Simulate `night`, and return its time, its traffic, and how busy the links and the workers were."""
    run = NightRun(night)
    duration_s, cluster = run.run(), run.cluster
    job_count = len(cluster.finish_times)
    plans = dict.fromkeys(
        f"{layout.code.splits} R={layout.code.recovery_threshold} x{layout.block_count} {estimate.limit}"
        + " dealt" * workload.paths.is_dealt
        + " collected" * workload.paths.is_collected
        for layout, estimate, *_, workload in cluster.choices.values()
    )
    gigabytes = {kind: size_bytes / job_count / 1e9 for kind, size_bytes in cluster.byte_counts.most_common()}
    total_bytes = cluster.byte_counts.total()
    core_count = cluster.used_mac_count / night.core_macs_per_second / duration_s
    busy = {
        name: [getattr(link, name).busy_s / duration_s for link in cluster.links]
        for name in (*LinkRates._fields, "cores")
    }
    return (
        f"{night.fleet}, {night.behavior}, {'; '.join(plans)}: "
        f"{duration_s:.0f} s ({duration_s / 60:.1f} min), {cluster.new_plan_count} new plans\n"
        f"  {job_count} jobs ended; all would after {duration_s + run.extrapolate_remaining_time():.0f} s\n"
        f"  GB a job: {total_bytes / job_count / 1e9:.1f} = "
        + " + ".join(f"{size:.3g} {kind}" for kind, size in gigabytes.items())
        + f"; {cluster.peer_bytes / job_count / 1e9:.1f} between workers\n"
        f"  links: {total_bytes / duration_s / 1e9:.2f} GB/s, "
        f"{total_bytes / duration_s / RAW_RATES.total / night.link_factor:.0%} of raw TCP; busy "
        + ", ".join(f"{name} {min(values):.0%} to {max(values):.0%}" for name, values in busy.items())
        + f"\n  workers: {core_count:.0f} cores' worth in used pieces; {len(cluster.excluded_keys)} excluded"
        + f"\n  {run.meter.describe_phases()}"
    )
