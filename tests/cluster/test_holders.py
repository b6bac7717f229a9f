"""Who is ever sent a share: the holder limit, expiry, and the cluster's T."""

import random
import shutil
import time
from collections import defaultdict

import numpy as np

from privmm.testing import WorkerProfile
from tests.cluster.support import (
    SMALL_SHARD_MEMORY_BYTES,
    TIMEOUT_S,
    check_result,
    draw_inputs,
    find_leader,
    freeze_processes,
    list_children,
    list_worker_names,
    start_cluster,
    submit_inputs,
)
from tests.coding.share_audit import audit_zero_shares, load_shares
from tests.deploy.helpers import send_request
from tests.waiting import wait_until


def create_profile(log_directory, index, **fields):
    return WorkerProfile(share_log_directory=log_directory / f"worker-{index}", **fields)


def list_holders(log_directory):
    """Return the workers that logged a share, by sharing set."""
    holders = defaultdict(set)
    for path in log_directory.glob("*/*.npz"):
        holders[path.name.partition("-")[0]].add(path.parent.name)
    return holders


def replace_worker(cluster, worker, log_directory, wait=True, **fields):
    worker.kill()
    return cluster.add_worker(create_profile(log_directory, len(cluster.workers), **fields), wait=wait)


def test_replacements_never_hold_more_of_a_sharing_than_its_limit(tmp_path):
    """By default 4 workers admit one newcomer."""
    with start_cluster(4, 1, [create_profile(tmp_path, index) for index in range(4)]) as cluster:
        client, (*inputs, expected) = cluster.connect(), draw_inputs(0, 300, 200, 100)
        a, b = map(client.upload, inputs)
        check_result(client.submit(a, b), expected)
        for worker in cluster.workers[:4]:
            replace_worker(cluster, worker, tmp_path)
            check_result(client.submit(a, b), expected)
    assert max(map(len, list_holders(tmp_path).values())) <= 5


def test_status_and_metrics_show_the_holders_and_the_threshold(tmp_path):
    with start_cluster(5, 2, [create_profile(tmp_path, index) for index in range(5)]) as cluster:
        client, (*inputs, expected) = cluster.connect(), draw_inputs(0, 30, 20, 10)
        a, b = map(client.upload, inputs)
        status = check_result(client.submit(a, b), expected)
        assert (status.collusion_threshold, status.plan.holder_count, status.plan.holder_limit) == (2, 5, 6)
        replace_worker(cluster, cluster.workers[0], tmp_path)
        assert check_result(client.submit(a, b), expected).plan.holder_count == 6
        assert list(map(len, list_holders(tmp_path).values())) == [6, 6]
        port = cluster.coordinators[0].config.endpoint.port
        metrics = send_request(client.config.credential_directory, port, "GET", "/metrics")[1]
        assert b"privmm_max_sharing_holders 6.0" in metrics and b"privmm_sharing_sets 2.0" in metrics
        a, b = (client.upload(values, public=True) for values in inputs)
        assert check_result(client.submit(a, b), expected).collusion_threshold == 0


def test_ratio_of_one_gives_a_needed_newcomer_only_new_sharings(tmp_path):
    """Each of the 11 workers is needed, and ten of them could use the first sharings."""
    profiles = [create_profile(tmp_path, index) for index in range(11)]
    with start_cluster(11, 5, profiles, max_holder_ratio=1) as cluster:
        client, (*inputs, expected) = cluster.connect(), draw_inputs(0, 30, 20, 10)
        a, b = map(client.upload, inputs)
        check_result(client.submit(a, b), expected)
        newcomer = replace_worker(cluster, cluster.workers[0], tmp_path)
        check_result(client.submit(a, b), expected)
    holders = list_holders(tmp_path).values()
    assert (
        sorted((len(names), newcomer.name in names) for names in holders)
        == [(11, False)] * 2 + [(11, True)] * 2
    )


def test_shards_send_no_expired_share_while_there_is_no_quorum(tmp_path):
    """The tiles of a slow job would go on for many lifetimes, and no leader can delete their sharings."""
    lifetime_s, options = 4.0, {"coordinators": 3, "shard_memory_bytes": 1 << 20}
    profiles = [create_profile(tmp_path, index, macs_per_second=5e6) for index in range(3)]
    with start_cluster(3, 1, profiles, sharing_lifetime_s=lifetime_s, **options) as cluster:
        client, (a, b, expected) = cluster.connect(), draw_inputs(0, 4000, 200, 100)
        job = submit_inputs(client, a, b)
        wait_until(lambda: job.get_status().progress)
        expires_at = time.time() + lifetime_s
        with freeze_processes(
            [item for node in cluster.coordinators for item in list_children(node, "etcd")]
        ):
            set_ids = set(list_holders(tmp_path))
            wait_until(lambda: time.time() > expires_at)
            cluster.workers[0].set_profile(create_profile(tmp_path / "late", 0))
            cluster.workers[0].restart(wipe=True)  # It is a recorded holder, and every cell needs it.
            wait_until(lambda: time.time() > expires_at + 4)
            assert not list_holders(tmp_path / "late")
        for worker in cluster.workers[1:]:
            worker.set_profile(WorkerProfile())
        check_result(job, expected)
    assert list_holders(tmp_path / "late") and not set_ids & set(list_holders(tmp_path / "late"))


def test_new_credential_with_an_old_cache_directory_is_not_excluded():
    with start_cluster(4, 1, worker_memory_bytes=8 << 20, worker_disk_bytes=1 << 30) as cluster:
        client, old_worker = cluster.connect(), cluster.workers[0]
        products = [draw_inputs(seed, 300, 500, 100) for seed in range(8)]
        pairs = [(client.upload(a), client.upload(b)) for a, b, _ in products]
        cluster.workers[3].pause()  # It counts toward the holder limit, and every cell needs the other three.
        for pair, (*_, expected) in zip(pairs, products, strict=True):
            check_result(client.submit(*pair), expected)
        cluster.workers[3].kill()
        old_worker.kill()
        assert list(old_worker.config.cache_directory.iterdir())
        new_worker = cluster.add_worker()
        new_worker.kill()
        shutil.copytree(
            old_worker.config.cache_directory, new_worker.config.cache_directory, dirs_exist_ok=True
        )
        new_worker.start()
        cluster.wait_until_ready()
        for pair, (*_, expected) in zip(pairs, products, strict=True):
            status = check_result(client.submit(*pair, deadline_s=30), expected)
            assert status.rejected_piece_count == 0 and "cached sharings: ab" in status.plan.reason
        assert not list_worker_names(client, "excluded")


def test_churn_exclusions_and_failovers_break_neither_the_holder_limit_nor_the_threshold(tmp_path):
    """At most 8 workers run at once, so no sharing may have over 10 holders. 26 identities take part."""
    rng, fields = random.Random(0), {"macs_per_second": 2e7}
    profiles = [create_profile(tmp_path, index, **fields) for index in range(8)]
    options = {"coordinators": 3, "shard_memory_bytes": SMALL_SHARD_MEMORY_BYTES}
    with start_cluster(8, 2, profiles, **options) as cluster:
        client, workers, jobs = cluster.connect(), list(cluster.workers), []
        a = client.upload(np.zeros((240, 256), np.int8))
        b_list = [client.upload(np.zeros((256, 80), np.int8)) for _ in range(3)]
        for step in range(9):
            jobs += client.submit_grid([a], b_list, deadline_s=TIMEOUT_S)
            wait_until(lambda: jobs[-3].get_status().accepted_piece_count)  # noqa: B023
            if step % 3 == 2:
                leader = find_leader(cluster, client)
                list_children(leader, "scheduler")[0].kill() if step == 5 else leader.restart()
            excluded_index, killed_index = rng.sample(range(8), 2)
            client.exclude_worker(workers[excluded_index].name)
            for index in (excluded_index, killed_index):
                workers[index] = replace_worker(cluster, workers[index], tmp_path, wait=False, **fields)
            cluster.wait_until_ready()
        statuses = [check_result(job, np.zeros((240, 80))) for job in jobs]
    assert {status.collusion_threshold for status in statuses} == {2}
    holders = list_holders(tmp_path)
    assert 8 < max(map(len, holders.values())) <= 10 and len(set().union(*holders.values())) > 20
    audit_zero_shares(load_shares(tmp_path), 2)
