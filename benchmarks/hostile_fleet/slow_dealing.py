"""Simulated batches with `auto` and on the direct path, on fleets of which all but R workers may be slow.

Usage: python -m benchmarks.hostile_fleet.slow_dealing [WORKLOAD...]
"""

import math
import os
import sys
from concurrent.futures import ProcessPoolExecutor
from typing import NamedTuple

from privmm.testing.simulator.cluster import Settings, SimulatedCluster, SimulatedJob
from privmm.testing.simulator.worker import SimulatedProfile

PROFILE = SimulatedProfile(5e10, 2e8, memory_bytes=600 << 20)
FAULTS = {
    "none": {},
    "link 0.1 MB/s": {"link_bytes_per_second": 1e5},
    "link 1 MB/s": {"link_bytes_per_second": 1e6},
    "link 4 MB/s": {"link_bytes_per_second": 4e6},
    "link 12 MB/s": {"link_bytes_per_second": 1.2e7},
    "paused": {"behavior": "paused"},
    "silent_peer": {"behavior": "silent_peer"},
}


class Workload(NamedTuple):
    worker_count: int
    shard_count: int
    uplink_bytes_per_second: float
    shape: tuple[int, int, int]
    a_count: int
    b_count: int


WORKLOADS = {
    "cohorts": Workload(20, 1, 1.25e8, (8000, 2000, 50), 10, 3),
    "short": Workload(20, 2, 1.25e8, (8000, 2000, 50), 1, 3),
    "small": Workload(20, 2, 2e7, (1000, 1000, 50), 24, 3),
    "large": Workload(40, 4, 1.25e8, (8000, 2000, 400), 5, 4),
    "wide": Workload(20, 2, 6e7, (4000, 2000, 1000), 8, 8),
}


def simulate_batch(workload, data_path, fault, slow_count):
    """Return the duration and the cluster. The workers slow down after their links were measured."""
    settings = Settings(
        workload.worker_count // 10,
        workload.shard_count,
        data_path=data_path,
        uplink_bytes_per_second=workload.uplink_bytes_per_second,
    )
    cluster = SimulatedCluster(settings, [PROFILE] * workload.worker_count)
    for worker in list(cluster.workers.values())[:slow_count]:
        worker.profile = PROFILE._replace(**FAULTS[fault])
    pairs = ((a, b) for a in range(workload.a_count) for b in range(workload.b_count))
    try:
        return cluster.run_jobs(
            [SimulatedJob(f"a{a}", f"b{b}", workload.shape) for a, b in pairs], 150
        ), cluster
    except TimeoutError:
        return math.inf, cluster


def compare_paths(case):
    name, fault, slow_count = case
    results = [simulate_batch(WORKLOADS[name], path, fault, slow_count) for path in ("auto", "direct")]
    (auto_s, cluster), (direct_s, _) = results
    thresholds = [item.choices["0"].layout.a.code.recovery_threshold for _, item in results]
    is_met = auto_s <= 1.25 * direct_s + 2 * (direct_s < 30)
    return (
        f"{name:8} {slow_count:2} x {fault:14} R={thresholds} "
        f"auto {auto_s:6.1f} s, direct {direct_s:6.1f} s, "
        f"{auto_s / direct_s:5.2f}x, {cluster.byte_counts['shares'] / 1e9:.2f} GB{'' if is_met else '  MISS'}"
    )


def main():
    cases = [
        (name, fault, tenths * WORKLOADS[name].worker_count // 20)
        for name in sys.argv[1:] or WORKLOADS
        for fault in FAULTS
        for tenths in ((0,) if fault == "none" else (2, 4, 5))
    ]
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        for line in pool.map(compare_paths, cases):
            print(line, flush=True)


if __name__ == "__main__":
    main()
