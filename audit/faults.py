"""Faults of coordinators, one at a time. Each method injects a fault, holds it and removes it."""

import contextlib
import os
import random
import signal
import time
from typing import Any, NamedTuple

import msgspec
import psutil

from audit import disks
from audit.cluster import AuditCluster
from audit.load import Load
from audit.network import OUTSIDE
from audit.observer import fetch_path
from audit.outages import cut_links, find_children
from audit.recovery import RecoveryMonitor
from audit.session import LONG_DEADLINE_S
from audit.worker_faults import WorkerFaults
from privmm import Client
from privmm.deploy.local.nodes import CoordinatorNode
from privmm.protocol.identity import create_client_context

_DURATIONS_S = (0.0, 0.5, 1.5, 3.0, 6.0, 12.0)
"""On both sides of etcd's election timeout (1 s), the lease (4 s) and repair_delay_s (10 s)."""
_DURATION_WEIGHTS = (2, 3, 3, 3, 3, 1)
_FLIPPED_CHUNK_COUNT = 16
_CHUNK_WAIT_S = 3.0


class ScheduledFault(NamedTuple):
    position: int
    name: str
    min_duration_s: float
    max_duration_s: float


class Fault:
    """One fault's choices come from its own generator, so they do not depend on earlier timing."""

    def __init__(
        self,
        cluster: AuditCluster,
        load: Load,
        monitor: RecoveryMonitor,
        workers: WorkerFaults,
        entry: ScheduledFault,
    ) -> None:
        self._cluster, self._load, self._monitor, self._workers = cluster, load, monitor, workers
        self._index, self._min_duration_s = entry.position, entry.min_duration_s
        self._random = random.Random(f"{load.options.seed}/fault/{entry.position}")
        self._node = self._random.choice(cluster.coordinators)
        [duration_s] = self._random.choices(_DURATIONS_S, _DURATION_WEIGHTS)
        self._duration_s = max(entry.min_duration_s, min(duration_s, entry.max_duration_s))
        self._max_duration_s = entry.max_duration_s
        self.details: dict[str, Any] = {"coordinator": self._node.name, "duration_s": self._duration_s}

    def kill_coordinator(self) -> None:
        self._node.kill()
        if self._random.random() < 0.5:
            disks.copy_directory(self._node.directory / "data", disks.get_snapshot_path(self._node))
        self._restart_node("intact")

    def kill_shard(self) -> None:
        self._random.choice(find_children(self._node, ".shard")).kill()
        time.sleep(min(self._duration_s, 1.0))

    def kill_etcd(self) -> None:
        self._monitor.wait_until(lambda: bool(find_children(self._node, "etcd")), "an etcd child")
        for child in find_children(self._node, "etcd"):
            with contextlib.suppress(psutil.NoSuchProcess):
                child.kill()
        time.sleep(min(self._duration_s, 1.0))

    def pause_coordinator(self) -> None:
        self._node.pause()
        time.sleep(self._duration_s + 0.5)
        self._node.resume()

    def partition_both_ways(self) -> None:
        self._partition_node("inbound", "outbound")

    def partition_one_way(self) -> None:
        self._partition_node(self._random.choice(["inbound", "outbound"]))

    def restart_with_old_disk(self) -> None:
        self._crash_with_disk("old")

    def restart_with_empty_disk(self) -> None:
        self._crash_with_disk("empty")

    def flip_bits(self) -> None:
        """Corrupt chunks under the load, and then request each, so that none stays corrupt unnoticed."""
        paths = disks.list_chunk_paths(self._node)
        paths = self._random.sample(paths, min(len(paths), _FLIPPED_CHUNK_COUNT))
        contents = {path.name: content for path in paths if (content := disks.flip_bit(path, self._random))}
        time.sleep(min(self._duration_s, 3.0))
        context = create_client_context(self._monitor.client.config.credential_directory)
        endpoint, timeout_s = self._node.config.endpoint, self._load.options.timeout_s
        self.details["flipped_count"] = len(contents)
        self.details["served_corrupt_ids"] = [
            name
            for name, content in contents.items()
            if fetch_path(context, endpoint.host, endpoint.get_data_port(0), f"/chunks/{name}", timeout_s)
            == content
        ]

    def fill_disk(self) -> None:
        """With 4 MiB free only chunks are refused. With none, etcd's writes fail too."""
        free_bytes = self.details["free_bytes"] = self._random.choice([0, 4 << 20])
        with disks.shrink_disk(self._node) as path:
            deadline = time.monotonic() + self._duration_s + 1.0
            while time.monotonic() < deadline:
                disks.fill_disk(path, free_bytes)  # Repeated, because collection frees space.
                time.sleep(0.02)

    def crash_after_acknowledgement(self) -> None:
        """Kill the coordinator that has just acknowledged an upload or a job."""
        call, disk = self._random.choice(["upload", "submit"]), self._random.choice(["intact", "empty"])
        self.details["call"] = call
        config = msgspec.structs.replace(
            self._monitor.client.config, coordinators=[self._node.config.endpoint]
        )
        with Client(config, retry_timeout_s=min(30.0, self._load.options.timeout_s)) as client:
            session = self._load.create_session(client, f"fault{self._index}")
            a, b = session.upload_matrix((900, 700)), session.upload_matrix((700, 150))
            if call == "upload":
                self._node.kill(wait=False)
            job = session.submit_job(a, b, LONG_DEADLINE_S, session.create_job_id())
            self._crash_with_disk(disk)
            session.read_result(job.id)
            session.delete_job(job)
            for matrix in (a, b):
                session.delete_matrix(matrix)

    def crash_before_commit(self) -> None:
        """Stop the main process, which commits. Kill the node once a shard has written a result chunk."""
        node, deadline = self._node, time.monotonic() + _CHUNK_WAIT_S

        def has_open_stripe() -> bool:
            infos = self._monitor.client.get_cluster_status().coordinators
            return any(info.name == node.name and info.open_stripe_count for info in infos)

        self._monitor.wait_until(lambda: time.monotonic() > deadline or has_open_stripe(), "an open stripe")
        os.kill(node.pid, signal.SIGSTOP)
        old_paths, deadline = set(disks.list_chunk_paths(node)), time.monotonic() + _CHUNK_WAIT_S
        has_chunk = False
        while not has_chunk and time.monotonic() < deadline:
            time.sleep(0.002)
            new_paths = set(disks.list_chunk_paths(node)) - old_paths
            has_chunk = any(not path.name.startswith("m-") for path in new_paths)
        self.details["has_new_result_chunk"] = has_chunk
        self._crash_with_disk(self._random.choice(["intact", "empty"]))

    def restart_all(self) -> None:
        """A cold start in random order. One coordinator may have lost its disk."""
        nodes = self._random.sample(self._cluster.coordinators, len(self._cluster.coordinators))
        for node in nodes:
            node.kill(wait=False)
        for node in nodes:
            node.wait_for_exit()
        self._duration_s = self.details["duration_s"] = max(min(self._duration_s, 1.5), self._min_duration_s)
        for node in nodes:
            if node is self._node:
                self._restart_node(self._random.choice(["intact", "intact", "old", "empty"]))
            else:
                time.sleep(self._random.uniform(0, 1))
                node.start()

    def replace_coordinator(self) -> None:
        """Add a coordinator. Then retire an old one if the new one hosts etcd, and otherwise the new one."""
        hosts_etcd = self.details["hosts_etcd"] = self._random.random() < 0.7
        self._cluster.release_preserved_chunks()
        added = self._cluster.add_coordinator(hosts_etcd)
        self._monitor.wait_for_recovery()
        self._retire_node(self._node if hosts_etcd else added)

    def catch_liar(self) -> None:
        """No coordinator is faulty here, so the checker applies the one-second limit."""
        name = self.details["worker"] = self._workers.reinstate_liar(self._monitor.client, self._random)
        self._monitor.wait_for_exclusions([name])
        time.sleep(1.5)

    def _retire_node(self, node: CoordinatorNode) -> None:
        client = self._monitor.client

        def is_drained() -> bool:
            client.retire_coordinator(node.name)
            return node.name not in client.get_cluster_status().replication.chunks_by_holder

        self._monitor.wait_until(is_drained, f"the drain of {node.name}")
        node.terminate()
        node.wait_for_exit(self._load.options.timeout_s)
        self._cluster.remove_coordinator(node)

    def _partition_node(self, *directions: str) -> None:
        name, outside = self._node.name, [OUTSIDE, *self._cluster.worker_hosts]
        peers = [node.name for node in self._cluster.coordinators if node is not self._node]
        others = self._random.choice(
            [[*peers, *outside], peers, peers, [self._random.choice(peers)], outside]
        )
        links = [(name, host) if way == "outbound" else (host, name) for host in others for way in directions]
        self.details["links"] = links
        with cut_links(self._cluster, links):
            time.sleep(self._duration_s + 1.0)

    def _crash_with_disk(self, disk: str) -> None:
        self._node.kill()
        self._restart_node(disk)

    def _restart_node(self, disk: str) -> None:
        self.details["disk"] = disk
        time.sleep(self._duration_s)
        if disk == "old":
            disks.copy_directory(disks.get_snapshot_path(self._node), self._node.directory / "data")
        self._node.restart(wipe=disk == "empty")
