"""The promises in simulated time. Most cases use 60 workers; `benchmarks.simulation` uses 300."""

import functools
import math
from collections import Counter

import pytest

from benchmarks.hostile_fleet.night import Night, NightRun
from benchmarks.hostile_fleet.scenarios import (
    CASES,
    NIGHTS,
    SIMULATED_BEHAVIORS,
    Case,
    Swings,
    build_jobs,
    build_profile,
    limit_coordinators,
    simulate_case,
    simulate_swings,
)
from privmm.coordinator.shard.distributor_state import DistributorState
from privmm.testing.simulator.cluster import Settings, SimulatedCluster, SimulatedJob
from privmm.testing.simulator.worker import EVASIVE_BEHAVIORS, SimulatedProfile

WORKER_COUNT = 60
SMALL = Settings(collusion_threshold=6, shard_count=6)
LYING_BEHAVIORS = ("random", "single_entry", "late", "replay", "malformed", "coordinated")


def get_small_case(name):
    return CASES[name].scale_rates(5)


def simulate_small_case(name, behavior):
    return simulate_case(SMALL, WORKER_COUNT, get_small_case(name), behavior, 0)


@functools.cache
def get_healthy_time(name):
    return simulate_small_case(name, "honest")[0]


def build_healthy_cluster(name):
    return SimulatedCluster(SMALL, [build_profile(get_small_case(name), 1)] * WORKER_COUNT)


@pytest.mark.parametrize("behavior", SIMULATED_BEHAVIORS)
def test_each_behavior_costs_at_most_2x(behavior):
    duration_s, cluster = simulate_small_case("cpu/job/cold", behavior)
    assert duration_s <= 2 * get_healthy_time("cpu/job/cold")
    liar_keys = {key for key, worker in cluster.workers.items() if worker.profile.behavior in LYING_BEHAVIORS}
    assert cluster.excluded_keys == liar_keys
    assert not liar_keys & cluster.scheduler.fleet.workers.keys()


@pytest.mark.parametrize("name", [name for name in CASES if not name.startswith(("full", "mixed"))])
def test_a_mix_costs_at_most_2x_in_each_case(name):
    assert simulate_small_case(name, "mix")[0] <= 2 * get_healthy_time(name)


@pytest.mark.parametrize(
    ("name", "headroom", "behavior", "seed"),
    [
        ("link/job/cold", math.inf, "stall_until_overdue", 0),
        ("link/batch/cold", math.inf, "silent", 1),
        ("link/batch/cold", math.inf, "withhold", 0),
        ("link/batch/cached", math.inf, "stall_until_overdue", 0),
        ("link/batch/cached", 2.0, "silent", 0),
        ("link/grid/cold", math.inf, "silent", 0),
        ("link/grid/cached", math.inf, "stall_until_overdue", 1),
        ("cpu/job/cached", 4.0, "withhold", 0),
        ("cpu/batch/cold", 1.0, "hoard", 0),
        ("trusted/job/cached", 0.25, "stall_until_overdue", 0),
    ],
)
def test_the_hardest_cases_cost_at_most_2x_with_slow_and_fast_coordinators(name, headroom, behavior, seed):
    case = get_small_case(name)
    settings = limit_coordinators(SMALL, WORKER_COUNT, case, headroom)
    healthy_s = simulate_case(settings, WORKER_COUNT, case, "honest", seed)[0]
    assert simulate_case(settings, WORKER_COUNT, case, behavior, seed)[0] <= 2 * healthy_s


def test_pieces_that_wait_for_a_slow_coordinators_link_cause_no_new_plan(monkeypatch):
    case = get_small_case("cpu/grid/cold")
    settings = limit_coordinators(SMALL._replace(shard_count=4), WORKER_COUNT, case, 0.25)
    monkeypatch.setattr(SimulatedCluster, "replan_job", lambda *_: pytest.fail("a job has stalled"))
    simulate_case(settings, WORKER_COUNT, case, "silent", 0)


@pytest.mark.parametrize("behavior", [*EVASIVE_BEHAVIORS, "withhold"])
@pytest.mark.parametrize("name", ["link/batch/cached", "trusted/job/cached"])
def test_evasive_workers_cost_at_most_2x_where_few_workers_hold_a_share(name, behavior):
    duration_s, cluster = simulate_small_case(name, behavior)
    assert duration_s <= 2 * get_healthy_time(name) and not cluster.excluded_keys


@pytest.mark.parametrize("name", ["full/100/cold", "full/10/cold"])
def test_shares_of_full_size_cost_at_most_2x_on_fast_and_slow_links(name):
    case = get_small_case(name)._replace(shape=(40_000, 20_000, 4000), b_count=4)
    healthy_s, hostile_s = (
        simulate_case(SMALL._replace(shard_count=24), WORKER_COUNT, case, behavior, 0)[0]
        for behavior in ("honest", "silent")
    )
    assert hostile_s <= 2 * healthy_s


def test_the_whole_fleet_is_efficient_and_within_2x():
    case = CASES["cpu/batch/cold"]
    healthy_s = simulate_case(Settings(), 300, case, "honest", 0)[0]
    assert case.mac_count / (healthy_s * 300 * case.macs_per_second) >= 0.30
    assert simulate_case(Settings(), 300, case, "mix", 0)[0] <= 2 * healthy_s


@pytest.mark.parametrize("message_s", [25e-6, 1e-3])
def test_a_healthy_fleet_gets_almost_no_spare_task_when_shards_are_the_limit(message_s, monkeypatch):
    monkeypatch.setattr("privmm.testing.simulator.shard.S_PER_MESSAGE", message_s)
    _, cluster = simulate_case(SMALL, WORKER_COUNT, Case((3000, 2000, 500), 1, 1), "honest", 0)
    assert cluster.task_count <= 1.02 * cluster.totals.accepted_piece_count


def test_a_swinging_fleet_uses_nearly_all_of_its_capacity():
    case = NIGHTS["cpu"]._replace(a_count=5).scale_rates(4)
    assert simulate_swings(SMALL, case, Swings(WORKER_COUNT, 0), 0)[1] >= 0.95


def test_a_third_of_the_fleet_vanishes_and_returns_empty():
    name = "cpu/batch/cold"
    cluster = build_healthy_cluster(name)
    for worker in list(cluster.workers.values())[::3]:
        cluster.clock.call_at(cluster.clock.now + 1, cluster.remove_worker, worker.key)
        cluster.clock.call_at(cluster.clock.now + 2, cluster.add_worker, worker.profile)
    # The absence itself costs a third of a second.
    assert cluster.run_jobs(build_jobs(get_small_case(name))) <= get_healthy_time(name) + 0.7
    assert not cluster.excluded_keys


def test_small_jobs_overtake_a_large_one():
    cluster = build_healthy_cluster("cpu/job/cold")
    started_at = cluster.clock.now
    [large_id] = cluster.submit_jobs(build_jobs(get_small_case("cpu/job/cold")))
    cluster.run_for(0.5)
    small_s = cluster.run_jobs(
        [SimulatedJob("a-tiny", "b-tiny", (30, 30, 30)), SimulatedJob("a-small", "b-small", (1000, 330, 30))]
    )
    cluster.run_for(60)
    assert small_s < (cluster.finish_times[large_id] - started_at) / 6


def test_all_shards_stay_busy_when_they_are_the_limit():
    cluster = SimulatedCluster(
        SMALL._replace(shard_count=96), [SimulatedProfile(4e13, 1e11, cpu_s_per_byte=1e-12)] * WORKER_COUNT
    )
    duration_s = cluster.run_jobs([SimulatedJob("a", "b", (100_000, 4000, 2000))])
    busy_s = sum(shard.processor.busy_s for shard in cluster.shards.values())
    assert busy_s >= 0.7 * len(cluster.shards) * duration_s


@pytest.mark.parametrize("name", ["mixed/25/cold", "mixed/50/cold"])
def test_a_fleet_of_small_and_large_machines_keeps_the_promise_and_uses_the_large_ones(name):
    assert simulate_small_case(name, "random")[0] <= 2 * get_healthy_time(name)
    small_case = get_small_case(name)._replace(large_percent=0)
    assert get_healthy_time(name) <= 0.8 * simulate_case(SMALL, WORKER_COUNT, small_case, "honest", 0)[0]


def test_workers_that_withhold_granted_pieces_cost_at_most_2x():
    name = "trusted/job/cached"
    assert simulate_case(Settings(), 300, CASES[name], "withhold", 0)[0] <= (
        2 * simulate_case(Settings(), 300, CASES[name], "honest", 0)[0]
    )


def test_workers_that_take_no_share_cost_at_most_2x_in_a_job_of_many_short_cells():
    settings, case = Settings(shard_count=48), CASES["trusted/job/cold"]
    healthy_s = simulate_case(settings, 300, case, "honest", 0)[0]
    for seed in 0, 2:  # 19 and 24 of the 188 first holders are malicious.
        assert simulate_case(settings, 300, case, "hoard", seed)[0] <= 2 * healthy_s


@pytest.mark.parametrize("headroom", [0.25, 2.0])
def test_slow_coordinators_are_kept_busy_and_keep_the_promise(headroom):
    case = get_small_case("cpu/batch/cold")
    settings = limit_coordinators(SMALL, WORKER_COUNT, case, headroom)
    healthy_s, cluster = simulate_case(settings, WORKER_COUNT, case, "honest", 0)
    assert sum(link.total.busy_s for link in cluster.links) >= 0.35 * len(cluster.links) * healthy_s
    assert simulate_case(settings, WORKER_COUNT, case, "mix", 0)[0] <= 2 * healthy_s


def test_each_share_of_a_full_size_batch_goes_out_in_one_wave_on_fast_links(monkeypatch):
    order_counts, send_segment = Counter(), DistributorState.send_segment

    def count_order(state, command):  # A late order may join a running transfer, and is still a wave.
        order_counts[command.segment] += bool(command.worker_keys)
        send_segment(state, command)

    monkeypatch.setattr(DistributorState, "send_segment", count_order)
    case = CASES["full/100/cold"]._replace(b_count=3, link_bytes_per_second=4e8).scale_rates(2)
    cluster = SimulatedCluster(SMALL._replace(shard_count=24), [build_profile(case, 1)] * WORKER_COUNT)
    cluster.run_jobs(build_jobs(case._replace(shape=(40_000, 20_000, 4000))))
    assert {choice.estimate.limit for choice in cluster.choices.values()} == {"compute"}
    assert set(order_counts.values()) == set(cluster.wave_counts.values()) == {1}


def test_one_seed_gives_one_result():
    assert simulate_small_case("cpu/batch/cold", "honest")[0] == get_healthy_time("cpu/batch/cold")


def test_a_night_on_slow_coordinators_takes_as_long_as_the_busiest_link_needs():
    night = Night(2, 4, (20_000, 2000, 1000), "healthy", link_factor=0.1, worker_count=WORKER_COUNT)
    run = NightRun(night)
    duration_s, byte_counts = run.run(), run.cluster.byte_counts
    assert byte_counts["products"] == 8 * 20_000 * 1000 * 6
    links = run.cluster.links
    assert sum(link.total.busy_s * link.rates.total for link in links) == pytest.approx(byte_counts.total())
    assert 0.6 < max(link.total.busy_s for link in links) / duration_s <= 1
