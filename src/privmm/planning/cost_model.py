"""Estimates of a job's time on a healthy fleet, a swinging one, and one as degraded as promised.

The degraded fleet has a tenth of its workers excluded and half of them slowed 3x, all of them honest ones.
On the swinging fleet, which plans are chosen for, the slow half is drawn from all workers alike. A worker
gives a cell at most one piece, so what the fast workers cannot supply falls to the slow ones.
"""

import math
from collections.abc import Sequence
from typing import Literal, NamedTuple

import numpy as np
from numpy.typing import NDArray

from privmm.coding.parameters import Code
from privmm.planning.paths import DataPath

Limit = Literal["compute", "link", "trusted"]
"""The resource that bounds a job: the workers' processors, their links, or the shards."""

HOLDER_MARGIN = 1.1
"""Holders of a share, over R, where the shards are the limit."""
SLOWDOWN = 3.0
_FAST_FRACTION, _SLOW_FRACTION = 0.4, 0.5
_SWINGING_FRACTION = (_FAST_FRACTION + _SLOW_FRACTION) / 2
_MAX_DEGRADED_RATIO = 1.9
"""Promise 5 allows 2. The rest covers the model's error."""
_BROKEN_PROMISE_PRICE = 8
"""A second beyond that ratio costs as much as this many seconds of the job."""
_BYTE_COST_EXPONENT = 0.1
"""Twice the bytes must save 7% of the time, however fast the links seem."""
BYTES_PER_RESIDUE = 1.5
_LINK_EFFICIENCY = 0.8
"""Of the probed rates, which leave out encoding, decoding and waits."""
_TAIL_TASK_COUNT = 7.0  # At the end, the wait for a silent worker and then a slow worker's task.
_TRUSTED_TAIL_TASK_COUNT = (4 + 1) * SLOWDOWN
"""After the shards' last share: a task becomes overdue among slow ones, and a slow one replaces it."""
JOB_LATENCY_S = 0.1  # Outside the cells, and the same on any fleet.

# Trusted CPU-seconds. journal/batch-scheduler.md has their measurements.
S_PER_SHARE_BYTE = 1e-9
S_PER_PIECE_BYTE = 2e-9
S_PER_COEFFICIENT = 0.5e-9
_S_PER_MAC = 1e-11
S_PER_MESSAGE = 1e-4
_TRUSTED_CORE_PRICE = 20  # In workers.

WORKER_CPU_S_PER_BYTE = 2e-9
"""For a byte sent or received, until the workers report their own. See journal/distributor-state.md."""

_CELL_FRACTIONS = np.linspace(0, 1, 41)


class LinkRates(NamedTuple):
    """Bytes per second."""

    inbound: float
    outbound: float
    total: float
    """Of both directions, while both are busy."""


class FleetSummary(NamedTuple):
    usable_count: int
    """Distinct points among the connected workers that are not excluded."""
    excluded_count: int
    macs_per_second: float
    """Of one thread at full speed, summed over primes."""
    link_bytes_per_second: float
    worker_memory_bytes: int
    shard_count: int
    shard_memory_bytes: int
    thread_counts: tuple[int, ...] = (1,)
    """Evenly spaced quantiles."""
    worker_cache_bytes: int = 1 << 60
    """The larger of a worker's memory and disk."""
    shard_rates: LinkRates | None = None
    """What one shard's part of its coordinator's link carries. None if it has not been probed."""
    worker_cpu_s_per_byte: float = WORKER_CPU_S_PER_BYTE
    peer_count: int = 0
    """The usable workers that can deal and collect."""
    data_path: DataPath = "auto"

    @property
    def has_slow_coordinator_links(self) -> bool:
        """Whether the probe found their limit: the fast workers' links alone could have carried more."""
        fleet_rate = _FAST_FRACTION * self.usable_count * self.link_bytes_per_second
        return self.shard_rates is not None and self.shard_count * self.shard_rates.outbound < fleet_rate

    @property
    def shard_bytes_per_second(self) -> float | None:
        return self.shard_rates.outbound if self.shard_rates and self.has_slow_coordinator_links else None

    @property
    def planned_count(self) -> float:
        """Excluded workers are the tenth that the degraded fleet lacks, so their loss changes no plan."""
        return min(
            self.usable_count + self.excluded_count, self.usable_count / (_FAST_FRACTION + _SLOW_FRACTION)
        )


class Traffic(NamedTuple):
    """One side's shares in one job."""

    residue_count: float
    """For a worker that holds them all, divided by the jobs that use them. 0 if they are all sent."""
    coefficient_count: int
    cell_count: int
    """The cells of the batch that use each share."""


class Workload(NamedTuple):
    code: Code
    cell_count: int
    """Of one job."""
    job_count: int
    """Jobs in the batch, which share its start and its tail."""
    task_macs: int
    piece_residue_count: int
    a: Traffic
    b: Traffic
    first_fraction: float = 1.0
    """The fraction of the batch's jobs during which all shares of side b must arrive."""


class Estimate(NamedTuple):
    """Of one job of the batch."""

    limit: Limit
    healthy_s: float
    swinging_s: float
    degraded_s: float
    trusted_cpu_s: float
    share_bytes: float
    piece_bytes: float


def estimate_workloads(workloads: Sequence[Workload], fleet: FleetSummary) -> list[Estimate]:
    cell_counts = np.array([item.cell_count for item in workloads])
    job_counts = np.array([item.job_count for item in workloads])
    s_per_residue = BYTES_PER_RESIDUE / fleet.link_bytes_per_second
    compute_s = cell_counts * [item.task_macs / fleet.macs_per_second for item in workloads]
    upload_s = cell_counts * [item.piece_residue_count * s_per_residue for item in workloads]
    # By workload, side and fraction of the cells that a worker serves.
    download_s = s_per_residue * np.array([_count_downloaded_residues(item) for item in workloads])
    startup_s = download_s[:, :, 0].sum(axis=1) / job_counts
    sending_s = startup_s[:, None] + np.outer(upload_s, _CELL_FRACTIONS)
    first_fractions = np.c_[[item.first_fraction for item in workloads]]
    link_s = np.maximum(first_fractions * sending_s, first_fractions * download_s[:, 0] + download_s[:, 1])
    link_s += (1 - first_fractions) * np.maximum(sending_s, download_s[:, 0])
    traffic_bytes = fleet.link_bytes_per_second * (
        download_s.sum(axis=1) + np.outer(upload_s, _CELL_FRACTIONS)
    )
    cpu_s = np.outer(compute_s, _CELL_FRACTIONS) + fleet.worker_cpu_s_per_byte * traffic_bytes
    # By workload, thread count and fraction: a full-speed worker's time for that fraction of the cells.
    busy_s = cpu_s[:, None] / np.c_[list(fleet.thread_counts)]
    arithmetic_s = compute_s / fleet.thread_counts[0]
    worker_s = np.maximum(startup_s[:, None, None] + busy_s, link_s[:, None])
    excess_s = s_per_residue * np.c_[[_count_misplaced_residues(item) for item in workloads]]
    slow_s = SLOWDOWN * np.maximum(worker_s, (download_s.sum(axis=1) + excess_s)[:, None])
    # In a batch of few cells, the busiest worker has a whole number of tasks.
    task_counts = cell_counts * job_counts * [item.code.recovery_threshold for item in workloads]
    fractions = task_counts / (cell_counts * job_counts * fleet.planned_count)
    rounded = np.ceil(task_counts / fleet.planned_count) / (cell_counts * job_counts)
    healthy_s = _find_finish_times([(1.0, worker_s)], rounded)
    task_s = (worker_s[:, 0, -1] - worker_s[:, 0, 0]) / cell_counts
    degraded_s = _find_finish_times([(_FAST_FRACTION, worker_s), (_SLOW_FRACTION, slow_s)], fractions)
    classes = [(_SWINGING_FRACTION, worker_s), (_SWINGING_FRACTION, slow_s)]
    swinging_s = np.maximum(healthy_s, _find_finish_times(classes, fractions))
    degraded_s += _TAIL_TASK_COUNT * task_s / job_counts
    latency_s = (download_s[:, :, -1].sum(axis=1) + arithmetic_s + upload_s) / cell_counts
    tail_s = _TRUSTED_TAIL_TASK_COUNT * latency_s / job_counts
    estimates = []
    for index, workload in enumerate(workloads):
        holder_count = min(fleet.usable_count, HOLDER_MARGIN * workload.code.recovery_threshold)
        usage = _estimate_trusted_usage(workload, holder_count)
        trusted_s = _estimate_trusted_time(workload, fleet, *usage)
        # With few holders, a slow one must serve every cell.
        slowest_s = SLOWDOWN * worker_s[index, 0, -1]
        if slowest_s <= trusted_s:
            estimates.append(Estimate("trusted", trusted_s, trusted_s, trusted_s + tail_s[index], *usage))
            continue
        usage = _estimate_trusted_usage(workload, fleet.usable_count)
        # Where processors are the limit, every worker gets every reused share. A slow one must have the time.
        reused_count = sum(side.residue_count for side in (workload.a, workload.b) if side.cell_count > 1)
        transfer_s = max(link_s[index, -1], SLOWDOWN * reused_count * s_per_residue)
        limit: Limit = "link" if transfer_s > arithmetic_s[index] else "compute"
        trusted_s = _estimate_trusted_time(workload, fleet, *usage)
        times_s = (max(time_s[index], trusted_s) for time_s in (healthy_s, swinging_s))
        hostile_s = max(degraded_s[index], trusted_s + tail_s[index])
        estimates.append(Estimate(limit, next(times_s), next(times_s), hostile_s, *usage))
    return estimates


def compute_cost(estimate: Estimate, fleet: FleetSummary, job_count: int) -> float:
    """Return the figure to minimize: time, with prices on trusted CPU, bytes and a broken promise."""
    allowed_s = _MAX_DEGRADED_RATIO * estimate.healthy_s + JOB_LATENCY_S / job_count
    price_s = estimate.trusted_cpu_s * _TRUSTED_CORE_PRICE / fleet.usable_count
    excess_s = max(0.0, estimate.degraded_s - allowed_s)
    cost_s = estimate.swinging_s + price_s + _BROKEN_PROMISE_PRICE * excess_s
    return cost_s * math.pow(estimate.share_bytes + estimate.piece_bytes, _BYTE_COST_EXPONENT)


def _count_downloaded_residues(workload: Workload) -> NDArray[np.float64]:
    """Return what a worker downloads of each side for one job, to serve each fraction of the cells."""
    a, b, counts = workload.a, workload.b, []
    for side, other in ((a, b), (b, a)):
        share_count = workload.cell_count * workload.job_count / side.cell_count
        # If both sides are reused, a fraction x of the cells needs about sqrt(x) of each.
        exponent = 1.0 if side.cell_count == 1 or other.cell_count == 1 else 0.5
        counts.append(side.residue_count * np.maximum(_CELL_FRACTIONS**exponent, min(1.0, 1 / share_count)))
    return np.array(counts)


def _count_misplaced_residues(workload: Workload) -> float:
    """If both sides are reused, the slow workers' shares cover the cells unevenly.

    Each needs about one more share of each side, once in the batch.
    """
    sides, cell_count = (workload.a, workload.b), workload.cell_count * workload.job_count
    if min(side.cell_count for side in sides) == 1:
        return 0.0
    return sum(side.residue_count * side.cell_count / cell_count for side in sides)


def _find_finish_times(
    classes: Sequence[tuple[float, NDArray[np.float64]]], fractions: NDArray[np.float64]
) -> NDArray[np.float64]:
    """Return the times at which the workers have, on average, served `fractions` of the cells.

    A class is a fraction of the fleet, and its workers' times by workload, thread count and cell fraction.
    """
    times_s = np.hstack([worker_s[:, :, 1:].reshape(len(fractions), -1) for _, worker_s in classes])
    step_count = times_s.shape[1] // len(classes)
    weights = np.repeat([fraction / step_count for fraction, _ in classes], step_count)
    return np.array(
        [
            np.interp(fraction, weights[order].cumsum(), row[order])
            for fraction, row, order in zip(fractions, times_s, times_s.argsort(), strict=True)
        ]
    )


def _estimate_trusted_time(
    workload: Workload, fleet: FleetSummary, cpu_s: float, share_bytes: float, piece_bytes: float
) -> float:
    """Return the seconds that the shards' processors or links need for one job."""
    code, time_s = workload.code, cpu_s / min(fleet.shard_count, workload.cell_count * workload.job_count)
    if not (fleet.shard_rates and fleet.has_slow_coordinator_links):
        return time_s
    product_bytes = piece_bytes * code.row_splits * code.column_splits / code.recovery_threshold
    sizes = piece_bytes, share_bytes + product_bytes, piece_bytes + share_bytes + product_bytes
    link_s = max(size_bytes / rate for size_bytes, rate in zip(sizes, fleet.shard_rates, strict=True))
    return max(time_s, link_s / fleet.shard_count / _LINK_EFFICIENCY)


def _estimate_trusted_usage(workload: Workload, holder_count: float) -> tuple[float, float, float]:
    """Return the CPU-seconds, share bytes and piece bytes of one job."""
    code, share_bytes, cpu_s = workload.code, 0.0, 0.0
    for side in workload.a, workload.b:
        side_holder_count = code.recovery_threshold if side.cell_count == 1 else holder_count
        share_bytes += BYTES_PER_RESIDUE * side.residue_count * side_holder_count
        coefficient_s = S_PER_COEFFICIENT + side_holder_count * _S_PER_MAC
        cpu_s += side.residue_count * side.coefficient_count * coefficient_s
        if side.residue_count:
            cpu_s += side_holder_count * workload.cell_count / side.cell_count * S_PER_MESSAGE
    task_count = code.recovery_threshold * workload.cell_count
    residue_count = task_count * workload.piece_residue_count
    cpu_s += share_bytes * S_PER_SHARE_BYTE + BYTES_PER_RESIDUE * residue_count * S_PER_PIECE_BYTE
    cpu_s += (
        task_count * 2 * S_PER_MESSAGE + residue_count * code.row_splits * code.column_splits * _S_PER_MAC
    )
    return cpu_s, share_bytes, BYTES_PER_RESIDUE * residue_count
