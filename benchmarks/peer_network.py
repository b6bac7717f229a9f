"""All-to-all pulls among worker processes: the memory and handshake of a connection, and CPU time per GB.

Each figure covers both ends. `--transport library` uses uvloop's TLS on the interpreter's OpenSSL, and
`--transport tcp` no TLS, which is the floor.
"""

import argparse
import asyncio
import ctypes
import json
import multiprocessing
import random
import socket
import sys
import tempfile
import time
from pathlib import Path

import msgspec
import numpy as np
import uvloop

from privmm.config import WorkerConfig
from privmm.deploy.credentials.authority import CertificateAuthority
from privmm.machine import raise_file_limit
from privmm.protocol.commands import Message
from privmm.protocol.connection import Connection
from privmm.protocol.identity import create_client_context, create_server_context
from privmm.protocol.peer_messages import DirectoryUpdate, PeerEntry
from privmm.runtime import keep_freed_buffers
from privmm.worker.meters import TrafficCostMeter
from privmm.worker.peers.connection import PeerConnection
from privmm.worker.peers.network import WorkerNetwork
from privmm.worker.peers.roles import PeerRole

HOST = "127.0.0.1"
PULLS_IN_FLIGHT = 16


class Pull(Message, frozen=True):
    size_bytes: int


class Reply(Message, frozen=True):
    pass


class PullConnection(PeerConnection):
    decoder = msgspec.msgpack.Decoder(Pull | Reply)


class Network(WorkerNetwork):
    def create_connection(self):
        return PullConnection()


class Puller(PeerRole):
    message_types = (Pull, Reply)

    def __init__(self, send, size_bytes):
        self.send, self._data, self._replies = send, np.ones(size_bytes, np.uint8), {}

    async def pull_from_all(self, peers, size_bytes, concurrency):
        async def pull():
            for peer in remaining_peers:
                self._replies[peer] = asyncio.get_running_loop().create_future()
                self.send(peer, Pull(size_bytes))
                assert await self._replies[peer] == size_bytes

        remaining_peers = iter(random.sample(peers, len(peers)))
        await asyncio.gather(*(pull() for _ in range(concurrency)))

    def begin_peer_payload(self, peer, message, size_bytes):
        return np.empty(size_bytes, np.uint8).data

    def receive_from_peer(self, peer, message, payload):
        if isinstance(message, Pull):
            self.send(peer, Reply(), self._data[: message.size_bytes].data)
        else:
            self._replies[peer].set_result(payload.nbytes)

    def handle_peer_loss(self, peer):
        if peer in self._replies and not self._replies[peer].done():
            self._replies[peer].set_exception(ConnectionError(peer.name))


class PlainConnection(Connection):
    staging_bytes = PeerConnection.staging_bytes

    def __init__(self, puller):
        super().__init__(PullConnection.decoder)
        self._puller = puller

    def begin_payload(self, message, size_bytes):
        return self._puller.begin_peer_payload(self, message, size_bytes)

    def receive_message(self, message, payload):
        self._puller.receive_from_peer(self, message, payload)

    def send(self, message, payload=None):
        self.send_message(message) if payload is None else self.send_payload(message, payload)


class MallocInfo(ctypes.Structure):
    _fields_ = (("counts", ctypes.c_size_t * 10),)


def get_heap_bytes():
    """Return what is allocated, from glibc's mallinfo2 (hblkhd and uordblks) and 64 bytes for each object."""
    mallinfo2 = ctypes.CDLL(None).mallinfo2
    mallinfo2.restype = MallocInfo
    counts = mallinfo2().counts
    return counts[4] + counts[7] + 64 * sys.getallocatedblocks()


def read_usage():
    socket_count = sum(path.is_socket() for path in Path("/proc/self/fd").iterdir())
    return np.array([time.process_time(), get_heap_bytes(), socket_count])


async def run_peer(index, directory, options, pipe):
    loop, credential_directory = asyncio.get_running_loop(), directory / str(index)

    async def exchange(value):
        pipe.send(value)
        return await asyncio.to_thread(pipe.recv)

    async def measure(connect):
        await exchange(read_usage())
        peers = await connect()
        await puller.pull_from_all(peers, 1, len(peers))
        await exchange(None)
        await exchange(read_usage())
        for _ in range(options.rounds):
            await puller.pull_from_all(peers, options.size_bytes, PULLS_IN_FLIGHT)
        await exchange(None)
        await exchange(read_usage())

    if options.transport == "privmm":
        config = WorkerConfig(
            credential_directory=credential_directory,
            coordinators=[],
            cache_directory=directory,
            peer_port=0,
            peer_host=HOST,
        )
        network = Network(config, {}, TrafficCostMeter())
        network.add_role(puller := Puller(network.send_to_peer, options.size_bytes))
        network.permits_loopback = lambda: True
        entries = await exchange(PeerEntry(index, network.peer, (HOST, network.endpoint.port)))
        network.receive_from_shard("shard", DirectoryUpdate(entries, []), None)
        async with network.serve():
            await measure(lambda: asyncio.sleep(0, [e.peer for e in entries if e.peer != network.peer]))
        return

    puller, has_tls = Puller(PlainConnection.send, options.size_bytes), options.transport == "library"
    server_context = create_server_context(directory / "server") if has_tls else None
    client_context = create_client_context(credential_directory) if has_tls else None
    listener = socket.create_server((HOST, 0), backlog=4096)
    await loop.create_server(lambda: PlainConnection(puller), sock=listener, ssl=server_context, backlog=4096)
    ports = await exchange(listener.getsockname()[1])

    async def connect():
        return [
            (await loop.create_connection(lambda: PlainConnection(puller), HOST, port, ssl=client_context))[1]
            for port in ports[index + 1 :] + ports[:index]
        ]

    await measure(connect)


def measure_network(directory, options):
    authority, pipes = CertificateAuthority.create(directory / "authority"), []
    authority.issue(directory / "server", "coordinator", "server", hosts=[HOST])
    for index in range(options.workers):
        authority.issue(directory / str(index), "worker", f"worker-{index}", point=index + 1)
        pipe, child_pipe = multiprocessing.Pipe()
        multiprocessing.get_context("fork").Process(
            target=lambda *arguments: uvloop.run(run_peer(*arguments)),
            args=(index, directory, options, child_pipe),
            daemon=True,
        ).start()
        child_pipe.close()
        pipes.append(pipe)

    def gather(is_shared=False):
        values = [pipe.recv() for pipe in pipes]
        for pipe in pipes:
            pipe.send(values if is_shared else None)
        return values, time.monotonic()

    gather(is_shared=True)
    (idle, started_at), _, (connected, connected_at), _, (loaded, _) = (gather() for _ in range(5))
    idle, connected, loaded = (np.sum(values, axis=0) for values in (idle, connected, loaded))
    connection_count = (connected - idle)[2] / 2
    gigabytes = options.workers * (options.workers - 1) * options.rounds * options.size_bytes / 1e9
    return {
        "connection_count": connection_count,
        "connect_s": connected_at - started_at,
        "handshake_cpu_ms": 1e3 * (connected - idle)[0] / connection_count,
        "new_connection_kb": (connected - idle)[1] / connection_count / 1e3,
        "used_connection_kb": (loaded - idle)[1] / connection_count / 1e3,
        "cpu_s_per_gb": (loaded - connected)[0] / gigabytes,
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, default=60)
    parser.add_argument("--size-bytes", type=int, default=750_000)
    parser.add_argument("--rounds", type=int, default=2)
    parser.add_argument("--transport", choices=["privmm", "library", "tcp"], default="privmm")
    options = parser.parse_args()
    raise_file_limit()
    keep_freed_buffers()
    with tempfile.TemporaryDirectory() as directory:
        figures = measure_network(Path(directory), options)
    print(json.dumps({name: round(value, 2) for name, value in figures.items()}))


if __name__ == "__main__":
    main()
