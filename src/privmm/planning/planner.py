"""Chooses the code and the layout of a job from a cost model. Values never enter it."""

import itertools
import math
from collections.abc import Iterator
from functools import lru_cache
from typing import NamedTuple

from privmm.coding.parameters import Code, Layout, Partition, divide_up
from privmm.planning.cost_model import (
    MAX_DEGRADED_RATIO,
    Estimate,
    Fleet,
    Traffic,
    Workload,
    estimate_workload,
)
from privmm.planning.plan_limits import build_limit_error, is_within_limits

# A worker gives a stripe one piece, so R must stay below the fleet's total speed over its top speed.
# The first fraction keeps that true with a tenth of the fleet excluded and half of it slowed 3x.
_RECOVERY_FRACTIONS = (0.57, 0.5, 0.45, 0.4, 0.3, 0.0)
_MAX_USABLE_FRACTION = 0.64
_BATCH_STRIPE_COUNTS = (48, 72)  # Enough that a slow worker's last task is a small part of the time.
_MAX_CONCURRENT_JOBS = 8

# A stripe is worth its messages if its tasks last this long, or if its traffic can occupy a shard.
_MIN_TASK_S = 0.004
_MIN_STRIPE_BYTES = 64 << 20
_MAX_BLOCK_WIDTH = 4096
_MAX_BLOCK_INNER = 1 << 15
_MAX_PART_INNER = 1 << 18
_MAX_PIECE_BYTES = 8 << 20
_TRANSPOSITION_PENALTY = 1.15
_RESHARING_PENALTY = 1.25  # Noise in the measured speeds must not discard a cached sharing.
_CODE_CHANGE_PENALTY = 2.0  # A second code in a batch shares the other jobs' matrices twice as well.
_NO_TRAFFIC = Traffic(0, 0, False)


class Factor(NamedTuple):
    width: int
    """The rows of A, or the columns of B."""
    item_size: int
    mask_count: int
    reuse_count: int
    """Jobs that are expected to use this matrix, this one included."""
    cached: tuple[Partition, ...] = ()
    """Partitions of its live sharings."""


class Problem(NamedTuple):
    left: Factor
    right: Factor
    inner: int
    prime_count: int
    job_count: int
    """Unfinished jobs of about this size, this one included."""
    stores_masks: bool = False
    previous: Layout | None = None
    """A layout with committed result blocks. The new layout subdivides its blocks."""
    min_stripe_count: int = 1


class Choice(NamedTuple):
    layout: Layout
    prefetch_a: bool
    """Whether every worker fetches side a's shares, rather than only those that hold a task."""
    prefetch_b: bool
    reason: str
    busy_shard_count: float
    """The estimated number of shards that are busy while the workers run at full speed."""


class _Candidate(NamedTuple):
    estimate: Estimate
    code: Code
    transposed: bool
    stripe_count: int
    group_count: int
    part_count: int
    a_cached: Partition | None
    b_cached: Partition | None
    prefetch_a: bool
    prefetch_b: bool


def get_min_recovery_threshold(left_mask_count: int, right_mask_count: int) -> int:
    return left_mask_count + right_mask_count + 1


def get_stripe_memory(code: Code, stripe_height: int, group_width: int, source_row_bytes: int) -> int:
    """Return the bytes that a shard holds for one open stripe: pieces, product and plaintext."""
    piece_size = divide_up(stripe_height, code.row_splits) * divide_up(group_width, code.column_splits)
    piece_bytes = 2 * code.prime_count * code.recovery_threshold * piece_size
    return piece_bytes + stripe_height * (16 * group_width + source_row_bytes)


def get_source_row_bytes(code: Code, inner: int, item_size: int, stores_masks: bool) -> int:
    mask_bytes = 2 * code.prime_count * code.a_mask_count / (code.row_splits * code.inner_splits)
    return math.ceil(inner * (item_size + stores_masks * mask_bytes))


@lru_cache(maxsize=256)
def plan_product(problem: Problem, fleet: Fleet) -> Choice:
    """Return the cheapest layout. The fleet must have at least the minimum recovery threshold."""
    orientations = (problem.previous.a.transposed,) if problem.previous else (False, True)
    candidates = [
        candidate
        for transposed in orientations
        for code in _iterate_codes(transposed, problem, fleet)
        for candidate in _iterate_candidates(code, transposed, problem, fleet)
        if is_within_limits(candidate.stripe_count, candidate.group_count, candidate.part_count)
    ]
    if not candidates:
        raise build_limit_error(fleet)
    best_s = min(candidate.estimate.total_s for candidate in candidates)
    best = min(
        candidates,
        key=lambda c: c.estimate.get_cost(fleet, best_s, problem.job_count) * _get_penalty(c, problem),
    )
    estimate = best.estimate
    layout = _build_layout(best, problem)
    if not is_within_limits(layout.a.range_count, layout.b.range_count, layout.a.part_count):
        raise build_limit_error(fleet)  # Subdividing `problem.previous` added ranges.
    limit = ("worker CPU", "worker links", "trusted CPU")[estimate.times_s.index(max(estimate.times_s))]
    a, b = _orient_factors(problem, best.transposed)
    reason = (
        f"K, P, L = {best.code.splits} needs {best.code.recovery_threshold} pieces a stripe from "
        f"{fleet.usable_count} usable workers; {layout.block_count} stripes"
        f"{', transposed' if best.transposed else ''}; expected reuse {a.reuse_count} and {b.reuse_count}; "
        f"cached sharings: {'a' * bool(best.a_cached) + 'b' * bool(best.b_cached) or 'none'}; "
        f"cheapest of {len(candidates)} plans, at an estimated {estimate.total_s:.3g} s and "
        f"{estimate.worker_bytes / 1e6:.3g} MB a job, limited by {limit}; "
        f"{max(estimate.total_s, estimate.degraded_s):.3g} s with a tenth lying and half slowed 3x"
    )
    return Choice(layout, best.prefetch_a, best.prefetch_b, reason, estimate.trusted_s / estimate.healthy_s)


def _get_penalty(candidate: _Candidate, problem: Problem) -> float:
    a, b = _orient_factors(problem, candidate.transposed)
    reshared_count = bool(a.cached and not candidate.a_cached) + bool(b.cached and not candidate.b_cached)
    leaves_batch = problem.job_count > 1 and reshared_count and not (candidate.a_cached or candidate.b_cached)
    penalty = _TRANSPOSITION_PENALTY**candidate.transposed * _RESHARING_PENALTY**reshared_count
    return penalty * (_CODE_CHANGE_PENALTY if leaves_batch else 1)


def _orient_factors(problem: Problem, transposed: bool) -> tuple[Factor, Factor]:
    return (problem.right, problem.left) if transposed else (problem.left, problem.right)


def _get_recovery_limit(fraction: float, fleet: Fleet) -> int:
    fleet_size = fleet.usable_count + fleet.excluded_count
    return int(min(fraction * fleet_size, _MAX_USABLE_FRACTION * fleet.usable_count))


def _iterate_codes(transposed: bool, problem: Problem, fleet: Fleet) -> Iterator[Code]:
    a, b = _orient_factors(problem, transposed)
    minimum = get_min_recovery_threshold(a.mask_count, b.mask_count)
    limits = [max(minimum, _get_recovery_limit(fraction, fleet)) for fraction in _RECOVERY_FRACTIONS]
    splits = {partition.code.splits for partition in a.cached + b.cached}
    for limit, columns in itertools.product(set(limits), range(1, min(b.width, 6) + 1)):
        for inner in (1, 2, 3, 4, 6, 8, 12, 16, 24, 32, 48, 64, 96, 128):
            budget = limit + 1 - columns * a.mask_count
            data_count = (
                (budget - b.mask_count) // (columns + 1) if b.mask_count else (budget - inner) // columns
            )
            if data_count < inner or inner > problem.inner:
                break
            rows = min(data_count // inner, a.width)
            splits.add((rows, inner, columns))
            splits.add((rows, min(data_count // rows, problem.inner), columns))
    codes = (Code(*split, a.mask_count, b.mask_count, problem.prime_count) for split in sorted(splits))
    return (code for code in codes if code.recovery_threshold <= limits[0])


def _find_cached(factor: Factor, code: Code, side: str, transposed: bool) -> Partition | None:
    matches = (p for p in factor.cached if (p.code, p.side, p.transposed) == (code, side, transposed))
    return next(matches, None)


def _iterate_candidates(code: Code, transposed: bool, problem: Problem, fleet: Fleet) -> Iterator[_Candidate]:
    a, b = _orient_factors(problem, transposed)
    rows, inner, columns = code.splits
    prime_count = code.prime_count
    a_cached = None if problem.previous else _find_cached(a, code, "a", transposed)
    b_cached = None if problem.previous else _find_cached(b, code, "b", transposed)
    if a_cached and b_cached and a_cached.inner_bounds != b_cached.inner_bounds:
        b_cached = None

    cached = a_cached or b_cached
    max_part_inner = min(_MAX_PART_INNER, inner * _MAX_BLOCK_INNER)
    part_count = cached.part_count if cached else divide_up(problem.inner, max_part_inner)
    part_inner = divide_up(problem.inner, part_count)
    block_inner = divide_up(part_inner, inner)
    share_row_bytes = 2 * prime_count * block_inner
    max_block_width = min(_MAX_BLOCK_WIDTH, max(1, fleet.worker_memory_bytes // 6 // share_row_bytes))
    group_count = b_cached.range_count if b_cached else divide_up(b.width, columns * max_block_width)
    group_width = divide_up(b.width, group_count)
    block_width = divide_up(group_width, columns)

    source_row_bytes = get_source_row_bytes(code, part_inner, a.item_size, problem.stores_masks)
    max_block_height = min(
        fleet.shard_memory_bytes // 7 // get_stripe_memory(code, rows, group_width, source_row_bytes),
        fleet.worker_memory_bytes // 16 // share_row_bytes,
        _MAX_PIECE_BYTES // (2 * prime_count * block_width),
    )
    total_height = divide_up(a.width, rows)
    min_stripe_count = divide_up(total_height, max(1, max_block_height))
    min_stripe_count = max(min_stripe_count, min(problem.min_stripe_count, total_height))
    row_macs = prime_count * block_inner * block_width
    row_s = max(
        row_macs / fleet.macs_per_second,
        max(share_row_bytes, 2 * prime_count * block_width) / fleet.link_bytes_per_second,
    )
    row_bytes = code.recovery_threshold * (share_row_bytes / a.reuse_count + 2 * prime_count * block_width)
    max_stripe_count = int(total_height * min(1, max(row_s / _MIN_TASK_S, row_bytes / _MIN_STRIPE_BYTES)))
    stripe_counts: dict[int, Partition | None] = {}
    concurrent_count = min(problem.job_count, _MAX_CONCURRENT_JOBS)
    # Short stripes balance the workers, unless every worker serves every stripe. Inner parts count too.
    batch_counts = _BATCH_STRIPE_COUNTS if code.recovery_threshold < fleet.usable_count else ()
    targets = {divide_up(count, problem.job_count * part_count) for count in batch_counts}
    for target in sorted(targets | {divide_up(fleet.shard_count, concurrent_count)}):
        count = max(min_stripe_count, min(divide_up(target, group_count), max_stripe_count))
        if count > fleet.shard_count:  # Give every shard the same load.
            count = min(fleet.shard_count * divide_up(count, fleet.shard_count), total_height)
        stripe_counts[divide_up(total_height, divide_up(total_height, count))] = None
    if a_cached and 2 * a_cached.range_count >= min_stripe_count:
        stripe_counts[a_cached.range_count] = a_cached

    for stripe_count, a_cached in stripe_counts.items():
        block_height = divide_up(total_height, stripe_count)
        share_residue_count = prime_count * block_inner * part_count
        a_residue_count = 0 if a_cached else share_residue_count * stripe_count * block_height / a.reuse_count
        b_residue_count = 0 if b_cached else share_residue_count * group_count * block_width / b.reuse_count
        prefetch_a = a.reuse_count > 1 or group_count > 1 or a_cached is not None
        prefetch_b = b.reuse_count > 1 or stripe_count > 1 or b_cached is not None
        workload = Workload(
            code,
            stripe_count * group_count * part_count,
            stripe_count * group_count * concurrent_count,
            problem.job_count,
            block_height * row_macs,
            prime_count * block_height * block_width,
            Traffic(a_residue_count, code.stride, prefetch_a, a.reuse_count),
            Traffic(b_residue_count, columns * inner + b.mask_count, prefetch_b),
        )
        estimate = estimate_workload(workload, fleet)
        if (
            prefetch_a
            and estimate.times_s[1] > estimate.times_s[0]
            and estimate.degraded_s > estimate.times_s[2]
        ):
            # With links as the limit, a slow worker should download only the shares that it will use.
            prefetch_a, lazy = False, workload.a._replace(prefetch=False)
            estimate = estimate_workload(workload._replace(a=lazy), fleet)
        if problem.job_count > 1 and (a_cached or b_cached):
            # The batch's first job chose the code with the cost of all shares spread evenly. This job's
            # part of that cost is uneven, and must not make it leave the code.
            settled = estimate_workload(workload._replace(a=_NO_TRAFFIC, b=_NO_TRAFFIC), fleet)
            ratio = min(settled.degraded_s / settled.healthy_s, MAX_DEGRADED_RATIO if a_cached else math.inf)
            estimate = estimate._replace(degraded_s=ratio * estimate.healthy_s)
        yield _Candidate(
            estimate,
            code,
            transposed,
            stripe_count,
            group_count,
            part_count,
            a_cached,
            b_cached,
            prefetch_a,
            prefetch_b,
        )


def _split_ranges(bounds: tuple[int, ...], count: int, alignment: int) -> tuple[int, ...]:
    """Subdivide `bounds` into ranges of at most 1/`count` of the whole, in multiples of `alignment`."""
    max_length = alignment * divide_up(bounds[-1], count * alignment)
    starts: list[int] = []
    for start, stop in itertools.pairwise(bounds):
        step = alignment * divide_up(stop - start, divide_up(stop - start, max_length) * alignment)
        starts += range(start, stop, step)
    return (*starts, bounds[-1])


def _build_layout(candidate: _Candidate, problem: Problem) -> Layout:
    code, transposed, previous = candidate.code, candidate.transposed, problem.previous
    a, b = _orient_factors(problem, transposed)
    cached = candidate.a_cached or candidate.b_cached
    inner_bounds = (
        cached.inner_bounds
        if cached
        else _split_ranges((0, problem.inner), candidate.part_count, code.inner_splits)
    )
    a_bounds = _split_ranges(
        previous.a.bounds if previous else (0, a.width), candidate.stripe_count, code.row_splits
    )
    b_bounds = _split_ranges(
        previous.b.bounds if previous else (0, b.width), candidate.group_count, code.column_splits
    )
    tile_size = min(1 << 16, (1 << 22) // code.stride)
    return Layout(
        candidate.a_cached or Partition(code, "a", transposed, a_bounds, inner_bounds, tile_size),
        candidate.b_cached or Partition(code, "b", transposed, b_bounds, inner_bounds, tile_size),
    )
