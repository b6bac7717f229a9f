"""Invariants of every plan. They hold whatever the cost model prefers."""

import itertools

import numpy as np
import pytest

from privmm.field.primes import count_primes
from privmm.planning.cost_model import FleetSummary, LinkRates
from privmm.planning.planner import Factor, Problem, get_min_recovery_threshold, plan_product
from tests.coding.pipeline import compute_blocks, multiply_exactly


def draw_logarithmic(rng, low, high):
    return round(float(np.exp(rng.uniform(np.log(low), np.log(high)))))


def draw_problem(rng, max_length, max_threshold):
    collusion_threshold = draw_logarithmic(rng, 1, max_threshold)
    left, right = (
        Factor(
            width=draw_logarithmic(rng, 1, max_length),
            item_size=2,
            mask_count=collusion_threshold * int(rng.integers(4) > 0),
            reuse_count=int(rng.choice([1, 10, 40])),
        )
        for _ in range(2)
    )
    inner = draw_logarithmic(rng, 1, 4 * max_length)
    return Problem(
        left=left,
        right=right,
        inner=inner,
        prime_count=count_primes(inner << 30),
        stores_masks=bool(rng.integers(2)),
    )


def draw_fleet(rng, problem, max_extra_count):
    minimum = get_min_recovery_threshold(problem.left.mask_count, problem.right.mask_count)
    return FleetSummary(
        usable_count=minimum - 1 + draw_logarithmic(rng, 1, max_extra_count),
        excluded_count=int(rng.choice([0, 3, 300])),
        macs_per_second=draw_logarithmic(rng, 1e5, 1e11),
        link_bytes_per_second=draw_logarithmic(rng, 1e6, 1e10),
        worker_memory_bytes=draw_logarithmic(rng, 1 << 24, 1 << 32),
        shard_count=draw_logarithmic(rng, 1, 64),
        shard_memory_bytes=draw_logarithmic(rng, 1 << 26, 1 << 32),
    )


def plan_and_check(problem, fleet):
    layout = plan_product(problem, fleet).layout
    assert (layout.a.side, layout.b.side) == ("a", "b")
    assert layout.a.code == layout.b.code
    assert layout.a.transposed == layout.b.transposed
    assert layout.a.inner_bounds == layout.b.inner_bounds
    assert layout.code.prime_count == problem.prime_count
    assert layout.code.recovery_threshold <= fleet.usable_count
    for partition in (layout.a, layout.b):
        factor = problem.left if partition.is_left_factor else problem.right
        assert layout.code.get_mask_count(partition.side) == factor.mask_count
        for bounds, length in ((partition.bounds, factor.width), (partition.inner_bounds, problem.inner)):
            assert (bounds[0], bounds[-1]) == (0, length)
            assert all(start < stop for start, stop in itertools.pairwise(bounds))
    if previous := problem.previous:
        assert layout.a.transposed == previous.a.transposed
        assert set(previous.a.bounds) <= set(layout.a.bounds)
        assert set(previous.b.bounds) <= set(layout.b.bounds)
    return layout


def add_cached_partitions(problem, layout):
    left, right = (layout.b, layout.a) if layout.a.transposed else (layout.a, layout.b)
    return problem._replace(
        left=problem.left._replace(cached=(*problem.left.cached, left)),
        right=problem.right._replace(cached=(*problem.right.cached, right)),
    )


@pytest.mark.parametrize("seed", range(200))
def test_plans_keep_their_invariants_with_cached_sharings_and_after_replanning(seed, monkeypatch):
    monkeypatch.setattr("privmm.planning.planner.is_within_limits", lambda *counts: True)
    rng = np.random.default_rng(seed)
    problem = draw_problem(rng, 300_000, 100)
    for is_replanned in (False, False, True, True):
        layout = plan_and_check(problem, draw_fleet(rng, problem, 1000))
        problem = add_cached_partitions(problem, layout)._replace(previous=layout if is_replanned else None)
    plan_and_check(problem, draw_fleet(rng, problem, 1))


@pytest.mark.parametrize("seed", range(40))
def test_product_is_exact_when_half_of_it_is_planned_again(seed):
    rng = np.random.default_rng(seed)
    problem = draw_problem(rng, 60, 3)
    left = rng.integers(-32768, 32768, (problem.left.width, problem.inner), np.int16)
    right = rng.integers(-32768, 32768, (problem.inner, problem.right.width), np.int16)
    product = np.full((problem.left.width, problem.right.width), None)
    first = plan_and_check(problem, draw_fleet(rng, problem, 60))
    compute_blocks(rng, first, left, right, range(1, first.block_count, 2), product)
    second = plan_and_check(problem._replace(previous=first), draw_fleet(rng, problem, 3))
    for index in range(second.block_count):
        is_missing = np.equal(product[tuple(slice(*r) for r in second.get_block_region(index))], None)
        assert is_missing.all() or not is_missing.any()
        compute_blocks(rng, second, left, right, [index] if is_missing.all() else [], product)
    assert np.array_equal(product, multiply_exactly(left, right))


@pytest.mark.parametrize(("link_bytes_per_second", "limit"), [(1e8, "compute"), (1.2e7, "link")])
def test_the_jobs_of_a_batch_have_one_limit_and_it_allows_for_a_slow_worker(link_bytes_per_second, limit):
    """At 12 MB/s a worker's pieces take less time than its arithmetic, but a slow one's shares take more."""
    problem = Problem(Factor(200_000, 2, 30, 40), Factor(4000, 2, 30, 10), 20_000, 4)
    fleet = FleetSummary(300, 0, 1.3e11, link_bytes_per_second, 5 << 29, 24, 2 << 30)
    first = plan_product(problem, fleet)
    later = plan_product(add_cached_partitions(problem, first.layout), fleet)
    assert first.estimate.limit == later.estimate.limit == limit


def test_the_shares_of_all_models_fit_the_workers_caches_if_a_code_allows_it():
    problem = Problem(Factor(20_000, 2, 30, 40), Factor(400, 2, 30, 10), 2000, 4)
    fleet = FleetSummary(300, 0, 1.3e11, 4e8, 100 << 20, 8, 2 << 30)
    assert 40 * plan_product(problem, fleet).layout.b.resident_bytes > 100 << 20
    layout = plan_product(problem, fleet._replace(worker_cache_bytes=100 << 20)).layout
    assert 40 * layout.b.resident_bytes < 100 << 20


def test_full_size_plan_leaves_slack_and_reuses_its_sharings():
    problem = Problem(Factor(200_000, 2, 30, 40), Factor(4000, 2, 30, 10), 20_000, 4)
    fleet = FleetSummary(300, 0, 1e11, 2.5e8, 5 << 29, 48, 2 << 30)
    layout = plan_and_check(problem, fleet)
    assert 61 < layout.code.recovery_threshold <= 0.57 * 300
    fleet_without_liars = fleet._replace(usable_count=270, excluded_count=30)
    assert plan_and_check(add_cached_partitions(problem, layout), fleet_without_liars) == layout


NIGHT = Problem(Factor(200_000, 2, 30, 40), Factor(4000, 2, 30, 10), 20_000, 4, has_consumer=True)


def create_night_fleet(total_bytes_per_second):
    rates = LinkRates(*(fraction * total_bytes_per_second / 24 for fraction in (0.7, 0.95, 1.0)))
    return FleetSummary(300, 0, 1.3e11, 4e8, 5 << 29, 24, 3 << 30, shard_rates=rates)


def test_slow_coordinator_links_get_a_code_that_moves_fewer_bytes():
    slow, fast = (plan_product(NIGHT, create_night_fleet(rate)) for rate in (2e9, 2e10))
    assert max(fast.layout.code.recovery_threshold, 0.57 * 300) < slow.layout.code.recovery_threshold <= 225
    slow_bytes, fast_bytes = (item.estimate.share_bytes + item.estimate.piece_bytes for item in (slow, fast))
    assert slow_bytes < 0.85 * fast_bytes


@pytest.mark.parametrize("total_bytes_per_second", np.geomspace(2e8, 1e11, 12))
def test_a_plan_keeps_the_promise_at_every_rate_of_the_coordinators(total_bytes_per_second):
    estimate = plan_product(NIGHT, create_night_fleet(total_bytes_per_second)).estimate
    assert estimate.degraded_s <= 1.95 * estimate.healthy_s


def test_a_probe_that_the_workers_links_limited_does_not_change_the_plan():
    fleet = create_night_fleet(2e9)._replace(link_bytes_per_second=7e6)
    assert plan_product(NIGHT, fleet).layout == plan_product(NIGHT, fleet._replace(shard_rates=None)).layout


def test_a_batch_keeps_its_large_code_after_losing_the_liars_and_a_further_tenth():
    fleet = create_night_fleet(3e9)
    layout = plan_product(NIGHT, fleet).layout
    assert layout.code.recovery_threshold > 0.8 * 240
    reduced_fleet = fleet._replace(usable_count=240, excluded_count=30)
    assert plan_product(add_cached_partitions(NIGHT, layout), reduced_fleet).layout == layout


@pytest.mark.parametrize("link_bytes_per_second", [2e6, 1e7])
def test_a_short_batch_on_slow_links_needs_few_slow_workers_and_gets_narrow_shares_of_b(
    link_bytes_per_second,
):
    """At 2 MB/s, R = 167 with one group takes 2.04x in the simulator. That run is too long for a test."""
    problem = Problem(Factor(200_000, 2, 30, 8), Factor(4000, 2, 30, 2), 20_000, 4)
    fleet = FleetSummary(300, 0, 1.3e11, link_bytes_per_second, 5 << 29, 24, 2 << 30)
    layout = plan_product(problem, fleet).layout
    assert layout.code.recovery_threshold <= 150 and layout.b.range_count > 1


def test_a_job_with_narrow_shares_of_b_fits_the_window():
    """In the simulator, 48 x 6 cells take a healthy fleet 878 s, and 26 x 5 take 788 s."""
    problem = Problem(Factor(200_000, 2, 6, 8), Factor(4000, 2, 6, 2), 20_000, 4)
    layout = plan_product(problem, FleetSummary(60, 0, 7.8e11, 1.2e7, 5 << 29, 24, 2 << 30)).layout
    assert layout.b.range_count >= 5 and layout.block_count <= 96 + 2 * 24
