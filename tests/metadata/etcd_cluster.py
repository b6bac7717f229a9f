"""Coordinator processes that host etcd members, and the faults that tests inject into them."""

import asyncio
import contextlib
import functools
import mmap
import os
import re
import shutil
import signal
import socket
import struct
import sys
from pathlib import Path

import psutil

from privmm.config import CoordinatorConfig, Endpoint, EtcdConfig, save_config
from privmm.deploy.coordinator import open_store
from privmm.deploy.credentials.authority import CertificateAuthority
from privmm.deploy.etcd.directory import get_client_url
from privmm.deploy.etcd.recovery import WaitingState, poll_peers
from privmm.deploy.ports import PortReserver
from privmm.metadata.access_state import COORDINATOR_FILE_NAME, AccessState, save_access_state
from privmm.metadata.catalog import Catalog
from privmm.metadata.etcd.gateway import EtcdError, EtcdGateway, RangeReply, Reply, StatusReply
from privmm.protocol.operations_api import Revocation
from tests.waiting import wait_until_async

HOST = "127.0.0.1"
PROXIED_HOST = "127.0.0.2"
TIMEOUT_S = 60


class Node:
    def __init__(self, config):
        self.config = config
        self.name = config.name
        self.client_url = get_client_url(config.endpoint)
        self.log_path = config.data_directory.with_suffix(".log")
        self.process = None

    async def start(self):
        config_path = self.config.data_directory.with_suffix(".toml")
        save_config(config_path, self.config)
        with self.log_path.open("ab") as log:
            self.process = await asyncio.create_subprocess_exec(
                sys.executable,
                Path(__file__).with_name("etcd_node.py"),
                config_path,
                stdout=asyncio.subprocess.PIPE,
                stderr=log,
                preexec_fn=os.setpgrp,
            )

    async def wait_until_ready(self, timeout_s=TIMEOUT_S):
        assert await asyncio.wait_for(self.process.stdout.readline(), timeout_s) == b"ready\n"

    def get_etcd_processes(self):
        return psutil.Process(self.process.pid).children()

    def send_signal(self, number):
        os.killpg(self.process.pid, number)

    async def kill(self):
        if self.process is not None and self.process.returncode is None:
            children = self.get_etcd_processes()
            self.send_signal(signal.SIGKILL)
            await self.process.wait()
            await wait_until_async(lambda: not any(map(is_running, children)))

    def wipe_disk(self):
        shutil.rmtree(self.config.data_directory)

    def save_disk(self):
        self.send_signal(signal.SIGSTOP)
        shutil.copytree(self.config.data_directory, self.config.data_directory.with_suffix(".old"))
        self.send_signal(signal.SIGCONT)

    def restore_disk(self):
        self.wipe_disk()
        self.config.data_directory.with_suffix(".old").rename(self.config.data_directory)


def is_running(process):
    try:
        return process.status() != psutil.STATUS_ZOMBIE or process.num_threads() > 1
    except psutil.NoSuchProcess:
        return False


def is_socket_owner(process, local, remote):
    """Look one socket up through sock_diag(7). A scan of /proc/net/tcp can stall the proxies for seconds."""
    addresses = [socket.inet_aton(host) for host, _ in (local, remote)]
    socket_id = struct.pack("!HH16s16sIq", local[1], remote[1], *addresses, 0, -1)
    header = struct.pack("=IHHIIBBxxi", 72, 20, 1, 0, 0, socket.AF_INET, socket.IPPROTO_TCP, -1)
    with socket.socket(socket.AF_NETLINK, socket.SOCK_DGRAM, 4) as netlink:
        netlink.send(header + socket_id)
        reply = netlink.recv(4096)
    if struct.unpack_from("=H", reply, 4) != (20,):  # The socket has been closed.
        return False
    link = f"socket:[{struct.unpack_from('=I', reply, 84)[0]}]"
    for path in Path(f"/proc/{process.pid}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            if os.readlink(path) == link:
                return True
    return False


def save_revoked_names(cluster, names):
    revocations = [Revocation(f"a{index}", "etcd", name) for index, name in enumerate(names)]
    save_access_state(
        cluster.credential_directory / COORDINATOR_FILE_NAME, AccessState(revocations=revocations)
    )


async def flip_database_bits(gateway, url, database_path, pattern):
    """Flip the lowest bit of the byte after each match of `pattern`, in the running member at `url`."""
    await gateway.post(url, "maintenance/hash", {}, Reply, TIMEOUT_S)  # It commits the database.
    with database_path.open("r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
        offsets = [match.end() for match in re.finditer(pattern, mapping[:])]
        assert offsets
        for offset in offsets:
            mapping[offset] ^= 1


async def flip_revision_bit(gateway, url, database_path, key):
    """Write `key`, and return its revision. The member at `url` then stores that revision XOR 1."""
    # etcd serves the first row of its last batch from memory, also after the commit.
    request = {
        "success": [{"request_put": {"key": item, "value": bytes(2000)}} for item in (b"data/filler", key)]
    }
    revision = (await gateway.post(url, "kv/txn", request, Reply, TIMEOUT_S)).header.revision
    await flip_database_bits(gateway, url, database_path, key + rb"\x10[\x80-\xff]*[\x00-\x7f]\x18")

    async def is_flip_visible():
        stored = await gateway.post(url, "kv/range", {"key": key}, RangeReply, TIMEOUT_S)
        return stored.kvs[0].mod_revision != revision

    await wait_until_async(is_flip_visible)
    return revision


class EtcdCluster:
    """With `is_proxied`, members listen behind proxies that drop the peer traffic of `isolated_node`."""

    def __init__(self, directory, member_count=3, is_proxied=False):
        self.directory = directory
        self.bind_host = PROXIED_HOST if is_proxied else HOST
        self.credential_directory = directory / "credential"
        authority = CertificateAuthority.create(directory / "authority")
        authority.issue(self.credential_directory, "etcd", "member", [HOST])
        self.ports = PortReserver()
        self.members = {f"node-{index}": self.allocate_endpoint() for index in range(member_count)}
        self.nodes = [Node(self.create_config(name, self.members)) for name in self.members]
        self.isolated_node = None
        self.stack = contextlib.AsyncExitStack()

    def allocate_endpoint(self):
        """Return an endpoint whose three ports stay reserved until the cluster ends."""
        return Endpoint(HOST, self.ports.reserve_ports(3))

    def create_config(self, name, members, external_urls=()):
        return CoordinatorConfig(
            name=name,
            endpoint=members.get(name) or self.allocate_endpoint(),
            bind_host=self.bind_host,
            credential_directory=self.credential_directory,
            data_directory=self.directory / name,
            collusion_threshold=1,
            etcd=EtcdConfig(
                credential_directory=self.credential_directory,
                members=members,
                external_urls=list(external_urls),
            ),
        )

    async def __aenter__(self):
        self.gateway = EtcdGateway(self.credential_directory)
        if self.bind_host == PROXIED_HOST:
            for node in self.nodes:
                for port in (node.config.endpoint.etcd_client_port, node.config.endpoint.etcd_peer_port):
                    self.stack.callback((await asyncio.start_server(self.forward_stream, HOST, port)).close)
        return self

    async def __aexit__(self, *_):
        await self.stack.aclose()
        await self.gateway.close()
        for node in self.nodes:
            await node.kill()
            if node.log_path.exists():
                print(node.name, node.log_path.read_text(), sep="\n")
            shutil.rmtree(node.config.data_directory, ignore_errors=True)
        self.ports.close()

    async def start_nodes(self, nodes=None):
        for node in nodes or self.nodes:
            await node.start()
        for node in nodes or self.nodes:
            await node.wait_until_ready()

    async def open_store(self, name="observer"):
        return await self.stack.enter_async_context(open_store(self.create_config(name, self.members)))

    async def open_catalog(self, name="observer"):
        catalog = Catalog(await self.open_store(name))
        await catalog.start()
        self.stack.push_async_callback(catalog.close)
        return catalog

    async def get_voter_ids(self, node):
        members = await self.gateway.list_members(node.client_url)
        return {member.name: member.id for member in members if not member.is_learner}

    async def sort_by_leadership(self):
        """Return the nodes, with etcd's leader first."""
        while True:
            for node in self.nodes:
                with contextlib.suppress(EtcdError):
                    status = await self.gateway.post(node.client_url, "maintenance/status", {}, StatusReply)
                    if status.leader == status.header.member_id:
                        return sorted(self.nodes, key=lambda other: other is not node)

    async def wait_until_waiting(self, node):
        async def is_waiting():
            states = await poll_peers(self.gateway, {node.name: node.client_url})
            return isinstance(states[node.name], WaitingState)

        await wait_until_async(is_waiting)

    async def isolate_node(self, node):
        [self.isolated_process] = await asyncio.to_thread(node.get_etcd_processes)
        self.isolated_node = node

    async def forward_stream(self, reader, writer):
        port, source = writer.get_extra_info("sockname")[1], writer.get_extra_info("peername")
        is_peer_port = any(node.config.endpoint.etcd_peer_port == port for node in self.nodes)

        @functools.cache
        def is_isolated():
            is_target = port == self.isolated_node.config.endpoint.etcd_peer_port
            return is_target or is_socket_owner(self.isolated_process, source, (HOST, port))

        async def copy_bytes(source_reader, target_writer):
            with contextlib.closing(target_writer):
                while data := await source_reader.read(1 << 16):
                    if not (is_peer_port and self.isolated_node and is_isolated()):
                        target_writer.write(data)

        with contextlib.suppress(OSError, asyncio.CancelledError), contextlib.closing(writer):
            target_reader, target_writer = await asyncio.open_connection(PROXIED_HOST, port)
            await asyncio.gather(
                copy_bytes(reader, target_writer), copy_bytes(target_reader, writer), return_exceptions=True
            )
