"""Fleets and workloads, shared by the simulator and by benchmarks/hostile.py."""

import contextlib
import functools
import itertools
import math
import typing
from typing import NamedTuple
from unittest import mock

import numpy as np

from privmm.coding.parameters import Code
from privmm.planning import planner
from privmm.planning.cost_model import WORKER_CPU_S_PER_BYTE, LinkRates
from privmm.testing.profile import Behavior, PeerBehavior
from privmm.testing.simulator.cluster import PRIME_COUNT, SimulatedCluster, SimulatedJob
from privmm.testing.simulator.worker import EVASIVE_BEHAVIORS, TIMED_BEHAVIORS, SimulatedProfile

SLOWDOWN = 3
LARGE_THREAD_COUNT = 8
PROCESS_BEHAVIORS = (*typing.get_args(Behavior)[1:], "mix")
PEER_BEHAVIORS = typing.get_args(PeerBehavior)
SIMULATED_BEHAVIORS = (*PROCESS_BEHAVIORS, *TIMED_BEHAVIORS, *EVASIVE_BEHAVIORS)
UNTHROTTLED_MACS_PER_SECOND = 2e10
UNTHROTTLED_BYTES_PER_SECOND = 1e9
RAW_RATES = LinkRates(2.7e9, 3.8e9, 3.95e9)
"""Of the six measured coordinators together, with raw TCP. See journal/batch-scheduler.md."""
COORDINATOR_SPEEDS = (380, 440, 620, 700, 770, 840)
"""Relative, from the peak outbound MB/s of each."""
HEADROOMS = (0.25, 0.5, 1.0, 1.5, 2.0, 4.0, math.inf)
"""The coordinators' raw links over the traffic that a healthy fleet would cause without their limit."""


class Case(NamedTuple):
    """A grid of `a_count` x `b_count` jobs, on workers that one resource limits."""

    shape: tuple[int, int, int]
    a_count: int
    b_count: int
    macs_per_second: float | None = None
    link_bytes_per_second: float | None = None
    is_cached: bool = False
    large_percent: int = 0
    """This many workers in a hundred have LARGE_THREAD_COUNT cores, and `macs_per_second` is for one."""

    @property
    def mac_count(self):
        return math.prod(self.shape) * self.a_count * self.b_count

    def scale_rates(self, factor):
        return self._replace(
            macs_per_second=self.macs_per_second and factor * self.macs_per_second,
            link_bytes_per_second=self.link_bytes_per_second and factor * self.link_bytes_per_second,
        )


_COLD_CASES = {
    "cpu/job": Case((10800, 330, 110), 1, 1, macs_per_second=1.3e6),
    "cpu/batch": Case((3960, 330, 54), 2, 4, macs_per_second=1.3e6),
    "cpu/grid": Case((1620, 330, 54), 8, 8, macs_per_second=2.6e6),
    "link/job": Case((10800, 1000, 200), 1, 1, link_bytes_per_second=3e5),
    "link/batch": Case((5400, 540, 108), 2, 4, link_bytes_per_second=3e5),
    "link/grid": Case((2700, 540, 54), 8, 8, link_bytes_per_second=3e5),
    "trusted/job": Case((30_000, 2000, 4000), 1, 1, 1e11, 1e9),
    "trusted/batch": Case((30_000, 2000, 4000), 2, 4, 1e11, 1e9),
}
_FULL_SIZE_CASES = {
    f"full/{rate}/cold": Case((200_000, 20_000, 4000), 2, 8, 3.3e10, rate * 1e6) for rate in (100, 10, 2)
}
"""A shortened night, on links of 100, 10 and 2 MB/s."""
_MIXED_CASES = {
    f"mixed/{percent}/cold": Case((7920, 330, 54), 2, 4, macs_per_second=1.3e6, large_percent=percent)
    for percent in (10, 25, 50, 75)
}
NIGHTS = {
    "cpu": Case((1620, 160, 32), 10, 40, macs_per_second=2e6),
    "link": Case((1620, 160, 32), 10, 40, link_bytes_per_second=1e5),
}
CASES = (
    {
        f"{name}/{'cached' if is_cached else 'cold'}": case._replace(is_cached=is_cached)
        for name, case in _COLD_CASES.items()
        for is_cached in (False, True)
    }
    | {f"{name}/night/cold": case for name, case in NIGHTS.items()}
    | _MIXED_CASES
    | _FULL_SIZE_CASES
)
SWING_PERIOD_S = 6.0


class Swings:
    """Each worker's slowdown, 1 or SLOWDOWN, is redrawn once a period, at that worker's own phase."""

    def __init__(self, worker_count, seed, period_s=SWING_PERIOD_S):
        generator = np.random.default_rng(seed)
        self.period_s = period_s
        self._phases_s = generator.uniform(0, period_s, worker_count)
        self._slowdowns = generator.choice((1, SLOWDOWN), (worker_count, 4096))

    def get_slowdowns(self, times_s, indexes=None):
        indexes = np.arange(len(self._phases_s)) if indexes is None else indexes
        epochs = ((times_s + self._phases_s[indexes]) // self.period_s).astype(int)
        return self._slowdowns[indexes, epochs % self._slowdowns.shape[1]]

    def integrate_speed(self, duration_s):
        """Return the fleet's capacity, in seconds of a full-speed worker."""
        speeds = [(1 / self.get_slowdowns(time_s)).sum() for time_s in np.linspace(0, duration_s, 1000)]
        return float(np.mean(speeds)) * duration_s


def list_fleet(worker_count, behavior):
    """Return each worker's slowdown and behavior. A tenth misbehaves, all from the fast half."""
    if behavior == "honest":
        return [(1, "honest")] * worker_count
    behaviors = itertools.cycle(PROCESS_BEHAVIORS[:-1] if behavior == "mix" else [behavior])
    malicious = [(1, next(behaviors)) for _ in range(worker_count // 10)]
    slow = [(SLOWDOWN, "honest")] * (worker_count // 2)
    return malicious + [(1, "honest")] * (worker_count - len(malicious) - len(slow)) + slow


def build_profile(case, slowdown, behavior="honest", index=0):
    """The large workers are spread evenly over the indexes, and so over the kinds of `list_fleet`."""
    thread_count = LARGE_THREAD_COUNT if index * case.large_percent % 100 < case.large_percent else 1
    return SimulatedProfile(
        thread_count * PRIME_COUNT * (case.macs_per_second or UNTHROTTLED_MACS_PER_SECOND) / slowdown,
        (case.link_bytes_per_second or UNTHROTTLED_BYTES_PER_SECOND) / slowdown,
        behavior,
        thread_count,
        cpu_s_per_byte=slowdown * WORKER_CPU_S_PER_BYTE,
    )


@contextlib.contextmanager
def force_splits(splits):
    """Make the planner use K, P and L of `splits`, unless that is None."""

    def iterate_codes(transposed, problem, *_):
        masks = problem.left.mask_count, problem.right.mask_count
        return [] if transposed else [Code(*splits, *masks, problem.prime_count)]

    planner.plan_product.cache_clear()
    patch = mock.patch.multiple(planner, _iterate_codes=iterate_codes, _is_eligible=lambda *_: True)
    with patch if splits else contextlib.nullcontext():
        yield
    planner.plan_product.cache_clear()


def build_jobs(case):
    return [
        SimulatedJob(f"a{a}", f"b{b}", case.shape) for a in range(case.a_count) for b in range(case.b_count)
    ]


def simulate_case(settings, worker_count, case, behavior, seed):
    """Return the time and the cluster. In a cached case, misbehavior starts after the warm-up."""
    fleet = enumerate(list_fleet(worker_count, behavior))
    cluster = SimulatedCluster(settings, [build_profile(case, *item, index) for index, item in fleet], seed)
    if case.is_cached:
        profiles = {worker: worker.profile for worker in cluster.workers.values()}
        for worker, profile in profiles.items():
            worker.set_profile(profile._replace(behavior="honest"))
        cluster.run_jobs(build_jobs(case))
        for worker, profile in profiles.items():
            worker.set_profile(profile)
        cluster.run_for(1.0)
        cluster.byte_counts.clear()
    return cluster.run_jobs(build_jobs(case)), cluster


def build_coordinator_rates(total_bytes_per_second):
    """Return the rates of six coordinators in the proportions of the measured ones."""
    factor = total_bytes_per_second / RAW_RATES.total / sum(COORDINATOR_SPEEDS)
    return tuple(LinkRates(*(factor * speed * rate for rate in RAW_RATES)) for speed in COORDINATOR_SPEEDS)


@functools.cache
def measure_demand(settings, worker_count, case):
    """Return the bytes per second that six coordinators move for a healthy fleet, if nothing limits them."""
    settings = settings._replace(coordinator_rates=build_coordinator_rates(1e15))
    duration_s, cluster = simulate_case(settings, worker_count, case, "honest", 0)
    return cluster.byte_counts.total() / duration_s


def limit_coordinators(settings, worker_count, case, headroom):
    if headroom == math.inf:
        return settings
    rates = build_coordinator_rates(headroom * measure_demand(settings, worker_count, case))
    return settings._replace(coordinator_rates=rates)


def simulate_swings(settings, case, swings, seed):
    """Return the time, the fraction of the fleet's CPU capacity in pieces that were used, and the cluster."""
    slowdowns = swings.get_slowdowns(0.0).tolist()
    cluster = SimulatedCluster(settings, [build_profile(case, slowdown) for slowdown in slowdowns], seed)
    started_at = cluster.clock.now

    def redraw_speeds():
        slowdowns = swings.get_slowdowns(cluster.clock.now - started_at).tolist()
        for worker, slowdown in zip(cluster.workers.values(), slowdowns, strict=True):
            if worker.profile != build_profile(case, slowdown):
                worker.set_profile(build_profile(case, slowdown))
        cluster.clock.call_at(cluster.clock.now + swings.period_s / 100, redraw_speeds)

    redraw_speeds()
    duration_s = cluster.run_jobs(build_jobs(case))
    capacity = swings.integrate_speed(duration_s) * build_profile(case, 1).macs_per_second
    return duration_s, cluster.used_mac_count / capacity, cluster
