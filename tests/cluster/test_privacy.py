"""What workers receive from a running cluster."""

import numpy as np
import pytest

import privmm
from privmm.protocol.identity import load_identity
from privmm.testing import WorkerProfile
from tests.cluster.support import (
    TIMEOUT_S,
    check_result,
    draw_inputs,
    restart_workers,
    run_job,
    set_profiles,
    start_cluster,
    submit_inputs,
)
from tests.coding.share_audit import AuditError, audit_zero_shares, group_tiles, load_shares
from tests.waiting import wait_until

A_ZEROS, B_ZEROS, PRODUCT_ZEROS = (np.zeros(shape, np.int8) for shape in ((240, 256), (256, 80), (240, 80)))
SLOW_MACS_PER_SECOND = 2e7  # The planner then cuts the zero job into several stripes.
SHARD_MUTATION = """
import sys
if "privmm.coordinator.shard" in sys.orig_argv:
    from privmm.coding import masks
    from privmm.coding import sharing
    def fill_mutated(key, purpose, tile_index, out):
        {statement}
    sharing.fill_from_key = fill_mutated
"""


def start_logged_cluster(log_directory, worker_count=5, **options):
    profiles = [
        WorkerProfile(SLOW_MACS_PER_SECOND, share_log_directory=log_directory / f"worker-{index}")
        for index in range(worker_count)
    ]
    return start_cluster(worker_count, 2, profiles, **options)


def multiply_zeros(client):
    return check_result(submit_inputs(client, A_ZEROS, B_ZEROS), PRODUCT_ZEROS)


def list_sharing_ids(log_directory):
    return {share.sharing_id for share in load_shares(log_directory)}


def test_zero_shares_pass_the_audit_across_stripes_jobs_and_restarts(cluster, client, tmp_path):
    restart_workers(cluster, tmp_path, macs_per_second=SLOW_MACS_PER_SECOND)
    a, b_list = client.upload(A_ZEROS), [client.upload(B_ZEROS) for _ in range(2)]
    for job in client.submit_grid([a], b_list):
        assert check_result(job, PRODUCT_ZEROS).plan.stripe_count > 1
    for node in (*cluster.workers, *cluster.coordinators):
        node.restart(wipe=node.role == "worker")
    cluster.wait_until_ready()
    check_result(client.submit(a, b_list[0]), PRODUCT_ZEROS)
    multiply_zeros(client)

    shares = load_shares(tmp_path)
    audit_zero_shares(shares, 2)
    assert len({share.sharing_id.rpartition("-")[0] for share in shares}) >= 5
    assert all(len(tile) > 2 for tile in group_tiles(shares).values())  # So T + 1 shares were examined.
    points = {w.name: load_identity(w.config.credential_directory).point for w in cluster.workers}
    assert {(share.worker_name, share.point) for share in shares} == set(points.items())


def test_numpy_seed_does_not_repeat_shares_on_a_new_cluster(tmp_path):
    for _ in range(2):
        np.random.seed(0)
        with start_logged_cluster(tmp_path) as cluster:
            multiply_zeros(cluster.connect())
    shares = load_shares(tmp_path)
    assert len({share.sharing_id.rpartition("-")[0] for share in shares}) == 4
    audit_zero_shares([share._replace(worker_name=str(share.point)) for share in shares], 2)


@pytest.mark.parametrize(
    "statement",
    [
        "masks.fill_from_key(key, purpose, tile_index, out); out[:, out.shape[1] // 2 :] = 0",
        "masks.fill_from_key(bytes(32), purpose, tile_index, out)",
    ],
    ids=["removed mask", "reused masks"],
)
def test_audit_detects_a_mutated_shard_whose_products_are_exact(tmp_path, monkeypatch, statement):
    (tmp_path / "sitecustomize.py").write_text(SHARD_MUTATION.format(statement=statement))
    monkeypatch.syspath_prepend(tmp_path)  # LocalCluster passes sys.path to its nodes.
    with start_logged_cluster(tmp_path) as cluster:
        for _ in range(2):
            multiply_zeros(cluster.connect())
    with pytest.raises(AuditError):
        audit_zero_shares(load_shares(tmp_path), 2)


@pytest.mark.parametrize("is_a_public", [True, False])
def test_private_side_keeps_its_masks_beside_a_public_side(cluster, client, tmp_path, is_a_public):
    restart_workers(cluster, tmp_path, macs_per_second=SLOW_MACS_PER_SECOND)
    a, b = client.upload(A_ZEROS, public=is_a_public), client.upload(B_ZEROS, public=not is_a_public)
    plan = check_result(client.submit(a, b), PRODUCT_ZEROS).plan
    public_side = "a" if is_a_public != plan.transposed else "b"
    shares = load_shares(tmp_path)
    assert {share.values.any() for share in shares if share.side == public_side} == {False}
    audit_zero_shares([share for share in shares if share.side != public_side], 2)


def test_masks_from_an_entropy_device(tmp_path):
    options = {"entropy_device": "/dev/urandom", "shards_per_coordinator": 2}
    with start_logged_cluster(tmp_path, 10, **options) as cluster:
        client = cluster.connect()
        a, b = client.upload(A_ZEROS), client.upload(B_ZEROS)
        check_result(client.submit(a, b), PRODUCT_ZEROS)
        for node in (*cluster.workers, *cluster.coordinators):
            node.restart(wipe=node.role == "worker")
        cluster.wait_until_ready()
        check_result(client.submit(a, b), PRODUCT_ZEROS)  # A share that is sent again must be identical.
        audit_zero_shares(load_shares(tmp_path), 2)

        set_profiles(cluster.workers)
        for shape in ((1, 1, 1), (701, 3001, 97), (2, 40_000, 3)):
            run_job(client, 0, shape)
        a, b, expected = draw_inputs(1, 300, 200, 50)
        check_result(client.submit(client.upload(a), client.upload(b, public=True)), expected)


def test_constant_entropy_device_fails_the_job_before_any_share_is_sent(tmp_path):
    with start_logged_cluster(tmp_path, entropy_device="/dev/zero") as cluster:
        job = submit_inputs(cluster.connect(), A_ZEROS, B_ZEROS)
        with pytest.raises(privmm.JobFailedError, match="entropy_device /dev/zero"):
            job.result(TIMEOUT_S)
    assert load_shares(tmp_path) == []


def test_expired_sharings_are_replaced_between_jobs_and_within_one(tmp_path):
    with start_logged_cluster(tmp_path, sharing_lifetime_s=1.5) as cluster:
        client = cluster.connect()
        a, b = client.upload(A_ZEROS), client.upload(B_ZEROS)
        check_result(client.submit(a, b), PRODUCT_ZEROS)
        first_ids, finished_at = list_sharing_ids(tmp_path), client.get_overview().generated_at
        wait_until(lambda: client.get_overview().generated_at > finished_at + 1.5)
        check_result(client.submit(a, b), PRODUCT_ZEROS)
        new_shares = [share for share in load_shares(tmp_path) if share.sharing_id not in first_ids]
        assert {share.side for share in new_shares} == {"a", "b"}
        audit_zero_shares(load_shares(tmp_path), 2)

        set_profiles(cluster.workers, tmp_path / "long", macs_per_second=2e7)
        run_job(client, 0, (2400, 400, 100))  # It takes at least 4.8 s.
        assert len({sharing_id.rpartition("-")[0] for sharing_id in list_sharing_ids(tmp_path / "long")}) > 2
