"""Estimates of a plan's time on a healthy fleet, and on one that is as degraded as promised.

The degraded fleet has a tenth of its workers excluded and half of them slowed 3x. A worker gives a stripe
at most one piece, so what its fast workers cannot supply falls to the slow ones.
"""

import math
from typing import NamedTuple

from privmm.coding.parameters import Code

_TRUSTED_S_PER_SHARE_BYTE = 1.5e-9
_TRUSTED_S_PER_PIECE_BYTE = 3.5e-9  # Pieces arrive packet by packet, and each is unpacked and checked.
_TRUSTED_S_PER_COEFFICIENT = 0.5e-9
_TRUSTED_S_PER_MAC = 1e-11
_TRUSTED_S_PER_TASK = 2e-4
_TRUSTED_CORE_PRICE = 20  # In worker cores.
_JOB_LATENCY_S = 0.1  # Outside the stripes, and the same on any fleet.
_BYTES_EXPONENT = 0.05  # Twice the bytes must save 3.5% of the time, however fast the links seem.

_FAST_FRACTION = 0.4
_SLOW_FRACTION = 0.5
_SLOWDOWN = 3.0
_PLACEMENT_LOSS = 1.15  # On a slow link, a worker often lacks the share of the stripe that needs it.
_TAIL_TASK_COUNT = 7.0  # At the end, the wait for a silent worker and then a slow worker's task.
MAX_DEGRADED_RATIO = 1.9
_DEGRADED_PENALTY = 8.0
_MAX_REDRAW_COUNT = 2.5


class Fleet(NamedTuple):
    usable_count: int
    """Distinct points among the connected workers that are not excluded."""
    excluded_count: int
    macs_per_second: float
    """Of one worker, summed over primes."""
    link_bytes_per_second: float
    worker_memory_bytes: int
    shard_count: int
    shard_memory_bytes: int


class Traffic(NamedTuple):
    """One side's shares in one job, divided by the reuse. 0 if they are cached."""

    residue_count: float
    """For one worker that fetches them all."""
    coefficient_count: int
    prefetch: bool
    reuse_count: int = 1

    def get_fetched_fraction(self, stripe_fraction: float) -> float:
        """Return the fraction of the shares that a worker fetches to serve `stripe_fraction` of each job."""
        # On demand, later jobs give a worker other stripes, until it holds enough of them.
        return (
            1.0
            if self.prefetch
            else 1 - math.pow(1 - stripe_fraction, min(self.reuse_count, _MAX_REDRAW_COUNT))
        )


class Workload(NamedTuple):
    code: Code
    stripe_count: int
    """Of one job, over all column groups and inner parts."""
    in_flight_count: int
    job_count: int
    """Jobs in the batch, which share its start and its tail."""
    task_macs: int
    piece_residue_count: int
    a: Traffic
    b: Traffic


class Estimate(NamedTuple):
    times_s: tuple[float, float, float]
    """Of one job on the healthy fleet, if the limit is worker CPU, worker links or trusted CPU."""
    healthy_s: float
    degraded_s: float
    """Like `healthy_s`, for the workers alone."""
    trusted_s: float
    worker_bytes: float

    def get_cost(self, fleet: Fleet, best_s: float, job_count: int) -> float:
        """Return the figure to minimize. `best_s` is the least healthy time of any plan.

        The allowance for the degraded fleet does not depend on this plan's trusted time, so that no plan
        can meet it by wasting trusted CPU.
        """
        allowed_s = MAX_DEGRADED_RATIO * max(self.healthy_s, best_s) + _JOB_LATENCY_S / job_count
        excess_s = max(0.0, self.degraded_s - allowed_s)
        price_s = self.trusted_s * _TRUSTED_CORE_PRICE / fleet.usable_count
        cost_s = self.total_s + 0.1 * sum(self.times_s) + price_s + _DEGRADED_PENALTY * excess_s
        return cost_s * math.pow(self.worker_bytes, _BYTES_EXPONENT)

    @property
    def total_s(self) -> float:
        return max(self.healthy_s, self.times_s[2])


class _WorkerTimes(NamedTuple):
    """Seconds that one full-speed worker needs to serve every stripe of a job."""

    compute_s: float
    upload_s: float
    startup_s: float
    """The download that precedes its first task."""
    s_per_residue: float
    a: Traffic
    b: Traffic

    def get_link_time(self, stripe_fraction: float) -> float:
        a, b = self.a, self.b
        residue_count = a.residue_count * a.get_fetched_fraction(stripe_fraction)
        residue_count += b.residue_count * b.get_fetched_fraction(stripe_fraction)
        return max(stripe_fraction * self.upload_s, residue_count * self.s_per_residue)

    def get_time(self, stripe_fraction: float) -> float:
        busy_s = self.startup_s + stripe_fraction * max(self.compute_s, self.upload_s)
        return max(busy_s, self.get_link_time(stripe_fraction)) if stripe_fraction else 0.0


def estimate_workload(workload: Workload, fleet: Fleet) -> Estimate:
    code, recovery = workload.code, workload.code.recovery_threshold
    share_bytes = trusted_s = 0.0
    for side in workload.a, workload.b:
        residue_count, coefficient_count = side.residue_count, side.coefficient_count
        holder_count = fleet.usable_count * side.get_fetched_fraction(min(1.0, recovery / fleet.usable_count))
        share_bytes += 1.5 * residue_count * holder_count
        trusted_s += residue_count * coefficient_count * _TRUSTED_S_PER_COEFFICIENT
        trusted_s += residue_count * coefficient_count * holder_count * _TRUSTED_S_PER_MAC
    task_count = recovery * workload.stripe_count
    piece_residue_count = task_count * workload.piece_residue_count
    worker_bytes = share_bytes + 1.5 * piece_residue_count
    trusted_s += share_bytes * _TRUSTED_S_PER_SHARE_BYTE + task_count * _TRUSTED_S_PER_TASK
    trusted_s += (worker_bytes - share_bytes) * _TRUSTED_S_PER_PIECE_BYTE
    trusted_s += piece_residue_count * code.row_splits * code.column_splits * _TRUSTED_S_PER_MAC

    s_per_residue = 1.5 / fleet.link_bytes_per_second
    worker = _WorkerTimes(
        workload.stripe_count * workload.task_macs / fleet.macs_per_second,
        workload.stripe_count * workload.piece_residue_count * s_per_residue,
        workload.b.residue_count * s_per_residue / workload.job_count,
        s_per_residue,
        workload.a,
        workload.b,
    )
    # Excluded workers are the tenth that the degraded fleet lacks, so their loss changes no plan.
    fleet_size = min(fleet.usable_count + fleet.excluded_count, fleet.usable_count / 0.9)
    batch_stripe_count = workload.stripe_count * workload.job_count
    stripe_fraction = min(1.0, math.ceil(recovery * batch_stripe_count / fleet_size) / batch_stripe_count)
    download_s = 0.0 if workload.a.prefetch else workload.a.residue_count * s_per_residue
    task_s = max(worker.compute_s, worker.upload_s, download_s) / workload.stripe_count
    return Estimate(
        (
            stripe_fraction * worker.compute_s,
            worker.get_link_time(stripe_fraction),
            trusted_s / min(fleet.shard_count, workload.in_flight_count),
        ),
        worker.get_time(stripe_fraction),
        _estimate_degraded_time(worker, recovery / fleet_size)
        + _TAIL_TASK_COUNT * task_s / workload.job_count,
        trusted_s,
        worker_bytes,
    )


def _estimate_degraded_time(worker: _WorkerTimes, recovery_fraction: float) -> float:
    """Try splits from one in proportion to speed to one that leaves the most to the fast workers."""
    most = min(1.0, recovery_fraction / _FAST_FRACTION)
    balanced = min(1.0, recovery_fraction / (_FAST_FRACTION + _SLOW_FRACTION / _SLOWDOWN))
    needs_placement = worker.a.reuse_count > 1 and worker.get_link_time(1) > worker.compute_s
    slowdown = _SLOWDOWN * (_PLACEMENT_LOSS if needs_placement else 1)
    times_s = []
    for fast_fraction in {balanced, (balanced + most) / 2, most}:
        slow_fraction = round(
            min(1.0, (recovery_fraction - _FAST_FRACTION * fast_fraction) / _SLOW_FRACTION), 6
        )
        times_s.append(max(worker.get_time(fast_fraction), slowdown * worker.get_time(slow_fraction)))
    return min(times_s)
