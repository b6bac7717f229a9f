"""A coordinator whose writes to etcd do not complete resigns, and one on a congested network does not."""

import asyncio
from unittest.mock import AsyncMock, Mock

import numpy as np
import pytest

from privmm.coordinator.control.membership import resignation
from privmm.coordinator.silence import HEARTBEAT_INTERVAL_S
from privmm.metadata.etcd.store import EtcdStore
from privmm.metadata.etcd.write_probe import HEDGE_DELAY_S, PROBE_INTERVAL_S
from tests.cluster.support import (
    check_result,
    draw_inputs,
    list_events,
    patch_nodes,
    start_cluster,
    submit_inputs,
)
from tests.waiting import wait_until, wait_until_async

CUT_ETCD = """
import asyncio, os
from pathlib import Path
from privmm.coordinator.control.membership import leases
from privmm.metadata.etcd.gateway import EtcdGateway

async def post_unless_cut(*arguments, post=EtcdGateway.post, **options):
    while Path(__file__).with_name(f"cut-{os.getpid()}").exists():
        await asyncio.sleep(0.1)
    return await post(*arguments, **options)

EtcdGateway.post = post_unless_cut
leases.SHORT_TTL_S = leases.LONG_TTL_S = 3600
"""


def test_loaded_leader_without_etcd_is_replaced_before_its_lease_expires(tmp_path, monkeypatch):
    patch_nodes(monkeypatch, tmp_path, CUT_ETCD)
    with start_cluster(3, 1, coordinators=3) as cluster:

        def get_latest_leadership():
            return max(
                (event["epoch"], node.pid)
                for node in cluster.coordinators
                for event in list_events(node, "leadership_started")
            )

        client = cluster.connect()
        cluster.workers[0].kill()
        large_job = submit_inputs(client, np.ones((1 << 14, 1), np.int8), np.ones((1, 1 << 14), np.int8))
        epoch, pid = get_latest_leadership()
        (tmp_path / f"cut-{pid}").touch()
        wait_until(lambda: get_latest_leadership()[0] > epoch)
        (tmp_path / f"cut-{pid}").unlink()
        client.delete(large_job)
        cluster.workers[0].start()
        *inputs, expected = draw_inputs(0, 30, 20, 10)
        check_result(submit_inputs(client, *inputs), expected)


def test_loaded_follower_without_etcd_loses_its_work_before_its_lease_expires(tmp_path, monkeypatch):
    patch_nodes(monkeypatch, tmp_path, CUT_ETCD)
    with start_cluster(3, 1, coordinators=3) as cluster:
        client = cluster.connect()
        cluster.workers[0].kill()
        submit_inputs(client, np.ones((1 << 14, 1), np.int8), np.ones((1, 1 << 14), np.int8))
        name = next(item.name for item in client.get_cluster_status().coordinators if not item.is_leader)
        follower = next(node for node in cluster.coordinators if node.name == name)
        (tmp_path / f"cut-{follower.pid}").touch()
        wait_until(lambda: any(list_events(node, "coordinator_left") for node in cluster.coordinators))
        assert list_events(follower, "coordinator_resigned")
        (tmp_path / f"cut-{follower.pid}").unlink()


@pytest.mark.parametrize(
    ("is_stalled", "peer_replies", "expected_count"),
    [
        (True, [7] * 5 + [8] * 10, 1),
        (True, [None] * 15, 0),  # The peer has no quorum either, or the network is congested.
        (True, ([7] * 4 + [None]) * 3, 0),
        (False, [7] * 15, 0),
    ],
)
async def test_leader_resigns_only_after_consecutive_replies_of_a_peer(
    monkeypatch, is_stalled, peer_replies, expected_count
):
    context, replies = Mock(), iter(peer_replies)
    context.catalog.store = Mock(EtcdStore, write_probe=Mock())
    context.catalog.store.write_probe.is_stalled = Mock(is_set=lambda: is_stalled, wait=AsyncMock())
    context.catalog.get_all.return_value = {"peer": Mock(is_retiring=False)}
    fetch_reply = AsyncMock(side_effect=lambda *_: next(replies, None))
    monkeypatch.setattr(resignation, "fetch_reply", fetch_reply)
    context.catalog.get_revision.return_value = 7
    monkeypatch.setattr(resignation, "HEARTBEAT_INTERVAL_S", 0.001)
    task = asyncio.create_task(resignation.resign_without_store(context))
    await wait_until_async(lambda: context.catalog.get_revision.call_count > len(peer_replies))
    task.cancel()
    indexes = [index for index, call in enumerate(fetch_reply.await_args_list) if "DELETE" in call.args]
    assert len(indexes) == expected_count
    for index in indexes:  # The first read starts at the stall, and one interval follows the last.
        assert PROBE_INTERVAL_S + HEDGE_DELAY_S + (index + 1) * HEARTBEAT_INTERVAL_S <= 5.0
