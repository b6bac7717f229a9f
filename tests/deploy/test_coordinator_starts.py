"""A coordinator that must not start, or never does, costs the others nothing."""

import subprocess
import sys
from pathlib import Path

import privmm
from privmm.config import Endpoint
from privmm.deploy.deployment import Deployment
from tests.waiting import wait_until


def test_refused_etcd_host_does_not_become_a_voter():
    with privmm.LocalCluster(0, 1, 3, shards_per_coordinator=1) as cluster:
        client = cluster.connect()
        client.set_policy(collusion_threshold=2)
        cluster.coordinators[0].kill()
        refused = cluster.add_coordinator(hosts_etcd=True, wait=False)
        assert refused.wait_for_exit(120) == 1
        assert "disagrees" in refused.log_path.read_text()
        assert "etcd_member_joined" not in refused.log_path.read_text()
        assert client.upload([[1]]) in client.list_matrices()


def test_coordinator_that_never_started_can_be_retired(run_cli):
    with privmm.LocalCluster(0, 1, 3, shards_per_coordinator=1) as cluster:
        directory = cluster.data_directory
        endpoint = Endpoint("127.0.0.1", cluster._ports.reserve_ports(3))
        Deployment.load(directory).add_coordinator("absent", endpoint, hosts_etcd=True)
        assert (
            "erase or destroy that disk" in run_cli("coordinator", "retire", "absent", "-d", directory).stdout
        )
        assert "absent" not in Deployment.load(directory).settings.etcd_members
        assert (
            "no live coordinator"
            in run_cli("coordinator", "retire", "typo", "-d", directory, exit_code=1).stderr
        )


def test_second_process_on_one_data_directory_exits():
    with privmm.LocalCluster(0, 1, 3, shards_per_coordinator=1) as cluster:
        node = cluster.coordinators[0]
        command = [sys.executable, "-m", "privmm", "coordinator", "run", "--config", node.config_path]
        second = subprocess.run(command, capture_output=True, text=True, timeout=120)
        assert (second.returncode, "another privmm process uses" in second.stderr) == (1, True)
        wait_until(lambda: cluster.connect().get_cluster_status().replication.is_healthy)


def test_truncated_list_revokes_no_worker_that_an_empty_store_has_yet_to_see(run_cli):
    with privmm.LocalCluster(3, 1) as cluster:
        for worker in cluster.workers:
            worker.pause()
        cluster.coordinators[0].restart(wipe=True)
        cluster.wait_until_ready()
        Path("names").write_text("worker-0")
        arguments = "worker", "reconcile", "names", "--grace-s", 0, "-d", cluster.data_directory
        assert "no worker is connected" in run_cli(*arguments, exit_code=1).stderr
