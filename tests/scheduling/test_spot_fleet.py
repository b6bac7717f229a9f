"""Fleets that grow, are replaced, shrink or hang, and caches that are too small, in simulated time."""

import random

import pytest

from privmm.testing.simulator.cluster import Settings, SimulatedCluster, SimulatedJob
from privmm.testing.simulator.worker import SimulatedProfile

SETTINGS = Settings(collusion_threshold=2, shard_count=2)
WORKER = SimulatedProfile(1e9, 1e8)


def build_grid(a_count, b_count, shape):
    return [SimulatedJob(f"a{a}", f"b{b}", shape) for a in range(a_count) for b in range(b_count)]


def create_cluster(worker_count, profile=WORKER):
    return SimulatedCluster(SETTINGS, [profile] * worker_count)


def list_connected_workers(cluster):
    return [worker for worker in cluster.workers.values() if worker.is_connected]


@pytest.mark.parametrize(
    "jobs",
    [build_grid(1, 1, (100_000, 2000, 500)), build_grid(4, 4, (12_500, 1000, 500))],
    ids=["job", "batch"],
)
def test_a_fleet_that_grows_5x_is_used_whole(jobs):
    large, growing, wait_s = create_cluster(35), create_cluster(7), 12.0
    for index in range(28):
        growing.clock.call_at(growing.clock.now + wait_s + 0.02 * index, growing.add_worker, WORKER)
    assert growing.run_jobs(jobs) <= 1.5 * large.run_jobs(jobs) + wait_s
    assert growing.totals.sent_bytes <= 2 * large.totals.sent_bytes


def test_replacing_a_twentieth_of_the_fleet_every_30_s_costs_under_15_percent():
    stable, changing, generator = create_cluster(40), create_cluster(40), random.Random(0)
    jobs = build_grid(4, 6, (50_000, 8000, 500))

    def replace_workers():
        for worker in generator.sample(list_connected_workers(changing), 2):
            changing.remove_worker(worker.key)
            changing.add_worker(WORKER)
        changing.clock.call_at(changing.clock.now + 30, replace_workers)

    changing.clock.call_at(changing.clock.now + 30, replace_workers)
    stable_s = stable.run_jobs(jobs)
    assert stable_s > 600  # The holder limit is reached several times.
    assert changing.run_jobs(jobs) <= stable_s / 0.85


def test_workers_that_hang_cost_about_as_much_as_workers_that_leave():
    jobs = build_grid(10, 15, (4000, 1000, 100))
    hanging, leaving = create_cluster(20), create_cluster(20)
    for worker in list_connected_workers(hanging)[::2]:
        hanging.clock.call_at(hanging.clock.now + 2, worker.set_profile, WORKER._replace(behavior="silent"))
    for worker in list_connected_workers(leaving)[::2]:
        leaving.clock.call_at(leaving.clock.now + 2, leaving.remove_worker, worker.key)
    assert hanging.run_jobs(jobs) <= 1.15 * leaving.run_jobs(jobs)
    assert hanging.new_plan_count <= 64  # Only the jobs that had started.


def test_a_cohort_that_exceeds_the_caches_is_sent_about_once():
    jobs = build_grid(1, 8, (20_000, 1000, 100))
    small = create_cluster(10, WORKER._replace(memory_bytes=48 << 20, disk_bytes=0))
    large = create_cluster(10, WORKER._replace(memory_bytes=48 << 20))
    assert small.run_jobs(jobs) <= 1.1 * large.run_jobs(jobs)
    assert small.totals.sent_bytes <= 1.5 * large.totals.sent_bytes


def test_a_batch_returns_to_a_large_code_once_hung_workers_answer_again():
    cluster = create_cluster(20)
    for worker in list_connected_workers(cluster)[::2]:
        cluster.clock.call_at(cluster.clock.now + 2, worker.set_profile, WORKER._replace(behavior="silent"))
        cluster.clock.call_at(cluster.clock.now + 20, worker.set_profile, WORKER)
    cluster.run_jobs(build_grid(10, 10, (4000, 1000, 100)))
    first, *_, last = (choice.layout.code for choice in cluster.choices.values())
    assert cluster.new_plan_count > 0 and last == first
