import os
import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import psutil
import pytest

from privmm import ClusterUnavailableError, InvalidInputError, LocalCluster, PrivmmError
from privmm.protocol.identity import load_identity
from privmm.testing import WorkerProfile
from tests.deploy.helpers import check_product, create_factors, get_worker_states, is_alive, list_process_tree
from tests.waiting import wait_until

# It has no __main__ guard, and its forked child keeps a copy of every descriptor.
PARENT_SCRIPT = """
import os, sys, privmm
cluster = privmm.LocalCluster(workers=3, coordinators=3, shards_per_coordinator=1)
for node in (cluster.workers[0], cluster.coordinators[0]):
    node.pause()
if os.fork() == 0:
    sys.stdin.read()
    os._exit(0)
print(cluster.workers[0].pid, cluster.data_directory, flush=True)
sys.stdin.read()
"""


@pytest.fixture(scope="module")
def cluster():
    """It starts in a thread that then ends, which must not end the nodes."""
    with ThreadPoolExecutor(1) as executor:
        started = executor.submit(LocalCluster, 4, 1, 3, shards_per_coordinator=1).result()
    with started:
        yield started
        processes = list_process_tree(psutil.Process(started.workers[0].pid).ppid())
    assert not any(map(is_alive, processes))
    assert not started.data_directory.exists()
    with pytest.raises(ClusterUnavailableError, match="closed"):
        started.workers[0].restart()


def test_cluster_is_ready_on_return(cluster):
    client = cluster.connect()
    assert [info.connected_worker_count for info in client.get_cluster_status().coordinators] == [4, 4, 4]
    assert get_worker_states(client) == {worker.name: "active" for worker in cluster.workers}
    check_product(client)


def test_nodes_share_a_session_and_workers_yield_the_cpu(cluster):
    nodes = [*cluster.coordinators, *cluster.workers]
    assert [os.getpgid(node.pid) for node in nodes] == [node.pid for node in nodes]
    assert len({os.getsid(node.pid) for node in nodes} - {os.getsid(0)}) == 1
    assert {psutil.Process(node.pid).nice() for node in cluster.workers} == {19}
    assert {psutil.Process(node.pid).nice() for node in cluster.coordinators} == {psutil.Process().nice()}


def test_listeners_bind_to_loopback(cluster):
    processes = [process for node in cluster.coordinators for process in list_process_tree(node.pid)]
    sockets = [item for process in processes for item in process.net_connections()]
    assert {item.laddr.ip for item in sockets if item.status == psutil.CONN_LISTEN} == {"127.0.0.1"}


def test_pause_and_kill_cover_shards_and_etcd(cluster):
    node = cluster.coordinators[1]
    processes = list_process_tree(node.pid)
    assert len(processes) == 4 and "etcd" in [process.name() for process in processes]
    node.pause()
    wait_until(lambda: all(process.status() == psutil.STATUS_STOPPED for process in processes))
    node.resume()
    wait_until(lambda: all(process.status() != psutil.STATUS_STOPPED for process in processes))
    node.pause()
    node.kill()
    assert not any(map(is_alive, processes))
    assert node.get_exit_code() == -signal.SIGKILL
    check_product(cluster.connect())
    (node.config.data_directory / "marker").touch()
    node.restart(wipe=True)
    cluster.wait_until_ready()
    assert not (node.config.data_directory / "marker").exists()


def test_wiped_worker_keeps_its_identity(cluster):
    worker = cluster.workers[1]
    identity, old_pid = load_identity(worker.config.credential_directory), worker.pid
    (worker.config.cache_directory / "marker").touch()
    worker.terminate()
    assert worker.wait_for_exit(120) == 0
    worker.restart(wipe=True)
    cluster.wait_until_ready()
    assert worker.pid != old_pid and load_identity(worker.config.credential_directory) == identity
    assert not (worker.config.cache_directory / "marker").exists()


def test_added_nodes_serve_and_a_new_profile_takes_effect(cluster):
    client = cluster.connect()
    coordinator, worker = cluster.add_coordinator(), cluster.add_worker()
    counts = {info.name: info.connected_worker_count for info in client.get_cluster_status().coordinators}
    assert counts[coordinator.name] == len(cluster.workers) == 5
    worker.set_profile(WorkerProfile(behavior="random"))

    def is_excluded():
        check_product(client)
        return get_worker_states(client)[worker.name] == "excluded"

    wait_until(is_excluded)
    cluster.wait_until_ready()


def test_directory_is_locked_while_the_cluster_runs(cluster):
    with pytest.raises(InvalidInputError, match="another privmm process"):
        LocalCluster(data_directory=cluster.data_directory)


@pytest.mark.parametrize("coordinator_count", [1, 3])
def test_directory_reopens_with_its_matrices_jobs_and_exclusions(tmp_path, coordinator_count):
    a, b, expected = create_factors(1)
    with LocalCluster(4, 1, coordinator_count, tmp_path / "old", shards_per_coordinator=1) as cluster:
        client = cluster.connect()
        client.submit(client.upload(a, name="a"), client.upload(b, name="b"), job_id="job").result(120)
        client.exclude_worker("worker-3")
    directory = (tmp_path / "old").rename(tmp_path / "new")
    with pytest.raises(InvalidInputError, match="collusion_threshold=1, not 2"):
        LocalCluster(5, 2, data_directory=directory)
    with LocalCluster(data_directory=directory) as cluster:
        client = cluster.connect()
        assert (len(cluster.workers), len(cluster.coordinators)) == (4, coordinator_count)
        assert get_worker_states(client)["worker-3"] == "excluded"
        np.testing.assert_array_equal(client.get_job("job").result(120), expected)
        np.testing.assert_array_equal(client.submit("a", "b").result(120), expected)


def test_node_that_dies_at_start_is_reported_with_its_log(tmp_path):
    with LocalCluster(1, data_directory=tmp_path, shards_per_coordinator=1) as cluster:
        with pytest.raises(InvalidInputError, match="SQLite"):
            cluster.add_coordinator()
        (cluster.workers[0].config.credential_directory / "key.pem").write_text("damaged")
    with pytest.raises(ClusterUnavailableError, match=r"(?s)worker-0 exited with code 1.*key\.pem"):
        LocalCluster(data_directory=tmp_path)


@pytest.mark.parametrize("victim", ["parent", "fork server"])
def test_no_process_outlives_sigkill_while_nodes_are_paused(tmp_path, victim):
    (tmp_path / "script.py").write_text(PARENT_SCRIPT)
    command = [sys.executable, tmp_path / "script.py"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as parent:
        worker_pid, directory = parent.stdout.readline().split()
        processes = list_process_tree(psutil.Process(int(worker_pid)).ppid())
        assert len(processes) == 1 + 3 + 3 * 4
        (parent if victim == "parent" else processes[0]).kill()
        wait_until(lambda: not any(map(is_alive, processes)))
    assert not Path(directory).exists()


@pytest.mark.parametrize(
    "arguments",
    [
        {"workers": -1},
        {"workers": 2.5},
        {"workers": True},
        {"collusion_threshold": 0},
        {"collusion_threshold": 5000},
        {"coordinators": 0},
        {"shards_per_coordinator": "2"},
        {"sharing_lifetime_s": float("nan")},
        {"entropy_device": "/nonexistent/device"},
        {"worker_profiles": {6: WorkerProfile()}},
        {"worker_profiles": [WorkerProfile()]},
    ],
    ids=str,
)
def test_invalid_argument_is_refused_by_name(arguments):
    with pytest.raises(InvalidInputError, match=next(iter(arguments))):
        LocalCluster(**arguments)


def test_directory_with_other_files_is_left_unchanged(tmp_path):
    (tmp_path / "notes.txt").write_text("text")
    with pytest.raises(InvalidInputError, match="not empty"):
        LocalCluster(data_directory=tmp_path)
    assert [path.name for path in tmp_path.iterdir()] == ["notes.txt"]


def test_replicas_without_etcd_say_how_to_install_it(monkeypatch, tmp_path):
    monkeypatch.setenv("PATH", str(tmp_path))
    with pytest.raises(PrivmmError, match="apt-get install etcd-server"):
        LocalCluster(coordinators=3)


def test_cluster_is_not_ready_until_every_shard_sees_every_worker():
    with LocalCluster(3, 1, shards_per_coordinator=2) as cluster:
        shards = list_process_tree(cluster.coordinators[0].pid)[1:]
        [shard] = [
            process for process in shards if process.cmdline()[2:4] == ["privmm.coordinator.shard", "1"]
        ]
        shard.suspend()
        worker = cluster.add_worker(wait=False)
        client = cluster.connect()
        wait_until(lambda: get_worker_states(client).get(worker.name) == "active")
        with pytest.raises(ClusterUnavailableError, match="sees 3 of 4 workers"):
            cluster.wait_until_ready(timeout_s=0.5)
        shard.resume()
        cluster.wait_until_ready()
