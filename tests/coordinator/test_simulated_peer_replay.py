"""Liars that drop, delay, repeat and share their messages on the peer paths, beside losses and a failover."""

import functools
import random

import pytest

from privmm.testing.simulator.cluster import Settings, SimulatedCluster, SimulatedJob
from privmm.testing.simulator.worker import SimulatedProfile

PROFILE = SimulatedProfile(1e10, 1e8)
WORKER_COUNT, LIAR_COUNT = 20, 3
BEHAVIORS = ["honest", "honest", "late", "single_entry", "bad_collector", "bad_dealer", "false_accuser"]
JOBS = [SimulatedJob(a, "b", (12_000, 200, 1500)) for a in ("a0", "a1")]


def disturb_messages(cluster, liars, rng):
    """Each liar may send any message of another liar too."""

    def send_at_random(senders, own_index, drop_rate, *frame):
        if rng.random() > drop_rate:
            senders[own_index](*frame)
        while rng.random() < 0.3:
            delay_s = rng.choice([0, 0.003, 0.03, 0.3, 3]) * rng.random()
            sender = rng.choice([senders[own_index], rng.choice(senders)])
            cluster.clock.call_at(cluster.clock.now + delay_s, sender, *frame)

    networks = [liar.network for liar in liars]
    for owners, name in (networks, "send_to_shard"), (liars, "send_offer"), (liars, "send_report"):
        senders = [getattr(owner, name) for owner in owners]
        for index, owner in enumerate(owners):
            drop_rate = rng.choice([0, 0, 0.05, 0.5])
            setattr(owner, name, functools.partial(send_at_random, senders, index, drop_rate))


@pytest.mark.parametrize("seed", [0, 1, 2, 2023])
def test_jobs_finish_and_no_honest_worker_is_excluded(seed):
    rng = random.Random(seed)
    cluster = SimulatedCluster(Settings(2, 2, 128 << 20, data_path="peers"), [PROFILE] * WORKER_COUNT, seed)
    workers = list(cluster.workers.values())
    for liar in workers[:LIAR_COUNT]:
        liar.set_profile(PROFILE._replace(behavior=rng.choice(BEHAVIORS)))
    disturb_messages(cluster, workers[:LIAR_COUNT], rng)
    cluster.submit_jobs(JOBS)
    for worker in rng.sample(workers, rng.randrange(4)):
        cluster.clock.call_at(cluster.clock.now + 2 * rng.random(), cluster.remove_worker, worker.key)
    if rng.random() < 0.3:
        cluster.clock.call_at(cluster.clock.now + 2 * rng.random(), cluster.start_failover, 0.1)
    while len(cluster.finish_times) < len(JOBS):
        assert cluster.clock.now < 120
        cluster.run_for(0.1)
        cluster.scheduler.validate_state()
    assert cluster.excluded_keys <= {worker.key for worker in workers[:LIAR_COUNT]}
    cluster.run_for(5)
    for worker in workers[LIAR_COUNT:]:
        assert not (worker.is_connected and worker.state.tasks)
