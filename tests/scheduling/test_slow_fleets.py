"""Promise 5 in its hardest simulated cases. They have a file of their own because they take long."""

import pytest

from benchmarks.hostile_fleet.scenarios import (
    CASES,
    LARGE_THREAD_COUNT,
    SLOWDOWN,
    Case,
    build_coordinator_rates,
    build_jobs,
    build_profile,
    simulate_case,
)
from privmm.testing.simulator.cluster import Settings, SimulatedCluster


def test_shares_of_full_size_cost_at_most_2x_on_the_slowest_links():
    case = CASES["full/2/cold"].scale_rates(5)._replace(shape=(40_000, 20_000, 4000), b_count=4)
    healthy_s, hostile_s = (
        simulate_case(Settings(6, 24), 60, case, behavior, 0)[0] for behavior in ("honest", "silent")
    )
    assert hostile_s <= 2 * healthy_s


def test_slowing_exactly_the_large_half_of_a_fleet_costs_at_most_2x():
    case, durations_s = CASES["mixed/50/cold"].scale_rates(15), []
    for slowdown in 1, SLOWDOWN:
        profiles = [build_profile(case, 1, index=index) for index in range(20)]
        profiles = [
            build_profile(case, slowdown, index=index) if item.thread_count == LARGE_THREAD_COUNT else item
            for index, item in enumerate(profiles)
        ]
        durations_s.append(SimulatedCluster(Settings(2, 2), profiles).run_jobs(build_jobs(case)))
    assert durations_s[1] <= 2 * durations_s[0]


@pytest.mark.parametrize(
    "case",
    [
        Case((200, 100, 40), 30, 1, None, 1e5),
        Case((100, 6000, 100), 1, 1, None, 2e5),
        pytest.param(
            Case((100, 100, 100), 1, 1, None, 2e5),
            marks=pytest.mark.xfail(strict=True, reason="a race starts too late", raises=AssertionError),
        ),
    ],
    ids=["backlog of express jobs", "one large share of b", "one express job"],
)
def test_small_products_cost_at_most_2x_on_slow_links(case):
    healthy_s, hostile_s = (
        simulate_case(Settings(2, 2), 20, case, behavior, 0)[0] for behavior in ("honest", "silent")
    )
    assert hostile_s <= 2 * healthy_s


@pytest.mark.parametrize(
    "case",
    [Case((200, 100, 40), 60, 1, None, 1e6), Case((100, 100, 100), 1, 1, None, 2e5)],
    ids=["backlog", "one job"],
)
def test_express_queue_bound_does_not_slow_distant_workers(case, monkeypatch):
    for module in "clock", "worker":
        monkeypatch.setattr(f"privmm.testing.simulator.{module}.MESSAGE_LATENCY_S", 0.075)
    bounded_s = simulate_case(Settings(2, 2), 20, case, "honest", 0)[0]
    monkeypatch.setattr("privmm.scheduling.tuning.EXPRESS_QUEUE_S", float("inf"))
    assert bounded_s <= 1.1 * simulate_case(Settings(2, 2), 20, case, "honest", 0)[0]


@pytest.mark.parametrize(
    ("worker_count", "shard_count", "shape"),
    [(20, 1, (16000, 8000, 100)), (60, 1, (16000, 8000, 100)), (60, 4, (40000, 2000, 1000))],
)
def test_one_job_that_keeps_the_shards_busy_costs_at_most_2x(worker_count, shard_count, shape):
    settings, case = Settings(worker_count // 10, shard_count), Case(shape, 1, 1, 9e9, 9e7)
    healthy_s = simulate_case(settings, worker_count, case, "honest", 0)[0]
    for seed in range(3):
        for behavior in "silent", "random":
            assert simulate_case(settings, worker_count, case, behavior, seed)[0] <= 2 * healthy_s


def test_slowing_exactly_the_large_half_after_planning_costs_at_most_2x():
    case, durations_s = CASES["mixed/50/cold"].scale_rates(15), []
    for slowdown in 1, SLOWDOWN:
        cluster = SimulatedCluster(
            Settings(2, 2), [build_profile(case, 1, index=index) for index in range(20)]
        )
        for worker in cluster.workers.values():
            if worker.profile.thread_count == LARGE_THREAD_COUNT:
                cluster.clock.call_at(
                    cluster.clock.now + 0.01, worker.set_profile, build_profile(case, slowdown)
                )
        durations_s.append(cluster.run_jobs(build_jobs(case)))
    assert durations_s[1] <= 2 * durations_s[0]


@pytest.mark.parametrize(
    "macs_per_second",
    [
        1e11,
        pytest.param(
            2e8,
            marks=pytest.mark.xfail(
                strict=True, reason="any R waits for slow workers", raises=AssertionError
            ),
        ),
    ],
    ids=["shards are the limit", "workers are the limit"],
)
def test_a_collusion_threshold_of_three_tenths_of_the_fleet_costs_at_most_2x(macs_per_second):
    case = Case((8000, 500, 500), 2, 4, macs_per_second, 1e9)
    healthy_s, hostile_s = (
        simulate_case(Settings(12, 3), 40, case, behavior, 0)[0] for behavior in ("honest", "random")
    )
    assert hostile_s <= 2 * healthy_s


def test_a_healthy_fleet_behind_coordinator_links_of_1_mb_per_second_keeps_its_plans():
    case = CASES["cpu/grid/cold"].scale_rates(5)
    settings = Settings(6, 6, coordinator_rates=build_coordinator_rates(1.3e7), data_path="direct")
    assert simulate_case(settings, 60, case, "honest", 0)[1].new_plan_count == 0
