"""A failover needs no handshake of a worker, so its duration does not grow with an accept queue."""

import psutil

from tests.cluster.support import find_leader, patch_nodes, run_job, start_cluster
from tests.waiting import wait_until

BLOCK_HANDSHAKES = """
import asyncio
from pathlib import Path
from privmm.worker import connector

async def open_unless_blocked(*arguments, open_connection=connector.open_tls_connection):
    while Path(__file__).with_name("blocked").exists():
        await asyncio.sleep(0.1)
    return await open_connection(*arguments)

def record_connection(self, connection, add_connection=connector.Connector.add_connection):
    add_connection(self, connection)
    Path(__file__).with_name(f"port-{connection.transport.get_extra_info('sockname')[1]}").touch()

connector.open_tls_connection, connector.Connector.add_connection = open_unless_blocked, record_connection
"""


def test_jobs_run_after_a_failover_while_workers_complete_no_handshake(tmp_path, monkeypatch):
    def count_tls_connections(worker):
        connections = psutil.Process(worker.pid).net_connections("tcp")
        return sum((tmp_path / f"port-{item.laddr.port}").exists() for item in connections)

    patch_nodes(monkeypatch, tmp_path, BLOCK_HANDSHAKES)
    with start_cluster(3, 1, coordinators=3, shards_per_coordinator=1) as cluster:
        client = cluster.connect()
        wait_until(lambda: all(count_tls_connections(worker) == 6 for worker in cluster.workers))
        (tmp_path / "blocked").touch()
        find_leader(cluster, client).kill()
        run_job(client, 0, (30, 20, 10))
