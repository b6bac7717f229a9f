"""A new scheduler rebuilds its state from the workers' and shards' reports, in simulated time."""

import pytest

from benchmarks.hostile_fleet.scenarios import CASES, build_jobs, build_profile, list_fleet
from privmm.testing.simulator.cluster import Settings, SimulatedCluster
from privmm.testing.simulator.links import UNLIMITED_RATES

SETTINGS = Settings(collusion_threshold=6, shard_count=6, coordinator_rates=(UNLIMITED_RATES,) * 3)
DETECTION_S = 2.0


def run_batch(name, behavior, failovers=()):
    """Each of `failovers` is the seconds since the submission, and the coordinator that crashes or None."""
    case, fleet = CASES[name].scale_rates(5), enumerate(list_fleet(60, behavior))
    cluster = SimulatedCluster(SETTINGS, [build_profile(case, *item, index) for index, item in fleet])
    for delay_s, coordinator in failovers:
        cluster.clock.call_at(cluster.clock.now + delay_s, cluster.start_failover, DETECTION_S, coordinator)
    duration_s = cluster.run_jobs(build_jobs(case), timeout_s=1000)
    assert cluster.term.epoch == len(failovers)
    return duration_s, cluster


@pytest.mark.parametrize("crashed_coordinator", [None, "coordinator-0"])
def test_failover_keeps_the_cached_shares_and_the_finished_blocks(crashed_coordinator):
    calm_s, calm = run_batch("cpu/batch/cold", "honest")
    duration_s, cluster = run_batch("cpu/batch/cold", "honest", [(0.6 * calm_s, crashed_coordinator)])
    assert calm_s < duration_s < 1.25 * calm_s + DETECTION_S
    assert cluster.byte_counts["shares"] < 1.25 * calm.byte_counts["shares"]
    assert len(cluster.scheduler.fleet.live_shards) == (4 if crashed_coordinator else 6)
    assert not cluster.new_plan_count


@pytest.mark.parametrize("name", ["cpu/batch/cold", "link/batch/cold"])
def test_hostile_fleet_finishes_through_successive_failovers(name):
    failovers = [(0.001, None), (2.5, "coordinator-1"), (4.505, None), (7.5, "coordinator-0")]
    _, cluster = run_batch(name, "mix", failovers)
    assert cluster.excluded_keys
    assert all(cluster.workers[key].profile.behavior != "honest" for key in cluster.excluded_keys)
