"""Simulated known issues and limits of speed. Each expected failure has a control that passes."""

from unittest.mock import Mock

import pytest

from privmm.planning.cost_model import LinkRates
from privmm.testing.simulator.cluster import Settings, SimulatedCluster, SimulatedJob
from privmm.testing.simulator.worker import SimulatedProfile
from tests.scheduling.test_shard_speeds import create_cluster

PROFILE = SimulatedProfile(1e10, 5e7)


def expect_failure(value, reason):
    return pytest.param(value, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason))


def build_grid(cohort_count, model_count, shape):
    return [SimulatedJob(f"a{a}", f"b{b}", shape) for a in range(cohort_count) for b in range(model_count)]


@pytest.mark.parametrize("slowdown", [1, expect_failure(5, "no shard is suspended behind slow links")])
def test_slow_shard_behind_slow_links_costs_no_more_than_its_absence(slowdown):
    jobs, rates = build_grid(1, 1, (20_000, 4000, 1000)), (LinkRates(2e8, 2e8, 4e8),)
    two_shards_s = create_cluster([20, 20], coordinator_rates=2 * rates).run_jobs(jobs)
    duration_s = create_cluster([20 * slowdown, 20, 20], coordinator_rates=3 * rates).run_jobs(jobs)
    assert duration_s <= 1.25 * two_shards_s


@pytest.mark.parametrize("uplink_bytes_per_second", [2e7, 1.5e6])
def test_peer_paths_are_no_slower_than_the_direct_path_behind_a_thin_uplink(uplink_bytes_per_second):
    direct_s, peers_s = (
        SimulatedCluster(
            Settings(2, 3, data_path=data_path, uplink_bytes_per_second=uplink_bytes_per_second),
            [PROFILE] * 20,
        ).run_jobs(build_grid(2, 2, (4000, 200, 1000)))
        for data_path in ("direct", "peers")
    )
    assert peers_s <= direct_s


@pytest.mark.parametrize("behavior", ["honest", expect_failure("silent_peer", "only a timeout reveals it")])
def test_partition_among_the_workers_delays_the_first_job_by_under_two_seconds(behavior):
    cluster = SimulatedCluster(Settings(2, 6, data_path="peers"), [PROFILE._replace(behavior=behavior)] * 20)
    assert cluster.run_jobs(build_grid(1, 1, (400, 400, 100))) < 2


@pytest.mark.parametrize(
    "lost_count", [6, expect_failure(36, "the remaining workers allow only a small code")]
)
def test_outage_of_workers_costs_at_most_a_fifth_more_worker_time(lost_count):
    worker_count, outage_s, worker_times_s = 60, 20, []
    for count in 0, lost_count:
        cluster = SimulatedCluster(
            Settings(6, 4, data_path="direct"), [SimulatedProfile(2e9, 2e8)] * worker_count
        )
        lost_at = cluster.clock.now + 10
        for worker in list(cluster.workers.values())[:count]:
            cluster.clock.call_at(lost_at, cluster.remove_worker, worker.key)
            cluster.clock.call_at(lost_at + outage_s, cluster.add_worker, worker.profile)
        duration_s = cluster.run_jobs(build_grid(6, 4, (8000, 4000, 400)))
        worker_times_s.append(worker_count * duration_s - count * outage_s)
    assert worker_times_s[1] <= 1.2 * worker_times_s[0]


@pytest.mark.parametrize(
    "shape",
    [(225, 14_000, 120), expect_failure((2000, 1000, 2000), "inner parts would multiply the pieces")],
    ids=["small product", "large product"],
)
def test_weights_beyond_the_cache_at_most_double_the_share_bytes(shape):
    sizes_bytes = []
    for memory_bytes in 1 << 30, 6 << 20:
        profile = PROFILE._replace(memory_bytes=memory_bytes, disk_bytes=0)
        cluster = SimulatedCluster(Settings(1, 1, data_path="direct"), [profile] * 5)
        cluster.run_jobs(build_grid(1, 1, shape))
        sizes_bytes.append(cluster.byte_counts["shares"])
    assert sizes_bytes[1] <= 2 * sizes_bytes[0]


@pytest.mark.parametrize("data_path", ["direct", "peers"])
def test_healthy_slow_fleet_reports_no_stall(data_path, monkeypatch):
    """The leader shows such a report as "too few honest answers"."""
    cluster = SimulatedCluster(Settings(2, 3, data_path=data_path), [SimulatedProfile(1e7, 5e7)] * 20)
    monkeypatch.setattr(cluster, "replan_job", replan_job := Mock(wraps=cluster.replan_job))
    cluster.run_jobs(build_grid(1, 3, (1000, 500, 200)))
    assert replan_job.call_count == 0
