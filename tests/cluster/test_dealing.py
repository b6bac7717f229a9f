"""Dealt shares on real processes. Nothing is collected, so every peer byte is a subshare's."""

import re

import numpy as np
import pytest

from privmm.protocol.dealing_messages import OpenDealing, Subshares
from privmm.testing.peers import load_peer_log
from tests.cluster.support import (
    SMALL_SHARD_MEMORY_BYTES,
    check_result,
    draw_inputs,
    find_leader,
    list_worker_names,
    reset_cluster,
    run_job,
    set_profiles,
    start_cluster,
    start_slow_job,
)
from tests.coding.share_audit import audit_zero_shares, load_shares
from tests.waiting import wait_until

SHAPE = (1200, 400, 100)


@pytest.fixture(scope="module")
def shared_cluster():
    with start_cluster(12, 1, coordinators=3, shard_memory_bytes=SMALL_SHARD_MEMORY_BYTES) as cluster:
        with cluster.connect() as client:
            client.set_policy(data_path="dealt")
        yield cluster


def check_is_dealt(status):
    assert status.peer_bytes > 0 and status.rejected_piece_count == 0


@pytest.mark.parametrize("shape", [(1, 1, 1), (7, 33, 5), SHAPE, (300, 9000, 200)])
def test_dealt_products_are_exact(client, shape):
    check_is_dealt(run_job(client, 0, shape))


def test_a_public_input_is_dealt_without_masks(client):
    a, b, expected = draw_inputs(1, *SHAPE)
    check_is_dealt(check_result(client.submit(client.upload(a), client.upload(b, public=True)), expected))


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_dealers_fail_during_a_job(cluster, client, fault):
    job, expected = start_slow_job(client, cluster.workers, 0)
    for worker in cluster.workers[:2]:
        getattr(worker, fault)()
    try:
        check_is_dealt(check_result(job, expected))
    finally:
        for worker in cluster.workers[:2] if fault == "pause" else ():
            worker.resume()


def test_an_exclusion_and_a_failover_during_a_job(cluster, client):
    job, expected = start_slow_job(client, cluster.workers, 0)
    client.exclude_worker(cluster.workers[0].name)
    (leader := find_leader(cluster, client)).kill()
    check_is_dealt(check_result(job, expected))
    assert list_worker_names(client, "excluded") == {cluster.workers[0].name}
    leader.start()
    reset_cluster(cluster, client)


def test_a_worker_without_a_peer_port_gets_dealt_shares(tmp_path):
    """Every cell needs its piece, since only 2T + 1 workers run. The other four have an honest majority."""
    with start_cluster(5, 2) as cluster, cluster.connect() as client:
        client.set_policy(data_path="dealt")
        worker = cluster.workers[0]
        config = worker.config_path.read_text()
        worker.config_path.write_text(re.sub(r"(?m)^peer_(port|host) = .*\n", "", config))
        worker.restart()
        cluster.wait_until_ready()
        set_profiles([worker], tmp_path)
        wait_until(
            lambda: (
                [item.name for item in client.list_workers() if item.peer_roles == "none"] == [worker.name]
            )
        )
        check_is_dealt(run_job(client, 0, SHAPE))
    [records] = load_peer_log(tmp_path / worker.name).values()
    assert any(isinstance(record.message, Subshares) and record.payload for record in records)
    assert not any(isinstance(record.message, OpenDealing) for record in records)


def test_newcomers_get_dealt_shares_with_z_from_an_entropy_device(tmp_path):
    a, b, expected = (np.zeros(shape, np.int8) for shape in ((240, 256), (256, 80), (240, 80)))
    with start_cluster(8, 2, entropy_device="/dev/urandom") as cluster, cluster.connect() as client:
        client.set_policy(data_path="peers")
        set_profiles(cluster.workers, tmp_path)
        inputs = client.upload(a), client.upload(b)
        check_is_dealt(check_result(client.submit(*inputs), expected))
        set_profiles([cluster.add_worker(), cluster.add_worker()], tmp_path)
        for worker in cluster.workers[:5]:  # The least code then needs both newcomers.
            worker.kill()
        wait_until(lambda: len(list_worker_names(client, "active")) == 5)
        status = check_result(client.submit(*inputs), expected)
        check_is_dealt(status)
    audit_zero_shares(shares := load_shares(tmp_path), 2)
    assert len({share.point for share in shares}) == len({share.worker_name for share in shares})
    assert all(any(tmp_path.glob(f"{worker.name}/*.npz")) for worker in cluster.workers[5:])
