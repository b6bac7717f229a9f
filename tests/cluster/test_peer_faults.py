"""Peer paths on real processes, with dishonest peers, unreachable ones, and garbage on the peer ports."""

import asyncio
import contextlib
import random
import socket

import msgspec
import pytest
from msgspec import inspect
from OpenSSL import SSL

from privmm.config import save_config
from privmm.protocol import messages
from privmm.protocol.collecting_messages import Part
from privmm.protocol.connection import encode_frame
from privmm.protocol.dealing_messages import DealerTile, Subshares
from privmm.protocol.identity import load_identity
from privmm.protocol.peer_messages import MAX_PEER_PAYLOAD_BYTES
from privmm.protocol.tls_connection import TlsConnection
from privmm.protocol.tls_sockets import connect_to_any, start_transport
from privmm.testing import WorkerProfile
from privmm.testing.peers import ProfiledNetwork, load_peer_log
from privmm.testing.profile import load_trace
from privmm.testing.worker import ProfiledWorker
from tests.cluster.support import list_events, list_worker_names, run_job, set_profiles
from tests.protocol.test_tls_transport import Recorder
from tests.waiting import wait_until, wait_until_async

SHAPE = (1200, 400, 100)
NUMBERS = [0, 1, 2, 8, -1, 2**31, 2**63 - 1, 2**64 - 1]


@pytest.fixture
def client(cluster, client):
    """Afterwards no node has logged a traceback."""
    nodes = [*cluster.workers, *cluster.coordinators]
    offsets = [len(node.log_path.read_text()) for node in nodes]
    client.set_policy(data_path="peers")
    yield client
    client.set_policy(data_path="auto")
    for node, offset in zip(nodes, offsets, strict=True):
        assert [x[-1500:] for x in node.log_path.read_text()[offset:].splitlines() if "Traceback" in x] == []


@pytest.mark.parametrize("behavior", ["bad_dealer", "bad_collector", "silent_peer", "false_accuser"])
def test_dishonest_peers_cost_only_time(cluster, client, behavior):
    liars = cluster.workers[:1]
    set_profiles(liars, behavior=behavior)
    assert run_job(client, 1, SHAPE).peer_bytes > 0
    assert list_worker_names(client, "excluded") <= {liar.name for liar in liars}
    for name in list_worker_names(client, "excluded"):
        client.reinstate_worker(name)


def test_staggered_liars_are_excluded(cluster, client, tmp_path):
    liars = cluster.workers[:2]
    set_profiles(liars, behavior="staggered", trace_directory=tmp_path)
    wait_until(lambda: run_job(client, 2, SHAPE) and len(list_worker_names(client, "excluded")) >= 2)
    assert list_worker_names(client, "excluded") == {liar.name for liar in liars}
    assert [any(x.kind == "lie" for x in events) for events in load_trace(tmp_path).values()] == [True] * 2
    for liar in liars:
        client.reinstate_worker(liar.name)


def test_the_share_log_covers_throttled_peer_traffic(cluster, client, tmp_path):
    set_profiles(cluster.workers, tmp_path, link_bytes_per_second=1e7)
    run_job(client, 3, SHAPE)
    set_profiles(cluster.workers)
    logs = [log for directory in tmp_path.iterdir() for log in load_peer_log(directory).values()]
    assert {DealerTile, Subshares, Part} <= {type(x.message) for log in logs for x in log if x.payload}


def test_missing_and_unreachable_peer_ports_cost_only_time(cluster, client):
    """Two workers have no port. One announces an address where nothing listens."""
    workers, configs = cluster.workers[:3], [worker.config for worker in cluster.workers[:3]]
    try:
        for worker, config in zip(workers[:2], configs, strict=False):
            save_config(worker.config_path, msgspec.structs.replace(config, peer_port=None))
            worker.restart()
        workers[2].kill()

        def has_port_states():
            states = [worker.peer_port for worker in client.list_workers()]
            return states[:3] == ["none", "none", "unreachable"] and "reachable" in states

        async def run_jobs():
            with socket.socket() as closed_port:
                closed_port.bind(("127.0.0.1", 0))
                async with run_worker(configs[2], cluster, port=closed_port.getsockname()[1]):
                    status = await asyncio.to_thread(run_job, client, 4, SHAPE)
                    await asyncio.to_thread(wait_until, has_port_states, 15)
                    return status

        assert asyncio.run(run_jobs()).peer_bytes > 0
        assert not list_worker_names(client, "excluded")
    finally:
        for worker, config in zip(workers, configs, strict=True):
            save_config(worker.config_path, config)
            worker.restart()
        cluster.wait_until_ready()


@contextlib.asynccontextmanager
async def run_worker(config, cluster, worker_type=ProfiledWorker, **endpoint_changes):
    """Run a stopped worker of `cluster` in this process."""
    worker, stop = worker_type(config, WorkerProfile()), asyncio.Event()
    worker.peers.endpoint = msgspec.structs.replace(worker.peers.endpoint, **endpoint_changes)
    task = asyncio.create_task(worker.run(stop))
    try:
        await wait_until_async(lambda: worker.connector.control and len(worker.connector.shards) == 2)
        await asyncio.to_thread(cluster.wait_until_ready)
        yield worker
    finally:
        stop.set()
        await task


def draw_value(rng, info, seen_values):
    """Return a value of the type `info`, often one that a shard has really sent."""
    match info:
        case inspect.StructType():
            return info.cls(*(draw_value(rng, field.type, seen_values) for field in info.fields))
        case inspect.UnionType():
            return draw_value(rng, rng.choice(info.types), seen_values)
        case inspect.ListType():
            return [draw_value(rng, info.item_type, seen_values) for _ in range(rng.choice([0, 1, 2, 4, 5]))]
        case inspect.DictType():
            types = info.key_type, info.value_type
            return dict([draw_value(rng, x, seen_values) for x in types] for _ in range(rng.randrange(12)))
        case inspect.BoolType():
            return rng.random() < 0.5
        case inspect.IntType():
            return rng.choice(rng.choice([NUMBERS, *[seen_values[int][-8:]] * 3]))
        case inspect.BytesType() if info.min_length:
            return bytes(info.min_length)
        case inspect.BytesType():
            return rng.choice([b"", *seen_values[bytes][-8:]])
        case inspect.StrType():
            return rng.choice(["", "\0", *(f"worker-{index}" for index in range(12))])
    raise AssertionError(f"the fuzzer lacks {info}")


class FuzzingNetwork(ProfiledNetwork):
    """After each real frame, it sends drawn ones with the IDs and the payload sizes that it has seen."""

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.rng, self.frame_count = random.Random(0), 0
        self._seen_values, self._sizes = {int: [0], bytes: []}, [1]

    def receive_from_shard(self, shard, message, payload):
        super().receive_from_shard(shard, message, payload)
        for value in msgspec.structs.astuple(message):
            if type(value) in self._seen_values:
                self._seen_values[type(value)].append(value)
        if self.rng.random() < 0.3:
            self.send_to_shard(shard, *self._draw_frame(messages.RoleReport))
        for peer in self._directories.list_peers():
            if peer != self.peer and self.rng.random() < 0.3:
                self.send_to_peer(peer, *self._draw_frame(messages.PeerMessage))

    def send_to_peer(self, peer, message, payload=None):
        self._sizes += [payload.nbytes] if payload else []
        super().send_to_peer(peer, message, payload)

    def _draw_frame(self, message_type):
        self.frame_count += 1
        message = draw_value(self.rng, inspect.type_info(message_type), self._seen_values)
        size_bytes = self.rng.choice([0, 0, 1, *self._sizes[-4:]])
        return message, memoryview(self.rng.randbytes(size_bytes)) if size_bytes else None

    async def send_garbage(self):
        """Send malformed frames to the cluster's workers, after a valid handshake."""
        for peer in self._directories.list_peers():
            if not self._directories.get_addresses(peer):  # It has no port, or has left the directory.
                continue
            frame = encode_frame(self._draw_frame(messages.PeerMessage)[0], MAX_PEER_PAYLOAD_BYTES)
            data = bytearray(frame + self.rng.randbytes(100))
            data[self.rng.randrange(len(frame))] = self.rng.randrange(256)
            with contextlib.suppress(OSError):
                (tls := TlsConnection(self._credential.context)).set_connect_state()
                tls.set_verify(SSL.VERIFY_NONE)
                connected = await connect_to_any(self._directories.get_addresses(peer)[:1])
                stream, _ = await start_transport(Recorder, connected, tls, self._credential.context)
                stream.write(data)
                stream.close()
            await asyncio.sleep(0.01)


class FuzzingWorker(ProfiledWorker):
    network_type = FuzzingNetwork


async def test_drawn_frames_on_peer_paths_exclude_nobody_else(cluster, client):
    liar = cluster.workers[0]
    liar_name = load_identity(liar.config.credential_directory).name
    liar.kill()
    async with run_worker(liar.config, cluster, FuzzingWorker) as worker:
        # The frames of one job depend on the roles that the liar gets, so further jobs make up the count.
        for seed in range(12):
            job = asyncio.create_task(asyncio.to_thread(run_job, client, seed, SHAPE))
            await worker.peers.send_garbage()
            await job
            if seed >= 2 and worker.peers.frame_count > 100:
                break
            if seed >= 2 and liar_name in list_worker_names(client, "excluded"):
                await asyncio.to_thread(client.reinstate_worker, liar_name)
    assert worker.peers.frame_count > 100
    assert any(list_events(node, "protocol_error") for node in cluster.workers[1:])
    assert all(node.get_exit_code() is None for node in cluster.workers[1:])
    assert list_worker_names(client, "excluded") <= {liar_name}
    for name in list_worker_names(client, "excluded"):
        client.reinstate_worker(name)
