"""Workers' networks in one process, with real TLS and the directory of a shard."""

import asyncio
import contextlib
import socket
import ssl
import time
from unittest.mock import Mock

import msgspec
import pytest
from cryptography import x509
from cryptography.x509.oid import ExtendedKeyUsageOID
from msgspec.structs import replace
from OpenSSL import SSL

from privmm.config import WorkerConfig
from privmm.coordinator.shard.peer_directory import PeerDirectory
from privmm.deploy.credentials.authority import CertificateAuthority
from privmm.errors import InvalidInputError
from privmm.protocol import tls_sockets
from privmm.protocol.commands import Message
from privmm.protocol.connection import encode_frame
from privmm.protocol.identity import create_client_context, create_transport_context, load_identity
from privmm.protocol.peer_identity import PeerCredential
from privmm.protocol.peer_messages import (
    LEASE_S,
    MAX_PEER_MESSAGE_BYTES,
    MAX_PEER_PAYLOAD_BYTES,
    Lease,
    LeaseRequest,
    PeerEndpoint,
)
from privmm.protocol.tls_connection import TlsConnection
from privmm.protocol.tls_limits import PeerLimits
from privmm.testing.throttling import ThrottledLink, ThrottledPeerConnection
from privmm.worker.meters import TrafficCostMeter
from privmm.worker.peers import addresses, link, network
from privmm.worker.peers.connection import MAX_BLOCKED_MESSAGE_COUNT, PeerConnection
from privmm.worker.peers.roles import PeerRole
from tests.protocol.test_tls_transport import HOST, Recorder
from tests.waiting import wait_until_async

SHARD = "shard"


class Note(Message, frozen=True):
    number: int = 0


class NoteConnection(PeerConnection):
    decoder = msgspec.msgpack.Decoder(Note)


class NoteRole(PeerRole):
    message_types = (Note,)

    def __init__(self):
        self.notes, self.buffers, self.lost_peers, self.resumed_peers = [], [], [], []
        self.connected_peers = []

    def begin_peer_payload(self, peer, message, size_bytes):
        self.buffers.append(memoryview(bytearray(size_bytes)))
        return self.buffers[-1]

    def receive_from_peer(self, peer, message, payload):
        self.notes.append((peer, message.number, payload))

    def handle_peer_loss(self, peer):
        self.lost_peers.append(peer)

    def handle_first_connection(self, peer):
        self.connected_peers.append(peer)

    def resume_peer(self, peer):
        self.resumed_peers.append(peer)


class Node(network.WorkerNetwork):
    """It is also its own session in the shard's directory."""

    connection_factory = NoteConnection

    def __init__(self, credential_directory, port):
        self.identity, self.role = load_identity(credential_directory), NoteRole()
        self.shard, self.connections, self.now = Mock(), [], 0.0
        self.shard.transport.get_extra_info.return_value = HOST, 1
        config = WorkerConfig(
            credential_directory=credential_directory,
            coordinators=[],
            cache_directory=credential_directory,
            peer_port=port,
            peer_host=HOST,
        )
        super().__init__(config, {SHARD: self.shard}, TrafficCostMeter())
        self.add_role(self.role)

    def create_connection(self):
        self.connections.append(self.connection_factory())
        return self.connections[-1]

    def get_time(self):
        return self.now

    def send_message(self, message):
        self.receive_from_shard(SHARD, message, None)


class Fleet:
    def __init__(self, credentials, stack):
        self._credentials, self._stack, self.directory, self.nodes = credentials, stack, PeerDirectory(), []

    async def add_node(self, port=0, is_listed=True, **changes):
        """`changes` falsify the endpoint that the node announces."""
        self.nodes.append(node := Node(self._credentials / f"w{len(self.nodes) + 1}", port))
        await self._stack.enter_async_context(node.serve())
        if is_listed:
            self.list_node(node, **changes)
        return node

    def list_node(self, node, **changes):
        self.directory.add_session(node, replace(node.endpoint, **changes), HOST)
        self.directory.send_update(node)
        self.directory.send_updates()

    async def open_stream(self, context, target):
        """Connect without a link's rules. The result records what arrives."""

        connected = await tls_sockets.connect_socket(HOST, target.endpoint.port)
        (tls := TlsConnection(context)).set_connect_state()
        tls.set_verify(SSL.VERIFY_NONE)
        stream, _ = await tls_sockets.start_transport(Recorder, connected, tls, context)
        self._stack.callback(stream.abort)
        return stream


@pytest.fixture(scope="module")
def credentials(tmp_path_factory):
    directory = tmp_path_factory.mktemp("credentials")
    authority = CertificateAuthority.create(directory / "authority")
    authority.issue(directory / "coordinator", "coordinator", "c0", hosts=[HOST])
    authority.issue(directory / "client", "client", "analyst")
    for point in range(1, 4):
        authority.issue(directory / f"w{point}", "worker", f"w{point}", point=point)
    return directory


@pytest.fixture
async def fleet(credentials):
    async with contextlib.AsyncExitStack() as stack:
        yield Fleet(credentials, stack)


async def test_a_worker_without_a_port_pulls_and_pushes_on_one_connection(fleet):
    listener, portless = await fleet.add_node(), await fleet.add_node(port=None)
    data = memoryview(bytes(range(256)) * 4096)
    for number in range(3):
        portless.send_to_peer(listener.peer, Note(number), data if number == 1 else None)
    await wait_until_async(lambda: len(listener.role.notes) == 3)
    listener.send_to_peer(portless.peer, Note(3), data)
    await wait_until_async(lambda: portless.role.notes)
    assert listener.role.notes == [(portless.peer, n, data if n == 1 else None) for n in range(3)]
    assert portless.role.notes[0][2] is portless.role.buffers[0] and portless.role.buffers[0] == data
    assert (portless.peer.name, portless.peer.point) == ("w2", 2)
    assert len(listener.connections) == len(portless.connections) == 1


async def test_workers_that_expect_traffic_open_one_connection_for_each_pair(fleet):
    nodes = [await fleet.add_node() for _ in range(3)]
    for node in nodes:
        node.connect_peers(other.peer for other in nodes)
    await wait_until_async(lambda: all(len(node.role.connected_peers) == 2 for node in nodes))
    assert [len(node.connections) for node in nodes] == [2, 2, 2]


async def test_all_pairs_that_connect_at_once_lose_no_message(fleet):
    nodes = [await fleet.add_node() for _ in range(3)]
    for number in range(50):
        for node in nodes:
            for target in nodes:
                node.send_to_peer(target.peer, Note(number), memoryview(b"x"))
        await asyncio.sleep(0.001)
    await wait_until_async(lambda: all(len(node.role.notes) == 150 for node in nodes))
    for node in nodes:
        assert not node.role.lost_peers
        for source in nodes:
            assert [number for peer, number, _ in node.role.notes if peer == source.peer] == list(range(50))


@pytest.mark.parametrize("capped_index", [0, 1])
async def test_a_test_workers_link_cap_covers_its_peers(fleet, monkeypatch, capped_index):
    monkeypatch.setattr(ThrottledPeerConnection, "decoder", NoteConnection.decoder)
    receiver, sender = nodes = [await fleet.add_node() for _ in range(2)]
    links, data = [ThrottledLink(), ThrottledLink()], memoryview(bytes(range(100)))
    links[capped_index].bytes_per_second = 10_000
    nodes[capped_index].connection_factory = lambda: ThrottledPeerConnection().set_links(*links)
    started_at = time.monotonic()
    for number in range(20):
        sender.send_to_peer(receiver.peer, Note(number), data)
    await wait_until_async(lambda: len(receiver.role.notes) == 20)
    assert time.monotonic() - started_at > 0.19
    assert receiver.role.notes == [(sender.peer, number, data) for number in range(20)]
    assert all(
        note[2] is buffer for note, buffer in zip(receiver.role.notes, receiver.role.buffers, strict=True)
    )


async def test_nothing_of_an_unlisted_certificate_is_read(fleet, credentials, monkeypatch):
    monkeypatch.setattr(network, "LISTING_TIMEOUT_S", 0.05)
    target, listed = await fleet.add_node(), await fleet.add_node()
    same_name = PeerCredential(listed.peer.name, listed.peer.point).context
    for context in (same_name, PeerCredential("w3", 3).context):
        stream = await fleet.open_stream(context, target)
        stream.write(encode_frame(Note()))
        await wait_until_async(stream.is_closing)
    assert not target.connections


async def test_a_peer_that_connects_before_it_is_listed_is_admitted_then(fleet):
    target, newcomer = await fleet.add_node(), await fleet.add_node(is_listed=False)
    fleet.directory.add_session(newcomer, newcomer.endpoint, HOST)
    fleet.directory.send_update(newcomer)
    newcomer.send_to_peer(target.peer, Note())
    await wait_until_async(lambda: newcomer.connections)
    assert not target.connections
    fleet.directory.send_updates()
    await wait_until_async(lambda: target.role.notes == [(newcomer.peer, 0, None)])


@pytest.mark.parametrize(("name", "point"), [("w2", 7), ("w3", 2)])
async def test_a_worker_cannot_choose_its_name_or_point(fleet, monkeypatch, name, point):
    monkeypatch.setattr(network, "LISTING_TIMEOUT_S", 0.05)
    target, forged = await fleet.add_node(), PeerCredential(name, point)
    await fleet.add_node(fingerprint=forged.peer.fingerprint)
    await wait_until_async((await fleet.open_stream(forged.context, target)).is_closing)
    assert not target.connections


async def test_a_copied_fingerprint_and_address_neither_get_nor_take_another_workers_messages(fleet):
    sender, victim = await fleet.add_node(), await fleet.add_node()
    await fleet.add_node(is_listed=False)
    fleet.directory.add_session(fleet.nodes[2], victim.endpoint, HOST)
    fleet.directory.send_updates()
    liar = sender.get_peer(SHARD, 2)
    sender.send_to_peer(liar, Note(1))
    await wait_until_async(lambda: sender.role.lost_peers == [liar])
    victim.send_to_peer(sender.peer, Note(2))
    await wait_until_async(lambda: sender.role.notes == [(victim.peer, 2, None)])
    assert not victim.role.notes and not victim.role.lost_peers


async def test_no_client_or_worker_takes_a_peer_port_for_a_coordinator(fleet, credentials):
    address = HOST, (await fleet.add_node()).endpoint.port
    with pytest.raises(ssl.SSLCertVerificationError):
        await asyncio.open_connection(*address, ssl=create_client_context(credentials / "client"))
    with pytest.raises(ssl.SSLError, match="certificate verify failed"):
        await tls_sockets.open_tls_connection(
            Recorder, *address, create_transport_context(credentials / "w2")
        )
    usages = fleet.nodes[0]._credential._certificate.extensions.get_extension_for_class(x509.ExtendedKeyUsage)
    assert list(usages.value) == [ExtendedKeyUsageOID.CLIENT_AUTH]


async def test_a_peer_certificate_opens_no_port_of_a_coordinator(fleet, credentials):
    listener, create_protocol = socket.create_server((HOST, 0)), Mock()
    target = Mock(endpoint=PeerEndpoint(bytes(32), listener.getsockname()[1]))
    context = create_transport_context(credentials / "coordinator")
    async with tls_sockets.accept_tls_connections(create_protocol, listener, context):
        await wait_until_async((await fleet.open_stream(PeerCredential("w1", 1).context, target)).is_closing)
    assert not create_protocol.called


async def test_an_excluded_peer_is_disconnected_and_gets_nothing_more(fleet):
    dealer, excluded = await fleet.add_node(), await fleet.add_node()
    dealer.send_to_peer(excluded.peer, Note(1))
    await wait_until_async(lambda: excluded.role.notes)
    fleet.directory.remove_session(excluded)
    fleet.directory.send_updates()
    assert dealer.get_peer(SHARD, 1) is None and not dealer.connections[0].is_open
    dealer.send_to_peer(excluded.peer, Note(2))
    await wait_until_async(lambda: dealer.role.lost_peers == [excluded.peer] * 2)
    assert len(excluded.role.notes) == len(dealer.connections) == 1


async def test_a_lease_counts_from_its_request_and_ends_with_its_shard(fleet):
    node = await fleet.add_node(port=None)
    assert not node.check_lease(SHARD) and not node.check_lease(SHARD)
    node.shard.send_message.assert_called_once_with(LeaseRequest())
    node.now = LEASE_S - 1  # The answer was delayed.
    fleet.directory.renew_lease(node)
    assert node.check_lease(SHARD) and node.shard.send_message.call_count == 2
    node.now = LEASE_S
    assert not node.check_lease(SHARD)
    fleet.directory.renew_lease(node)
    assert node.check_lease(SHARD)
    node.remove_shard(SHARD)
    node.send_message(Lease())
    assert not node.check_lease(SHARD) and node.get_peer(SHARD, 0) is None


def test_only_workers_on_a_peer_path_get_a_directory_and_then_only_its_changes():
    directory, sessions = PeerDirectory(), [Mock() for _ in range(4)]
    for session in sessions[:3]:
        directory.add_session(session, PeerEndpoint(bytes(32)), HOST)
    directory.send_update(sessions[0])
    directory.send_updates()
    directory.remove_session(sessions[1])
    directory.add_session(sessions[3], PeerEndpoint(bytes(32), 7), "192.0.2.4")
    directory.send_updates()
    directory.send_update(sessions[1])
    first, second = (call.args[0] for call in sessions[0].send_message.call_args_list)
    assert len(first.added_entries) == 3 and second.removed_indexes == [1]
    assert [(entry.peer_index, entry.address) for entry in second.added_entries] == [(3, ("192.0.2.4", 7))]
    assert not any(session.send_message.called for session in sessions[1:])


async def test_an_unreachable_peer_is_not_tried_again_during_the_backoff(fleet, monkeypatch):
    monkeypatch.setattr(link, "MIN_RETRY_DELAY_S", 60.0)
    monkeypatch.setattr(network, "connect_to_any", connect := Mock(wraps=network.connect_to_any))
    with socket.socket() as closed_port:
        closed_port.bind((HOST, 0))
        node, unreachable = await fleet.add_node(), await fleet.add_node(is_listed=False)
        fleet.list_node(unreachable, port=closed_port.getsockname()[1])
        for count in range(1, 4):
            node.send_to_peer(unreachable.peer, Note(), memoryview(b"x"))
            assert not node.is_writable(unreachable.peer)
            await wait_until_async(lambda count=count: len(node.role.lost_peers) == count)
    assert connect.call_count == 1 and node.is_writable(unreachable.peer)
    unreachable.send_to_peer(node.peer, Note(1))
    await wait_until_async(lambda: node.role.notes)
    node.send_to_peer(unreachable.peer, Note(2))
    await wait_until_async(lambda: unreachable.role.notes == [(node.peer, 2, None)])


async def test_a_port_that_never_answers_times_out(fleet, monkeypatch):
    monkeypatch.setattr(network, "CONNECT_TIMEOUT_S", 0.05)
    with socket.create_server((HOST, 0)) as silent_port:
        node, silent = await fleet.add_node(), await fleet.add_node(is_listed=False)
        fleet.list_node(silent, port=silent_port.getsockname()[1])
        node.send_to_peer(silent.peer, Note())
        await wait_until_async(lambda: node.role.lost_peers == [silent.peer])


async def test_a_remote_worker_does_not_connect_to_its_own_machine(fleet, monkeypatch):
    monkeypatch.setattr(network, "connect_to_any", connect := Mock())
    remote, local = await fleet.add_node(), await fleet.add_node()
    remote.shard.transport.get_extra_info.return_value = "192.0.2.2", 1
    remote.send_to_peer(local.peer, Note())
    await wait_until_async(lambda: remote.role.lost_peers)
    assert not connect.called


@pytest.mark.parametrize(
    "host",
    [
        *("127.0.0.2", "::1", "::ffff:127.0.0.1", "169.254.1.1", "::ffff:169.254.1.1", "fe80::1", "0.0.0.0"),
        *("::", "224.0.0.1", "255.255.255.255", "2130706433", "127.1", "0177.0.0.1", "dead.beef", "::7f00:1"),
    ],
)
def test_only_routable_ip_addresses_are_permitted(host):
    assert not addresses.is_permitted(host, permits_loopback=False)
    assert all(addresses.is_permitted(item, False) for item in ("10.1.2.3", "192.0.2.1", "2001:db8::1"))


def test_a_bad_peer_port_or_host_is_named():
    with pytest.raises(InvalidInputError, match="peer_host must be an address"):
        addresses.resolve_own_host("0.0.0.0")
    with socket.create_server((HOST, 0)) as taken, pytest.raises(InvalidInputError, match="peer_port"):
        addresses.create_listener(HOST, taken.getsockname()[1])


async def test_a_peer_that_does_not_read_causes_backpressure(fleet):
    sender, reader = await fleet.add_node(), await fleet.add_node()
    sender.send_to_peer(reader.peer, Note())
    await wait_until_async(lambda: reader.role.notes)
    reader.connections[0].transport.pause_reading()
    sender.send_to_peer(reader.peer, Note(), memoryview(bytes(MAX_PEER_PAYLOAD_BYTES)))
    assert not sender.is_writable(reader.peer)
    reader.connections[0].transport.resume_reading()
    await wait_until_async(lambda: sender.role.resumed_peers == [reader.peer])
    reader.connections[0].transport.pause_reading()
    for _ in range(4):  # A role that ignores the backpressure loses the connection.
        sender.send_to_peer(reader.peer, Note(), memoryview(bytes(MAX_PEER_PAYLOAD_BYTES)))
    await wait_until_async(lambda: sender.role.lost_peers == [reader.peer])


async def test_small_answers_to_a_peer_that_does_not_read_are_bounded(fleet):
    sender, reader = await fleet.add_node(), await fleet.add_node()
    sender.send_to_peer(reader.peer, Note())
    await wait_until_async(lambda: reader.role.notes)
    reader.connections[0].transport.pause_reading()
    sender.send_to_peer(reader.peer, Note(), memoryview(bytes(MAX_PEER_PAYLOAD_BYTES)))
    for _ in range(MAX_BLOCKED_MESSAGE_COUNT + 1):
        assert sender.connections[0].is_open
        sender.send_to_peer(reader.peer, Note())
    assert not sender.connections[0].is_open


async def test_a_peer_has_two_connections_at_most_and_writes_to_one(fleet):
    """Otherwise it could overwrite a payload whose hash a role has checked."""
    target, peer = await fleet.add_node(), await fleet.add_node()
    streams = []
    for count in range(1, 7):
        streams.append(await fleet.open_stream(peer._credential.context, target))
        await wait_until_async(lambda count=count: len(target.connections) == count)
        assert sum(connection.is_open for connection in target.connections) <= 2
    for stream in streams[-2:]:
        stream.write(encode_frame(Note(), 2) + b"x")
    await wait_until_async(lambda: all(stream.is_closing() for stream in streams))
    assert len(target.role.buffers) == 1 and not target.role.notes


@pytest.mark.parametrize(
    "frame",
    [
        encode_frame(Note(), MAX_PEER_PAYLOAD_BYTES + 1),
        (MAX_PEER_MESSAGE_BYTES + 1).to_bytes(8, "little"),
        encode_frame(Lease()),
    ],
)
async def test_an_invalid_frame_costs_its_connection(fleet, frame):
    target, peer = await fleet.add_node(), await fleet.add_node()
    (stream := await fleet.open_stream(peer._credential.context, target)).write(frame)
    await wait_until_async(stream.is_closing)
    assert not target.role.buffers and not target.role.notes


async def test_a_flood_of_messages_pauses_only_its_sender(fleet):
    target, flooder, other = [await fleet.add_node() for _ in range(3)]
    (await fleet.open_stream(flooder._credential.context, target)).write(encode_frame(Note()) * 500_000)
    await wait_until_async(lambda: target.connections and not target.connections[0].transport.is_reading())
    other.send_to_peer(target.peer, Note(1))
    await wait_until_async(lambda: (other.peer, 1, None) in target.role.notes)
    assert len(target.role.notes) < 50_000


async def test_a_new_certificate_gets_a_worker_no_new_budget(fleet, credentials):
    """A liar may announce another fingerprint on each of its connections to each shard."""
    target, flooder = await fleet.add_node(), await fleet.add_node()
    fleet.list_node(twin := Node(credentials / "w2", None))
    for count, node in enumerate((flooder, twin), 1):
        node.send_to_peer(target.peer, Note())
        await wait_until_async(lambda count=count: len(target.role.notes) == count)
    assert target.connections[0]._budget is target.connections[1]._budget


async def test_many_addresses_together_have_a_bounded_number_of_handshakes():
    limits, tasks = PeerLimits(max_handshake_count=4), []
    for address in "abbbcde":
        limits.add_handshake(address, task := asyncio.create_task(asyncio.Event().wait()), Mock())
        tasks.append(task)
    await asyncio.sleep(0)
    assert [task.cancelled() for task in tasks] == [True, True, True, False, False, False, False]
    for task in tasks:
        task.cancel()
