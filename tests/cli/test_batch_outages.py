"""Commands that start during a failover, that are suspended, or that run again after a restore."""

import os
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest

from privmm import LocalCluster
from tests.cluster.support import TIMEOUT_S, find_leader, list_children
from tests.deploy.helpers import create_factors
from tests.deploy.test_backup import wipe_coordinators
from tests.waiting import wait_until

BATCH = ("batch", "--features", "features", "--weights", "weights", "--output", "scores")
MULTIPLY = ("multiply", "features/a.npy", "weights/b.npy", "-o", "scores/a__b.npy")
FEATURES, WEIGHTS, PRODUCT = create_factors(0)


@pytest.fixture(autouse=True)
def create_inputs(isolate_environment):
    for directory in ("features", "weights", "scores"):
        Path(directory).mkdir()
    np.save("features/a.npy", FEATURES)
    np.save("weights/b.npy", WEIGHTS)


def check_and_delete_output():
    np.testing.assert_array_equal(np.load("scores/a__b.npy"), PRODUCT)
    os.unlink("scores/a__b.npy")


def test_commands_wait_for_the_end_of_a_failover(run_cli, monkeypatch):
    with LocalCluster(4, 1, 3, shards_per_coordinator=1) as cluster:
        monkeypatch.setenv("PRIVMM_DIRECTORY", str(cluster.data_directory))
        client = cluster.connect()
        list_children(find_leader(cluster, client), "scheduler")[0].kill()
        run_cli(*MULTIPLY)
        check_and_delete_output()
        cluster.wait_until_ready()
        find_leader(cluster, client).kill()
        run_cli(*BATCH)
        check_and_delete_output()


@pytest.mark.parametrize("command", [BATCH, MULTIPLY, (*BATCH, "--dry-run")], ids=" ".join)
def test_commands_wait_for_workers_that_reconnect(cluster, client, start_cli, command):
    for worker in cluster.workers[:2]:
        worker.kill()
    try:
        wait_until(lambda: client.get_cluster_status().worker_counts["active"] == 2)
        process = start_cli(*command, stderr=subprocess.PIPE)
        assert "2 workers are active" in process.stderr.readline()
    finally:
        for worker in cluster.workers[:2]:
            worker.restart()
    assert process.wait(TIMEOUT_S) == 0, process.stderr.read()
    cluster.wait_until_ready()


def test_time_in_suspension_is_not_retry_time(cluster, client, start_cli):
    """Both commands are suspended in their long polls, for longer than the retry timeout and the poll."""
    for worker in cluster.workers:
        worker.pause()
    try:
        options = ("--wait-for-workers", "--retry-timeout-s", 3)
        commands = (BATCH, (*MULTIPLY[:-1], "product.npy"))
        processes = [start_cli(*command, *options, stderr=subprocess.PIPE) for command in commands]
        wait_until(lambda: len(client.list_jobs()) == 2)
        for process in processes:
            process.send_signal(signal.SIGSTOP)
        time.sleep(6)  # The fault's duration.
        for process in processes:
            process.send_signal(signal.SIGCONT)
    finally:
        for worker in cluster.workers:
            worker.resume()
    assert [process.wait(TIMEOUT_S) for process in processes] == [0, 0], [p.stderr.read() for p in processes]
    np.testing.assert_array_equal(np.load("product.npy"), PRODUCT)
    check_and_delete_output()


def test_rerun_after_the_restore_of_a_backup_made_during_the_batch(run_cli, monkeypatch):
    with LocalCluster(3, 1, shards_per_coordinator=1) as cluster, ThreadPoolExecutor(1) as executor:
        monkeypatch.setenv("PRIVMM_DIRECTORY", str(cluster.data_directory))
        client = cluster.connect()
        cluster.workers[0].pause()
        batch = executor.submit(client.run_batch, "features", "weights", "scores")
        try:
            wait_until(client.list_jobs)
            client.create_backup("backup")
        finally:
            cluster.workers[0].resume()
        assert batch.result(TIMEOUT_S).computed_count == 1
        check_and_delete_output()
        wipe_coordinators(cluster)
        client.restore_backup("backup")
        assert len(client.list_jobs()) == 1
        assert "1 computed" in run_cli(*BATCH).stdout
        check_and_delete_output()
        assert client.list_jobs() == client.list_matrices() == []
