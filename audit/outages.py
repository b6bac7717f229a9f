"""Outages of one coordinator or of one of its processes. Each lasts while its context is open."""

import contextlib
import signal
from collections.abc import Callable, Iterator, Sequence

import psutil

from audit.cluster import AuditCluster
from audit.network import OUTSIDE
from privmm.deploy.local.nodes import CoordinatorNode

Outage = Callable[[AuditCluster, CoordinatorNode], contextlib.AbstractContextManager[None]]


def find_children(node: CoordinatorNode, word: str) -> list[psutil.Process]:
    """Return the node's child processes whose first three arguments contain `word`."""
    children = []
    for child in psutil.Process(node.pid).children():
        with contextlib.suppress(psutil.NoSuchProcess):
            if any(argument.endswith(word) for argument in child.cmdline()[:3]):
                children.append(child)
    return children


@contextlib.contextmanager
def cut_links(cluster: AuditCluster, links: Sequence[tuple[str, str]]) -> Iterator[None]:
    with contextlib.ExitStack() as stack:
        for link in links:
            cluster.network.cut_link(*link)
            stack.callback(cluster.network.restore_link, *link)
        yield


def list_links(node: CoordinatorNode, hosts: Sequence[str]) -> list[tuple[str, str]]:
    return [link for host in hosts if host != node.name for link in ((node.name, host), (host, node.name))]


@contextlib.contextmanager
def _signal_child(node: CoordinatorNode, word: str, number: signal.Signals) -> Iterator[None]:
    """Its parent may replace a stopped child before the outage ends."""
    child = find_children(node, word)[0]
    child.send_signal(number)
    try:
        yield
    finally:
        with contextlib.suppress(psutil.NoSuchProcess):
            child.resume()


@contextlib.contextmanager
def _kill_coordinator(cluster: AuditCluster, node: CoordinatorNode) -> Iterator[None]:
    node.kill(wait=False)
    try:
        yield
    finally:
        node.restart()


@contextlib.contextmanager
def _pause_coordinator(cluster: AuditCluster, node: CoordinatorNode) -> Iterator[None]:
    node.pause()
    try:
        yield
    finally:
        node.resume()


OUTAGES: dict[str, Outage] = {
    "kill_coordinator": _kill_coordinator,
    "pause_coordinator": _pause_coordinator,
    "isolate_coordinator": lambda cluster, node: cut_links(
        cluster,
        list_links(node, [OUTSIDE, *cluster.worker_hosts, *(peer.name for peer in cluster.coordinators)]),
    ),
    "isolate_from_workers": lambda cluster, node: cut_links(cluster, list_links(node, cluster.worker_hosts)),
    "isolate_from_peers": lambda cluster, node: cut_links(
        cluster, list_links(node, [peer.name for peer in cluster.coordinators])
    ),
    "kill_shard": lambda _, node: _signal_child(node, ".shard", signal.SIGKILL),
    "pause_shard": lambda _, node: _signal_child(node, ".shard", signal.SIGSTOP),
    "kill_scheduler": lambda _, node: _signal_child(node, ".scheduler", signal.SIGKILL),
    "pause_scheduler": lambda _, node: _signal_child(node, ".scheduler", signal.SIGSTOP),
}
