"""Checks of whether a local cluster's nodes serve."""

import socket
from collections.abc import Sequence

from privmm.client import Client
from privmm.config import CoordinatorConfig
from privmm.deploy.local.nodes import Node
from privmm.errors import ClusterUnavailableError


def is_listening(config: CoordinatorConfig) -> bool:
    """Return whether the API and every shard accept TCP connections."""
    endpoint = config.endpoint
    try:
        for port in (endpoint.port, *map(endpoint.get_worker_port, range(config.shard_count))):
            socket.create_connection((endpoint.host, port), timeout=1.0).close()
    except OSError:
        return False
    return True


def find_unready_cause(client: Client, coordinators: Sequence[Node], workers: Sequence[Node]) -> str | None:
    """Return what the cluster still waits for, or None."""
    try:
        status = client.get_cluster_status()
        states = {info.name: info.state for info in client.list_workers()}
    except ClusterUnavailableError as error:
        return str(error)
    reports = {info.name: info for info in status.coordinators if info.is_reachable}
    expected_names = [
        worker.name for worker in workers if worker.should_serve and states.get(worker.name) != "excluded"
    ]
    for coordinator in coordinators:
        if not coordinator.should_serve:
            continue
        if coordinator.name not in reports:
            return f"{coordinator.name} is not registered"
        if coordinator.name in status.replication.unavailable_etcd_members:
            return f"the etcd member of {coordinator.name} has not joined"
        if (connected_count := reports[coordinator.name].min_shard_worker_count) < len(expected_names):
            return f"a shard of {coordinator.name} sees {connected_count} of {len(expected_names)} workers"
    if status.is_restoring:  # Only a running cluster can finish its restore.
        return None
    return next((f"{name} is not connected" for name in expected_names if states.get(name) != "active"), None)
