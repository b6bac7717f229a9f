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
from privmm.planning.memory import count_window_cells, get_dealer_memory_bytes, get_dealing_bytes
from privmm.planning.paths import (
    DIRECT_PATHS,
    DataPath,
    Paths,
    count_dealt_shares,
    count_slices,
)
from privmm.planning.quorums import count_malicious_workers

Limit = Literal["compute", "link", "trusted"]
"""The resource that bounds a job: the workers' processors, their links, or the shards."""

HOLDER_MARGIN = 1.1
"""Holders of a share, over R, where the shards are the limit."""
SLOWDOWN = 3.0
_FAST_FRACTION, _SLOW_FRACTION = 0.4, 0.5
_SWINGING_FRACTION = (_FAST_FRACTION + _SLOW_FRACTION) / 2
_MEAN_SLOWDOWN = 2 * SLOWDOWN / (1 + SLOWDOWN)
_RUN_AHEAD_WEIGHT, _MIN_RUN_AHEAD_S = 0.7, 600.0
"""In a collected batch this long, a worker that runs ahead while it is fast counts at its mean speed, with
this weight. See journal/night-code.md."""
PROMISED_RATIO, MAX_DEGRADED_RATIO = 2.0, 1.9
"""Promise 5 allows the first. Plans aim at the second, which covers the model's error."""
_BROKEN_PROMISE_PRICE = 8
"""A second beyond that ratio costs as much as this many seconds of the job."""
_BYTE_COST_EXPONENT = 0.1
"""Twice the bytes must save 7% of the time, however fast the links seem."""
BYTES_PER_RESIDUE = 1.5
_LINK_EFFICIENCY = 0.8
"""Of the probed rates, which leave out encoding, decoding and waits."""
PROBED_WORKER_COUNT = 24
"""For each shard. Their payloads amount to about a send window, so a probe delays etcd no more than a job."""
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
S_PER_DIGESTED_BYTE = 0.35e-9
"""Of a dealt share: the shard encodes it as before, and computes its MAC in place of sending it."""
S_PER_PADDED_BYTE = 0.7e-9
"""Of a collected piece: its pad, and the messages about its parts."""
_TRUSTED_CORE_PRICE = 20  # In workers.

_WORKER_S_PER_PADDED_BYTE = 2.4e-9
"""The pad, and a hash at each end."""
_S_PER_PEER_MESSAGE = 2.5e-4
"""Workers' CPU time for one subshare or part, at both ends and with its request."""
_S_PER_PEER_CONNECTION = 3e-3
"""At each end. A batch may start with a handshake between each two workers."""
_SPOILED_RESULT_COUNT = 2
"""For each shard: the results in transit, which are sent again if a liar's piece is in them."""
_MAX_SMALL_BATCH_BYTES = 64 << 20
"""Of its products. On a fixed path, the prices of the setup and of sabotage would give such a batch hundreds
of cells, which make it slower on every fleet. See journal/audit.md."""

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
    link_cpu_fraction: float = 0.0
    """Of a coordinator's cores: what `shard_rates` take, with TLS and any tunnel."""
    shared_core_count: int | None = None
    """The cores of the leader's machine, if most workers run on it too."""
    has_slowed_machines: bool = False
    """Whether `thread_counts` counts the machines of some size as smaller ones."""

    @property
    def has_slow_coordinator_links(self) -> bool:
        """Whether the probe found their limit: their cores were busy, or the workers could have carried more.

        On one machine it measures processors instead, unless both they and the shards had time to spare.
        """
        if not self.shard_rates:
            return False
        cpu_fraction = max(self.link_cpu_fraction, self.shard_rates.total * S_PER_PIECE_BYTE)
        if self.shared_core_count and cpu_fraction > 1 / 2:
            return False
        if self.link_cpu_fraction > 1 / 2:
            return True
        probed_count = min(self.usable_count, PROBED_WORKER_COUNT * self.shard_count)
        fleet_rate = _FAST_FRACTION * probed_count * self.link_bytes_per_second
        return self.shard_count * self.shard_rates.outbound < fleet_rate

    def correct_link_rate(self, single_worker_rate: float) -> "FleetSummary":
        """Workers that download at the same time report their part of the coordinators' links.

        That would confirm the direct path, which causes it. So if the reports add up to what those links
        carry, a worker counts with the rate that the probe sent to one alone.
        """
        total_rate = self.usable_count * self.link_bytes_per_second
        if not self.shard_rates or total_rate < self.shard_count * self.shard_rates.outbound / 2:
            return self
        return self._replace(link_bytes_per_second=max(self.link_bytes_per_second, single_worker_rate))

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
    paths: Paths = DIRECT_PATHS
    a_matrix_count: int = 1


class Usage(NamedTuple):
    """What one job takes of the shards, and what its peer paths take of the workers."""

    trusted_cpu_s: float = 0.0
    share_bytes: float = 0.0
    """From the shards to the workers."""
    piece_bytes: float = 0.0
    """From the workers to the shards."""
    peer_bytes: float = 0.0
    role_bytes: float = 0.0
    """All that dealers and collectors receive or send, and the spare subshares of recipients."""
    role_mac_count: float = 0.0
    role_cpu_s: float = 0.0
    """Without the time for `role_bytes` and `role_mac_count`."""
    b_share_bytes: float = 0.0
    """The part of `share_bytes` that is of side b."""


class Estimate(NamedTuple):
    """Of one job of the batch."""

    limit: Limit
    healthy_s: float
    swinging_s: float
    degraded_s: float
    trusted_cpu_s: float
    share_bytes: float
    piece_bytes: float
    peer_bytes: float = 0.0
    worker_s: float = 0.0
    """What `swinging_s` would be if the trusted side took no time, and all workers held the shares."""

    @property
    def size_bytes(self) -> float:
        return self.share_bytes + self.piece_bytes + self.peer_bytes


def estimate_workloads(workloads: Sequence[Workload], fleet: FleetSummary) -> list[Estimate]:
    """Estimate each with few holders and with all, and return the cheaper."""
    usages = [_estimate_usage(item, fleet, fleet.usable_count) for item in workloads]
    cell_counts = np.array([item.cell_count for item in workloads])
    job_counts = np.array([item.job_count for item in workloads])
    s_per_residue = BYTES_PER_RESIDUE / fleet.link_bytes_per_second
    compute_s = cell_counts * [item.task_macs / fleet.macs_per_second for item in workloads]
    upload_s = cell_counts * [item.piece_residue_count * s_per_residue for item in workloads]
    # By workload, side and fraction of the cells that a worker serves.
    download_s = s_per_residue * _count_downloaded_residues(workloads)
    startup_s = download_s[:, :, 0].sum(axis=1) / job_counts
    is_dealt = np.array([item.paths.is_dealt for item in workloads])
    download_s[is_dealt] = download_s[is_dealt, :, -1:]  # A dealing serves every worker.
    # A worker's peer roles take the same time whatever fraction of the cells it serves.
    role_link_s = np.c_[[item.role_bytes / 2 / fleet.link_bytes_per_second for item in usages]]
    role_cpu_s = np.c_[[_get_role_cpu_time(item, fleet) for item in usages]]
    sending_s = startup_s[:, None] + np.outer(upload_s, _CELL_FRACTIONS)
    first_fractions = np.c_[[item.first_fraction for item in workloads]]
    link_s = np.maximum(first_fractions * sending_s, first_fractions * download_s[:, 0] + download_s[:, 1])
    link_s += (1 - first_fractions) * np.maximum(sending_s, download_s[:, 0])
    link_s += role_link_s / max(1, fleet.peer_count)
    traffic_bytes = fleet.link_bytes_per_second * (
        download_s.sum(axis=1) + np.outer(upload_s, _CELL_FRACTIONS)
    )
    cpu_s = np.outer(compute_s, _CELL_FRACTIONS) + fleet.worker_cpu_s_per_byte * traffic_bytes
    cpu_s += role_cpu_s / max(1, fleet.peer_count)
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
    swinging_s = _find_finish_times(classes, fractions)
    mean_speed_s = _find_finish_times([(2 * _SWINGING_FRACTION, _MEAN_SLOWDOWN * worker_s)], fractions)
    may_run_ahead = np.array([min(item.a.cell_count, item.b.cell_count) > 1 for item in workloads])
    may_run_ahead &= [item.paths.is_collected for item in workloads]
    may_run_ahead &= (job_counts * swinging_s > _MIN_RUN_AHEAD_S) & (arithmetic_s > link_s[:, -1])
    swinging_s -= may_run_ahead * _RUN_AHEAD_WEIGHT * np.maximum(0.0, swinging_s - mean_speed_s)
    swinging_s = np.maximum(healthy_s, swinging_s)
    # A recipient needs most dealers, so the slow ones set the pace of every dealing.
    dealing_s = is_dealt * SLOWDOWN * worker_s[:, 0, 0]
    swinging_s, degraded_s = np.maximum(swinging_s, dealing_s), np.maximum(degraded_s, dealing_s)
    degraded_s += _TAIL_TASK_COUNT * task_s / job_counts
    latency_s = (download_s[:, :, -1].sum(axis=1) + arithmetic_s + upload_s) / cell_counts
    tail_s = _TRUSTED_TAIL_TASK_COUNT * latency_s / job_counts
    estimates = []
    # Python's floats are several times as fast as NumPy's scalars.
    rows = np.c_[
        link_s[:, -1], arithmetic_s, worker_s[:, 0, -1], tail_s, healthy_s, swinging_s, degraded_s
    ].tolist()
    for workload, usage, (transfer_s, task_s, full_s, end_s, *times_s) in zip(
        workloads, usages, rows, strict=True
    ):
        # Where processors are the limit, every worker gets every reused share. A slow one must have the time.
        reused_count = sum(side.residue_count for side in (workload.a, workload.b) if side.cell_count > 1)
        is_link_slow = max(transfer_s, SLOWDOWN * reused_count * s_per_residue) > task_s
        limit: Limit = "link" if is_link_slow and not workload.paths.is_dealt else "compute"
        options = [_add_trusted_side(workload, fleet, usage, limit, times_s, end_s)]
        # A dealing serves all workers at the price of a few, and later holders would get direct copies.
        if not workload.paths.is_dealt:
            options.insert(0, _estimate_few_holders(workload, fleet, full_s, end_s))
        best_s = min(item.healthy_s for item in options)
        best = min(options, key=lambda item: compute_cost(item, best_s, fleet, workload.job_count))
        estimates.append(best._replace(worker_s=times_s[1]))
    return estimates


def compute_degraded_ratio(estimate: Estimate, healthy_s: float, job_count: int) -> float:
    """Return the figure that promise 5 bounds, if a healthy fleet takes `healthy_s`."""
    return (estimate.degraded_s - JOB_LATENCY_S / job_count) / healthy_s


def compute_cost(estimate: Estimate, healthy_s: float, fleet: FleetSummary, job_count: int) -> float:
    """Return the figure to minimize: time, with prices on trusted CPU, bytes and a broken promise."""
    excess_s = healthy_s * max(
        0.0, compute_degraded_ratio(estimate, healthy_s, job_count) - MAX_DEGRADED_RATIO
    )
    price_s = estimate.trusted_cpu_s * _TRUSTED_CORE_PRICE / fleet.usable_count
    cost_s = estimate.swinging_s + price_s + _BROKEN_PROMISE_PRICE * excess_s
    return cost_s * math.pow(estimate.size_bytes, _BYTE_COST_EXPONENT)


def get_peer_setup_time(fleet: FleetSummary) -> float:
    """Return what peer paths add to a batch of any size."""
    workers_per_core = max(1.0, fleet.peer_count / fleet.shared_core_count) if fleet.shared_core_count else 1
    return JOB_LATENCY_S + workers_per_core * fleet.peer_count * _S_PER_PEER_CONNECTION


def _estimate_few_holders(workload: Workload, fleet: FleetSummary, full_s: float, tail_s: float) -> Estimate:
    """`full_s` is a full-speed worker's time for all cells. With few holders, a slow one serves them all."""
    holder_count = min(fleet.usable_count, HOLDER_MARGIN * workload.code.recovery_threshold)
    usage = _estimate_usage(workload, fleet, holder_count)
    # One that replaces a malicious holder starts only after the first window of cells.
    window_fraction = min(
        1.0, count_window_cells(fleet.shard_count) / workload.cell_count / workload.job_count
    )
    replacement_s = window_fraction * _estimate_trusted_time(workload, fleet, usage)
    times_s = full_s, SLOWDOWN * full_s, SLOWDOWN * full_s + replacement_s
    return _add_trusted_side(workload, fleet, usage, "trusted", times_s, tail_s)


def _add_trusted_side(
    workload: Workload,
    fleet: FleetSummary,
    usage: Usage,
    limit: Limit,
    times_s: Sequence[float],
    tail_s: float,
) -> Estimate:
    """`times_s` are those of the workers alone: healthy, swinging and degraded."""
    hostile_usage, extra_s = usage, 0.0
    if workload.paths != DIRECT_PATHS and (
        fleet.data_path == "auto"
        or _count_product_bytes(workload) * workload.job_count >= _MAX_SMALL_BATCH_BYTES
    ):
        hostile_usage = _add_sabotage(workload, fleet, usage)
        extra_s = get_peer_setup_time(fleet) / workload.job_count
    if fleet.shared_core_count:  # The roles then delay the shards too.
        extra_s += _get_role_cpu_time(usage, fleet) / fleet.shared_core_count
    # The jobs of the first matrix of side a need every share of side b, and the later ones need none.
    healthy_s, swinging_s, degraded_s, count = extra_s, extra_s, 2 * extra_s, workload.a_matrix_count
    phases = (1, (count - 1) * usage.b_share_bytes), (count - 1, -usage.b_share_bytes)
    for weight, extra_bytes in phases[:count]:
        trusted_s = hostile_s = _estimate_trusted_time(workload, fleet, usage, extra_bytes)
        if hostile_usage is not usage:
            hostile_s = _estimate_trusted_time(workload, fleet, hostile_usage, extra_bytes)
        healthy_s += weight / count * max(times_s[0], trusted_s)
        swinging_s += weight / count * max(times_s[1], trusted_s)
        degraded_s += weight / count * max(times_s[2], hostile_s + tail_s)
    return Estimate(limit, healthy_s, swinging_s, degraded_s, *usage[:4])


def _count_downloaded_residues(workloads: Sequence[Workload]) -> NDArray[np.float64]:
    """Return what a worker downloads for one job, by workload, side and fraction of the cells served."""
    sides = np.array([(item.a, item.b) for item in workloads])
    residue_counts, use_counts = sides[:, :, :1], sides[:, :, -1:]
    cell_counts = np.array([item.cell_count * item.job_count for item in workloads])[:, None, None]
    # If both sides are reused, a fraction x of the cells needs about sqrt(x) of each.
    exponents = np.where((use_counts > 1).all(axis=1, keepdims=True), 0.5, 1.0)
    min_fractions = np.minimum(1.0, use_counts / cell_counts)
    return np.asarray(residue_counts * np.maximum(_CELL_FRACTIONS**exponents, min_fractions))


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
    order, rows = times_s.argsort(), np.arange(len(fractions))
    served = weights[order].cumsum(axis=1)
    # This is np.interp for all rows at once.
    after = (served <= fractions[:, None]).sum(axis=1).clip(1, len(weights) - 1)
    start, stop = served[rows, [after - 1, after]]
    start_s, stop_s = times_s[rows, order[rows, [after - 1, after]]]
    return np.asarray(start_s + (stop_s - start_s) * ((fractions - start) / (stop - start)).clip(0, 1))


def _get_role_cpu_time(usage: Usage, fleet: FleetSummary) -> float:
    traffic_s = usage.role_bytes * fleet.worker_cpu_s_per_byte
    return usage.role_cpu_s + traffic_s + usage.role_mac_count / fleet.macs_per_second


def _estimate_trusted_time(
    workload: Workload, fleet: FleetSummary, usage: Usage, extra_share_bytes: float = 0.0
) -> float:
    """Return the seconds that the shards' processors or links need for one job."""
    time_s = usage.trusted_cpu_s / min(fleet.shard_count, workload.cell_count * workload.job_count)
    if not (fleet.shard_rates and fleet.has_slow_coordinator_links):
        return time_s
    outbound_bytes = usage.share_bytes + extra_share_bytes + _count_product_bytes(workload)
    sizes = usage.piece_bytes, outbound_bytes, usage.piece_bytes + outbound_bytes
    link_s = max(size_bytes / rate for size_bytes, rate in zip(sizes, fleet.shard_rates, strict=True))
    link_s /= fleet.shard_count * _LINK_EFFICIENCY
    return max(link_s, time_s + fleet.link_cpu_fraction * link_s)


def _count_product_bytes(workload: Workload) -> float:
    block_count = workload.cell_count * workload.code.row_splits * workload.code.column_splits
    return BYTES_PER_RESIDUE * workload.piece_residue_count * block_count


def _estimate_usage(workload: Workload, fleet: FleetSummary, holder_count: float) -> Usage:
    threshold, code = workload.code.recovery_threshold, workload.code
    a, b = (
        _estimate_share_usage(
            workload, side, mask_count, fleet, threshold if side.cell_count == 1 else holder_count
        )
        for side, mask_count in ((workload.a, code.a_mask_count), (workload.b, code.b_mask_count))
    )
    pieces = _estimate_piece_usage(workload, workload.paths.is_collected)
    return _sum_usages(a, b, pieces)._replace(b_share_bytes=b.share_bytes)


def _sum_usages(*usages: Usage) -> Usage:
    return Usage(*map(sum, zip(*usages, strict=True)))


def _estimate_share_usage(
    workload: Workload, side: Traffic, mask_count: int, fleet: FleetSummary, holder_count: float
) -> Usage:
    size_bytes, paths, dealer_count = BYTES_PER_RESIDUE * side.residue_count, workload.paths, fleet.peer_count
    share_count = workload.cell_count / side.cell_count if size_bytes else 0.0
    coefficient_count = side.residue_count * side.coefficient_count
    cpu_s = coefficient_count * (S_PER_COEFFICIENT + holder_count * _S_PER_MAC)
    cpu_s += holder_count * share_count * S_PER_MESSAGE
    slice_count = count_slices(dealer_count, mask_count, fleet.usable_count) if paths.is_dealt else 0
    dealt_count = count_dealt_shares(side.coefficient_count, dealer_count, slice_count) if slice_count else 0
    if not dealt_count or (dealt_count >= holder_count and not paths.is_forced):
        return Usage(cpu_s + holder_count * size_bytes * S_PER_SHARE_BYTE, holder_count * size_bytes)
    # A dealing takes at most half of what its shard may keep on a dealer.
    dealt_bytes, pull_count = dealt_count * size_bytes, slice_count + mask_count
    dealer_memory_bytes = get_dealer_memory_bytes(fleet.worker_memory_bytes, fleet.shard_count)
    max_dealt_bytes = dealer_count * get_dealing_bytes(dealer_memory_bytes)
    dealing_count = share_count + dealt_bytes / max_dealt_bytes
    peer_bytes = holder_count * size_bytes * pull_count / slice_count
    cpu_s += dealt_count * side.residue_count * pull_count * _S_PER_MAC + dealt_bytes * S_PER_SHARE_BYTE
    cpu_s += holder_count * size_bytes * S_PER_DIGESTED_BYTE
    cpu_s += dealing_count * (2 * dealer_count + holder_count) * S_PER_MESSAGE
    return Usage(
        cpu_s,
        dealt_bytes,
        peer_bytes=peer_bytes,
        role_bytes=dealt_bytes + 2 * peer_bytes - holder_count * size_bytes,
        role_mac_count=peer_bytes / BYTES_PER_RESIDUE * (side.coefficient_count + slice_count),
        role_cpu_s=dealing_count * holder_count * pull_count * _S_PER_PEER_MESSAGE,
    )


def _estimate_piece_usage(workload: Workload, is_collected: bool) -> Usage:
    code, task_count = workload.code, workload.code.recovery_threshold * workload.cell_count
    size_bytes = BYTES_PER_RESIDUE * task_count * workload.piece_residue_count
    mac_count = task_count * workload.piece_residue_count * code.row_splits * code.column_splits
    cpu_s = task_count * 2 * S_PER_MESSAGE + mac_count * _S_PER_MAC
    if not is_collected:
        return Usage(cpu_s + size_bytes * S_PER_PIECE_BYTE, piece_bytes=size_bytes)
    # The shard interpolates the pads in place of the pieces.
    result_bytes, pad_s = _count_product_bytes(workload), size_bytes * S_PER_PADDED_BYTE
    return Usage(
        cpu_s + pad_s + result_bytes * S_PER_PIECE_BYTE + task_count * 2 * S_PER_MESSAGE,
        piece_bytes=result_bytes,
        peer_bytes=size_bytes,
        role_bytes=size_bytes + result_bytes,
        role_mac_count=mac_count,
        role_cpu_s=size_bytes * _WORKER_S_PER_PADDED_BYTE
        + task_count * code.prime_count * _S_PER_PEER_MESSAGE,
    )


def _add_sabotage(workload: Workload, fleet: FleetSummary, usage: Usage) -> Usage:
    """Each malicious worker asks for all its shares directly, and spoils the collections in progress once."""
    malicious_count = count_malicious_workers(fleet.planned_count)
    share_bytes = BYTES_PER_RESIDUE * (workload.a.residue_count + workload.b.residue_count)
    share_bytes *= malicious_count * workload.paths.is_dealt
    usages = [usage, Usage(share_bytes * S_PER_SHARE_BYTE, share_bytes)]
    if workload.paths.is_collected:
        audit_fraction = malicious_count / (workload.cell_count * workload.job_count)
        spoiled_fraction = audit_fraction * _SPOILED_RESULT_COUNT * fleet.shard_count
        for fraction, is_collected in (audit_fraction, False), (spoiled_fraction, True):
            usages.append(Usage(*(fraction * item for item in _estimate_piece_usage(workload, is_collected))))
    return _sum_usages(*usages)
