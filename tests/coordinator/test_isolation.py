"""A coordinator that its peers reach, but the workers do not. The audit's long partitions cover the rest."""

import asyncio
from types import SimpleNamespace

import pytest
from privmm.coordinator.shard.control import list_active_shards

from privmm.config import Endpoint, Policy
from privmm.coordinator.control import isolation
from privmm.metadata.records import CoordinatorRecord


def create_report(worker_count, is_retiring=False):
    coordinator = SimpleNamespace(connected_worker_count=worker_count, is_retiring=is_retiring)
    return SimpleNamespace(coordinator=coordinator)


@pytest.mark.parametrize(
    ("own_count", "peer", "expected"),
    [
        (0, create_report(5), True),
        (4, create_report(20), True),
        (5, create_report(20), False),
        (0, create_report(4), False),
        (0, create_report(20, is_retiring=True), False),
    ],
)
async def test_isolation_needs_a_lasting_shortage_that_a_peer_lacks(monkeypatch, own_count, peer, expected):
    workers, states = dict.fromkeys(range(own_count)), []
    context = SimpleNamespace(
        catalog=None,
        membership=SimpleNamespace(is_isolated=False),
        get_telemetry=lambda: (
            states.append(context.membership.is_isolated) or SimpleNamespace(workers=workers)
        ),
    )

    async def gather_reports(_):
        return [create_report(own_count), peer]

    async def wait_for_checks(count):
        count += len(states)
        while len(states) < count:
            await asyncio.sleep(0)

    monkeypatch.setattr(isolation, "gather_reports", gather_reports)
    monkeypatch.setattr(isolation, "get_policy", lambda _: Policy(collusion_threshold=2))
    monkeypatch.setattr(isolation, "CHECK_INTERVAL_S", 0)
    task = asyncio.create_task(isolation.monitor_isolation(context))
    await wait_for_checks(isolation.MAX_FAILED_CHECK_COUNT + 2)
    assert not any(states[: isolation.MAX_FAILED_CHECK_COUNT])
    assert context.membership.is_isolated == expected
    workers.update(dict.fromkeys(range(5)))
    await wait_for_checks(1)
    assert not context.membership.is_isolated
    task.cancel()


def test_an_isolated_coordinator_takes_no_stripes():
    records = [
        CoordinatorRecord(name=name, endpoint=Endpoint("host", 1), shard_count=1, is_isolated=name == "b")
        for name in "abc"
    ]
    assert list_active_shards(records) == ["a/0", "c/0"]
