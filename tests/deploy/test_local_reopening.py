"""A local cluster opens again after each change that an operator can make, and weakens no policy."""

import subprocess
from pathlib import Path

import pytest

import privmm
from privmm.deploy.local import background
from privmm.protocol.identity import load_identity
from tests.cluster.support import start_cluster
from tests.deploy.helpers import check_product, enroll_node, is_alive, list_process_tree
from tests.waiting import wait_until


def get_serial(node_directory):
    return load_identity(node_directory / "credential").serial


def test_cluster_opens_after_each_of_several_policy_changes():
    expected = (1, 1.25)
    for threshold, ratio in ((2, 1.2), (3, 1.1), (1, 2), (1, 2)):
        with privmm.LocalCluster(0, expected[0], data_directory="cluster") as cluster:
            client = cluster.connect()
            policy = client.get_policy()
            assert (policy.collusion_threshold, policy.max_holder_ratio) == expected
            client.set_policy(collusion_threshold=threshold, max_holder_ratio=ratio, allow_weaker=True)
            expected = threshold, ratio


def test_arguments_of_a_reopened_cluster_do_not_weaken_its_policy():
    with privmm.LocalCluster(0, 1, data_directory="cluster") as cluster:
        cluster.connect().set_policy(max_holder_ratio=1)
    with pytest.raises(privmm.InvalidInputError, match="--allow-weaker"):
        privmm.LocalCluster(data_directory="cluster", max_holder_ratio=1.1).close()
    with privmm.LocalCluster(data_directory="cluster") as cluster:
        assert cluster.connect().get_policy().max_holder_ratio == 1


def test_cluster_opens_without_its_revoked_workers(run_cli):
    with start_cluster(5, 1, data_directory="cluster") as cluster:
        run_cli("credential", "revoke", "worker", "worker-0", "-d", "cluster")
        cluster.connect().revoke_certificate(get_serial(cluster.workers[1].directory))
        cluster.workers[0].wait_for_exit(120)
        cluster.wait_until_ready()
    with privmm.LocalCluster(data_directory="cluster") as cluster:
        assert [worker.should_serve for worker in cluster.workers] == [False, False, True, True, True]
        check_product(cluster.connect())


def test_cluster_opens_after_its_operator_is_revoked(run_cli):
    with privmm.LocalCluster(0, 1, data_directory="cluster") as cluster:
        cluster.connect().upload([[1]], name="kept")
        alice = enroll_node(run_cli, cluster, "client", "alice", "--role", "operator")
        run_cli("credential", "revoke", "client", "operator", "-d", "cluster", "--profile", alice)
    for _ in range(2):
        with privmm.LocalCluster(data_directory="cluster") as cluster:
            assert [matrix.name for matrix in cluster.connect().list_matrices()] == ["kept"]
            assert "revoked" in run_cli("cluster", "policy", "-d", "cluster", exit_code=1).stderr
    assert len(list(Path("cluster/clients").iterdir())) == 3


def test_cluster_opens_after_a_retirement_through_the_client():
    with start_cluster(0, 1, coordinators=4, data_directory="cluster") as cluster:
        client = cluster.connect()
        client.upload([[1]], name="kept")
        client.retire_coordinator("coordinator-3")
        wait_until(lambda: client.get_retirement_status("coordinator-3").can_stop)
        client.erase_coordinator("coordinator-3")
        wait_until(lambda: client.get_retirement_status("coordinator-3").erasure_state == "finished")
    with privmm.LocalCluster(data_directory="cluster") as cluster:
        assert [matrix.name for matrix in cluster.connect().list_matrices()] == ["kept"]
        assert not list(cluster.coordinators[3].directory.glob("*/*key.pem"))


def test_down_stops_a_cluster_that_is_starting(run_cli, start_cli):
    """The start never ends, because the coordinator's log is a FIFO without a reader."""
    run_cli("cluster", "init", "-d", "cluster", "--workers", 3)
    Path("cluster/logs").mkdir()
    subprocess.run(["mkfifo", "cluster/logs/coordinator-0.log"], check=True)
    process = start_cli("cluster", "up", "-d", "cluster", stderr=subprocess.PIPE)
    wait_until(Path("cluster/logs/fork-server.log").exists)
    processes = list_process_tree(process.pid)
    try:
        assert "has stopped" in run_cli("cluster", "down", "-d", "cluster").stdout
        assert process.wait(120) == 1 and "before it was ready" in process.stderr.read()
        wait_until(lambda: not any(map(is_alive, processes)))
    finally:
        for item in filter(is_alive, processes):
            item.kill()


def test_down_fails_for_a_directory_of_a_local_cluster_object(run_cli, monkeypatch):
    monkeypatch.setattr(background, "PID_FILE_TIMEOUT_S", 0)
    with privmm.LocalCluster(0, 1, data_directory="cluster"):
        assert "LocalCluster" in run_cli("cluster", "down", "-d", "cluster", exit_code=1).stderr
    assert "No cluster is running" in run_cli("cluster", "down", "-d", "cluster").stdout


def test_reopens_after_the_erasure_of_a_killed_coordinator_was_requested():
    with privmm.LocalCluster(0, 1, 4, "cluster", shards_per_coordinator=1) as cluster:
        client, coordinator = cluster.connect(), cluster.coordinators[3]
        coordinator.kill()
        client.retire_coordinator(coordinator.name)
        wait_until(lambda: client.get_retirement_status(coordinator.name).can_stop)
        client.erase_coordinator(coordinator.name)
    with privmm.LocalCluster(data_directory="cluster") as cluster:
        cluster.connect().upload([[1]])
        wait_until(lambda: not (coordinator.config.credential_directory / "key.pem").exists())
