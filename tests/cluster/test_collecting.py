"""Collected cells on real processes. tests/coordinator/test_simulated_collecting.py has each rule's test."""

import numpy as np
import pytest

import privmm
from privmm.field.packing import pack_residues
from privmm.protocol.collecting_messages import Forward, OpenCollection, Part
from privmm.testing.peers import load_peer_log
from tests.cluster.support import (
    TIMEOUT_S,
    check_result,
    draw_inputs,
    list_worker_names,
    run_job,
    set_profiles,
    start_slow_job,
    submit_inputs,
)
from tests.waiting import wait_until

SHAPE = (600, 100, 400)


@pytest.fixture
def client(client):
    client.set_policy(data_path="peers")
    yield client
    client.set_policy(data_path="auto")


def list_records(directory, message_type):
    logs = (log for path in directory.iterdir() for log in load_peer_log(path).values())
    return [record for log in logs for record in log if isinstance(record.message, message_type)]


@pytest.mark.parametrize("shape", [(1, 1, 1), (7, 33, 5), SHAPE, (20, 3000, 30)])
def test_collected_products_are_exact(client, shape):
    assert run_job(client, 0, shape).rejected_piece_count == 0


def test_collectors_see_padded_parts_and_each_pad_key_is_sent_once(cluster, client, tmp_path):
    """With public inputs of zeros, every piece is zero, so a part without its pad would be too."""
    set_profiles(cluster.workers, tmp_path)
    a, b = np.zeros((600, 10), np.int16), np.zeros((10, 400), np.int16)
    inputs = client.upload(a, public=True), client.upload(b, public=True)
    for _ in range(2):
        check_result(client.submit(*inputs), a @ b)
    keys = [record.message.pad_key for record in list_records(tmp_path, Forward)]
    prefixes = [record.payload[:96] for record in list_records(tmp_path, Part)]
    assert len(keys) >= 2 and len(set(keys)) == len(keys)
    assert len(prefixes) >= 2 and len(set(prefixes)) == len(prefixes)
    assert pack_residues(np.zeros((1, 128), np.int16)).tobytes()[:96] not in prefixes


@pytest.mark.parametrize("behavior", ["single_entry", "malformed", "bad_collector"])
def test_liars_are_excluded_and_no_other_worker(cluster, client, behavior):
    liars = cluster.workers[:2]
    set_profiles(liars, behavior=behavior)
    wait_until(lambda: run_job(client, 1, SHAPE) and len(list_worker_names(client, "excluded")) >= 2)
    assert list_worker_names(client, "excluded") == {liar.name for liar in liars}
    for liar in liars:
        client.reinstate_worker(liar.name)


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_collectors_and_authors_fail_during_a_job(cluster, client, fault):
    job, expected = start_slow_job(client, cluster.workers, 2, duration_s=1.5)
    for worker in cluster.workers[:2]:
        getattr(worker, fault)()
    assert check_result(job, expected).rejected_piece_count == 0
    for worker in cluster.workers[:2] if fault == "pause" else ():
        worker.resume()


def test_a_collected_product_beyond_its_declared_bound_blames_nobody(client):
    a, b, _ = draw_inputs(3, 60, 100, 40)
    with pytest.raises(privmm.JobFailedError, match="result_bits=20"):
        submit_inputs(client, a, b, result_bits=20).result(TIMEOUT_S)
    assert not list_worker_names(client, "excluded")


def test_nothing_is_collected_with_an_entropy_device(tmp_path):
    with privmm.LocalCluster(4, 1, entropy_device="/dev/urandom") as cluster, cluster.connect() as client:
        client.set_policy(data_path="peers")
        set_profiles(cluster.workers, tmp_path)
        run_job(client, 4, (60, 100, 40))
    assert not list_records(tmp_path, OpenCollection | Forward)
