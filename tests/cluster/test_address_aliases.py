"""A worker whose configuration names a coordinator by another address than the announced one."""

import time

import psutil

from privmm.config import update_config
from tests.cluster.support import run_job, start_cluster


def list_local_ports(pid, remote_port, duration_s):
    ports, deadline = set(), time.monotonic() + duration_s
    while time.monotonic() < deadline:
        connections = psutil.Process(pid).net_connections()
        ports |= {item.laddr.port for item in connections if item.raddr and item.raddr.port == remote_port}
        time.sleep(0.02)
    return ports


def test_a_worker_keeps_one_connection_to_a_shard_with_two_addresses():
    with start_cluster(3, 1) as cluster, cluster.connect() as client:
        endpoint, worker = cluster.coordinators[0].config.endpoint, cluster.workers[0]
        assert endpoint.host != "localhost"
        worker.kill()
        update_config(worker.config_path, {"coordinators": [{"host": "localhost", "port": endpoint.port}]})
        worker.start()
        cluster.wait_until_ready()
        run_job(client, 0, (7, 33, 5))  # It needs all three workers.
        assert len(list_local_ports(worker.pid, endpoint.get_worker_port(0), 4)) == 1
