"""The promises in simulated time. Most cases use 60 workers; `benchmarks.simulator` uses 300."""

import functools

import pytest
from benchmarks.simulator.cluster import Job, Settings, SimulatedCluster
from benchmarks.simulator.scenarios import (
    CASES,
    NIGHTS,
    SIMULATED_BEHAVIORS,
    Case,
    Swings,
    build_cluster,
    build_jobs,
    list_fleet,
    simulate_case,
    simulate_swings,
)

SMALL = Settings(worker_count=60, collusion_threshold=6, shard_count=6)
LYING_BEHAVIORS = ("random", "single_entry", "late", "replay", "malformed", "coordinated")


def get_small_case(name):
    return CASES[name].scale_rates(5)


@functools.cache
def simulate_healthy_case(name):
    return simulate_case(SMALL, get_small_case(name), "honest", 0)


@pytest.mark.parametrize("behavior", SIMULATED_BEHAVIORS)
def test_each_behavior_costs_at_most_2x(behavior):
    duration_s, cluster, _ = simulate_case(SMALL, get_small_case("cpu/job/cold"), behavior, 0)
    assert duration_s <= 2 * simulate_healthy_case("cpu/job/cold")[0]
    fleet = zip(cluster.workers, list_fleet(SMALL.worker_count, behavior), strict=True)
    assert set(cluster.caught_at) == {worker.name for worker, (_, kind) in fleet if kind in LYING_BEHAVIORS}
    assert all(cluster.granted_at[name] <= caught_at + 1 for name, caught_at in cluster.caught_at.items())


@pytest.mark.parametrize("name", CASES)
def test_a_mix_costs_at_most_2x_in_each_case(name):
    assert simulate_case(SMALL, get_small_case(name), "mix", 0)[0] <= 2 * simulate_healthy_case(name)[0]


def test_the_whole_fleet_is_efficient_and_within_2x():
    case = CASES["cpu/batch/cold"]
    healthy_s = simulate_case(Settings(), case, "honest", 0)[0]
    assert case.mac_count / (healthy_s * 300 * case.macs_per_second) >= 0.30
    assert simulate_case(Settings(), case, "mix", 0)[0] <= 2 * healthy_s


@pytest.mark.parametrize("message_s", [25e-6, 1e-3])
def test_a_healthy_fleet_gets_almost_no_spare_task_when_shards_are_the_limit(message_s):
    case = Case((3000, 2000, 500), 1, 1)
    _, cluster, _ = simulate_case(SMALL._replace(message_s=message_s), case, "honest", 0)
    assert (
        cluster.counters["task_count"] + cluster.counters["spare_count"]
        <= 1.02 * cluster.counters["accepted_count"]
    )


def test_a_swinging_fleet_uses_nine_tenths_of_its_capacity():
    case = NIGHTS["cpu"]._replace(a_count=5).scale_rates(4)
    assert simulate_swings(SMALL, case, Swings(SMALL.worker_count, 0), 0)[1] >= 0.9


def test_a_third_of_the_fleet_vanishes_and_returns_empty():
    name = "cpu/batch/cold"
    cluster = build_cluster(SMALL, get_small_case(name), "honest", 0)
    for worker in cluster.workers[::3]:
        cluster.clock.call_later(1.0, worker.wipe)
        cluster.clock.call_later(2.0, cluster.connect_worker, worker)
    # The absence itself costs a third of a second.
    assert cluster.run_jobs(build_jobs(get_small_case(name))) <= simulate_healthy_case(name)[0] + 0.7
    assert not cluster.caught_at


def test_small_jobs_overtake_a_large_one():
    case = get_small_case("cpu/job/cold")
    cluster = build_cluster(SMALL, case, "honest", 0)
    small_jobs = [Job("a-tiny", "b-tiny", (30, 30, 30)), Job("a-small", "b-small", (1000, 330, 30))]
    cluster.clock.call_later(0.5, cluster.submit_jobs, small_jobs)
    large_s = cluster.run_jobs(build_jobs(case))
    assert all(job.finished_at - job.submitted_at < large_s / 6 for job in small_jobs)


def test_all_shards_stay_busy_when_they_are_the_limit():
    settings = SMALL._replace(shard_count=96, coordinator_count=12)
    cluster = SimulatedCluster(settings, [(1e13, 1e11, "honest")] * settings.worker_count, 0)
    duration_s = cluster.run_jobs([Job("a", "b", (100_000, 4000, 2000))])
    assert sum(shard.cpu.busy_s for shard in cluster.shards) >= 0.7 * settings.shard_count * duration_s


def test_one_seed_gives_one_result():
    case = get_small_case("cpu/batch/cold")
    assert simulate_case(SMALL, case, "honest", 0)[0] == simulate_healthy_case("cpu/batch/cold")[0]
