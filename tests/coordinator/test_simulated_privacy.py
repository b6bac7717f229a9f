"""The production privacy gate in the simulator, whose PrivacyChecker sees every tile."""

import itertools

import pytest
from msgspec.structs import replace

from privmm.coordinator.shard.privacy_gate import PrivacyGate
from privmm.protocol.commands import SendSegment
from privmm.testing.simulator import sharing_sets
from privmm.testing.simulator.cluster import Settings, SimulatedCluster, SimulatedJob
from privmm.testing.simulator.sharing_sets import PrivacyViolationError
from privmm.testing.simulator.worker import SimulatedProfile

PROFILE = SimulatedProfile(1e10, 1e7)
WORKER_COUNT = 10


def start_job():
    """Return a cluster with a submitted job. As if from a faulty scheduler, each order names all workers."""
    cluster = SimulatedCluster(Settings(1, 2), [PROFILE] * WORKER_COUNT)
    for shard in cluster.shards.values():

        def receive_command(command, receive=shard.receive_command):
            is_order = isinstance(command, SendSegment)
            receive(replace(command, worker_keys=list(cluster.workers)) if is_order else command)

        shard.receive_command = receive_command
    cluster.submit_jobs([SimulatedJob("a", "b", (4000, 1000, 200))])
    return cluster


def simulate_newcomers(cluster):
    for _ in range(5 * WORKER_COUNT):
        cluster.add_worker(PROFILE)
    cluster.run_for(60)


def simulate_exclusion(cluster):
    """Exclude a worker while one of its tiles is being encoded."""
    transfers = next(iter(cluster.shards.values())).distributor.state.transfers.values()
    assert cluster.clock.run_until(lambda: any(transfer.groups for transfer in transfers), 60)
    cluster.exclude_worker(next(transfer.groups[0][0].key for transfer in transfers if transfer.groups))
    cluster.run_for(60)


def simulate_expiry(cluster):
    records = cluster.sharing_sets.records
    for set_id, record in records.items():
        records[set_id] = replace(record, expires_at=cluster.clock.now + 0.1)
    cluster.run_for(1)


def test_orders_beyond_the_holder_limit_reach_only_recorded_holders():
    simulate_newcomers(cluster := start_job())
    record = next(iter(cluster.sharing_sets.records.values()))
    recipient_count = sum(set_id == record.id for set_id, _ in cluster.privacy_checker.points)
    assert WORKER_COUNT < recipient_count == record.holder_limit < len(cluster.workers)
    assert cluster.finish_times


def test_a_job_finishes_without_a_tile_to_an_excluded_worker():
    simulate_exclusion(cluster := start_job())
    assert cluster.finish_times


def test_an_expiry_stops_the_transfers_in_progress():
    simulate_expiry(cluster := start_job())
    assert cluster.totals.sent_bytes and not cluster.finish_times


def test_the_checker_finds_a_gate_that_ignores_the_recorded_holders(monkeypatch):
    cluster = start_job()
    all_ids = property(lambda _: {worker.holder_id for worker in cluster.workers.values()})
    monkeypatch.setattr(PrivacyGate, "holder_ids", all_ids)
    with pytest.raises(PrivacyViolationError, match="not a recorded holder"):
        simulate_newcomers(cluster)


def test_the_checker_finds_a_store_that_ignores_the_holder_limit(monkeypatch):
    def extend_holders(record, holder_ids):
        return replace(record, holder_ids=record.holder_ids + b"".join(holder_ids))

    monkeypatch.setattr(sharing_sets, "extend_holders", extend_holders)
    with pytest.raises(PrivacyViolationError, match="holder limit"):
        simulate_newcomers(start_job())


def test_the_checker_finds_a_point_that_is_not_from_the_certificate(monkeypatch):
    points = itertools.count(1)
    monkeypatch.setattr(PrivacyGate, "get_point", lambda *_: next(points))
    with pytest.raises(PrivacyViolationError, match="second point"):
        start_job().run_for(60)


@pytest.mark.parametrize(
    ("simulate", "error"), [(simulate_exclusion, "excluded"), (simulate_expiry, "expired")]
)
def test_the_checker_finds_a_gate_that_admits_every_session(monkeypatch, simulate, error):
    monkeypatch.setattr(PrivacyGate, "admits_session", lambda *_: True)
    monkeypatch.setattr(PrivacyGate, "is_live", lambda *_: True)
    with pytest.raises(PrivacyViolationError, match=error):
        simulate(start_job())
