"""TlsTransport on loopback sockets, against itself and against the ssl module, on both event loops."""

import asyncio
import contextlib
import errno
import functools
import gc
import random
import socket
import ssl
import struct

import pytest
import uvloop
from cryptography.hazmat.bindings.openssl.binding import Binding

from privmm.deploy.credentials.authority import CertificateAuthority
from privmm.protocol import tls_sockets, tls_transport
from privmm.protocol.connection import Connection
from privmm.protocol.identity import (
    CA_FILE_NAME,
    create_client_context,
    create_server_context,
    create_transport_context,
    get_peer_identity,
    load_identity,
)
from privmm.protocol.tls_sockets import accept_tls_connections, open_tls_connection
from tests.waiting import wait_until_async

HOST = "127.0.0.1"
LARGE_DATA = random.Random(0).randbytes(24 << 20)
"""More than the kernel's socket buffers hold."""


class Recorder(asyncio.Protocol):
    def __init__(self):
        self.data, self.flow_events = bytearray(), []
        self.transport = None
        self.lost = asyncio.get_running_loop().create_future()

    def connection_made(self, transport):
        self.transport = transport

    def data_received(self, data):
        assert self.transport.is_reading()
        self.data += data

    def pause_writing(self):
        self.flow_events.append("pause")

    def resume_writing(self):
        self.flow_events.append("resume")

    def connection_lost(self, error):
        self.lost.set_result(error)


class BufferedRecorder(Recorder, asyncio.BufferedProtocol):
    buffer_sizes = (1, 1000, 16384, 50_000, 1 << 20)

    def get_buffer(self, _):
        self.buffer = bytearray(self.buffer_sizes[len(self.data) % len(self.buffer_sizes)])
        return self.buffer

    def buffer_updated(self, size_bytes):
        self.data_received(self.buffer[:size_bytes])


@pytest.fixture(scope="module")
def credentials(tmp_path_factory):
    directory = tmp_path_factory.mktemp("credentials")
    for prefix in ("", "foreign-"):
        authority = CertificateAuthority.create(directory / f"{prefix}authority")
        authority.issue(directory / f"{prefix}coordinator", "coordinator", "c0", hosts=[HOST])
        authority.issue(directory / f"{prefix}worker", "worker", "w0", point=7)
    for name in ("foreign-coordinator", "foreign-worker"):  # Only the other end has a reason to refuse.
        (directory / name / CA_FILE_NAME).write_bytes((directory / "worker" / CA_FILE_NAME).read_bytes())
    return directory


def run_on_both_loops(test):
    @functools.wraps(test)
    def run_test(**arguments):
        for run in (asyncio.run, uvloop.run):
            run(asyncio.wait_for(test(**arguments), 60))

    return run_test


@contextlib.asynccontextmanager
async def listen(credential_directory, recorder):
    listener = socket.create_server((HOST, 0))
    async with accept_tls_connections(
        lambda: recorder, listener, create_transport_context(credential_directory)
    ):
        yield listener.getsockname()[1]


async def connect_pair(credentials, recorder_type=Recorder):
    server = recorder_type()
    async with listen(credentials / "coordinator", server) as port:
        context = create_transport_context(credentials / "worker")
        client = await open_tls_connection(recorder_type, HOST, port, context)
        await wait_until_async(lambda: server.transport)
    return client, server


@pytest.mark.parametrize("recorder_type", [Recorder, BufferedRecorder])
@run_on_both_loops
async def test_writes_arrive_in_order_although_the_buffer_is_reused(credentials, recorder_type):
    client, server = await connect_pair(credentials, recorder_type)
    rng, offset = random.Random(1), 0
    while offset < len(LARGE_DATA):
        size_bytes = rng.choice([0, 1, 16383, 16384, 16385, 1 << 17, 400_000, 3 << 20])
        for sender in (client, server):
            buffer = bytearray(LARGE_DATA[offset : offset + size_bytes])
            sender.transport.writelines([buffer[:5], memoryview(buffer)[5:]])
            buffer[:] = bytes(len(buffer))
        offset += size_bytes
        await asyncio.sleep(0)
    await wait_until_async(lambda: min(len(client.data), len(server.data)) >= len(LARGE_DATA))
    assert client.data == server.data == LARGE_DATA
    assert get_peer_identity(server.transport) == load_identity(credentials / "worker")
    assert get_peer_identity(client.transport) == load_identity(credentials / "coordinator")
    client.transport.close()
    assert await asyncio.gather(client.lost, server.lost) == [None, None]


@pytest.mark.parametrize("recorder_type", [Recorder, BufferedRecorder])
@run_on_both_loops
async def test_paused_reader_pauses_the_writer(credentials, recorder_type):
    client, server = await connect_pair(credentials, recorder_type)
    server.transport.pause_reading()
    client.transport.write(LARGE_DATA)
    await asyncio.sleep(0.1)
    assert (client.flow_events, server.data) == (["pause"], b"")
    assert client.transport.get_write_buffer_size() > 0
    server.transport.resume_reading()
    await wait_until_async(lambda: len(server.data) == len(LARGE_DATA))
    assert (client.flow_events, client.transport.get_write_buffer_size()) == (["pause", "resume"], 0)


@run_on_both_loops
async def test_resume_delivers_records_that_left_the_socket_before_the_pause(credentials):
    class PausingRecorder(BufferedRecorder):
        buffer_sizes = (1000,)

        def data_received(self, data):
            super().data_received(data)
            self.transport.pause_reading()
            asyncio.get_running_loop().call_soon(self.transport.resume_reading)

    client, server = await connect_pair(credentials, PausingRecorder)
    client.transport.write(LARGE_DATA[:700_000])
    client.transport.close()
    assert await server.lost is None
    assert server.data == LARGE_DATA[:700_000]


@run_on_both_loops
async def test_input_that_a_pause_left_survives_the_reads_of_other_connections(credentials):
    class PausingRecorder(BufferedRecorder):
        buffer_sizes = (1000,)

        def data_received(self, data):
            super().data_received(data)
            if len(self.data) == len(data):
                self.transport.pause_reading()

    client, server = await connect_pair(credentials, PausingRecorder)
    other_client, other_server = await connect_pair(credentials)
    client.transport.write(LARGE_DATA[:100_000])
    await wait_until_async(lambda: server.data)
    other_client.transport.write(bytes(1 << 20))
    await wait_until_async(lambda: len(other_server.data) == 1 << 20)
    server.transport.resume_reading()
    client.transport.close()
    assert await server.lost is None
    assert server.data == LARGE_DATA[:100_000]


@run_on_both_loops
async def test_close_sends_the_backlog_while_the_peer_still_writes(credentials):
    client, server = await connect_pair(credentials)
    client.transport.write(LARGE_DATA)
    client.transport.close()
    while not server.lost.done():
        server.transport.write(b"heartbeat")
        await asyncio.sleep(0)
    assert (server.data, client.data) == (LARGE_DATA, b"")
    await client.lost


@run_on_both_loops
async def test_close_times_out_if_the_peer_does_not_read(credentials, monkeypatch):
    monkeypatch.setattr(tls_transport, "CLOSE_TIMEOUT_S", 0.05)
    client, server = await connect_pair(credentials)
    server.transport.pause_reading()
    client.transport.write(LARGE_DATA)
    client.transport.close()
    await client.lost
    assert client.transport.get_extra_info("socket").fileno() == -1


@pytest.mark.parametrize("is_reset", [False, True])
@pytest.mark.parametrize("size_bytes", [0, 100, 4 << 20])
@run_on_both_loops
async def test_abort_is_an_error_for_the_peer(credentials, is_reset, size_bytes):
    client, server = await connect_pair(credentials)
    await asyncio.sleep(0.01)
    linger = struct.pack("ii", is_reset, 0)
    client.transport.get_extra_info("socket").setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, linger)
    client.transport.write(LARGE_DATA[:size_bytes])
    client.transport.abort()
    assert isinstance(await server.lost, ConnectionResetError)
    assert LARGE_DATA.startswith(server.data)


@run_on_both_loops
async def test_unauthenticated_record_ends_the_connection(credentials):
    client, server = await connect_pair(credentials)
    client.transport.get_extra_info("socket").send(b"\x17\x03\x03\x00\x20" + bytes(32))
    assert isinstance(await server.lost, ssl.SSLError)
    assert server.data == b""


@run_on_both_loops
async def test_protocol_exception_ends_the_connection(credentials):
    client, server = await connect_pair(credentials)
    server.data_received = lambda _: 1 / 0
    client.transport.write(b"x")
    assert isinstance(await server.lost, ZeroDivisionError)


@pytest.mark.parametrize("recorder_type", [Recorder, BufferedRecorder])
@run_on_both_loops
async def test_no_memoryview_stays_exported_to_openssl(credentials, recorder_type):
    """Python 3.11 crashes if it collects such a memoryview in a reference cycle."""
    client, server = await connect_pair(credentials, recorder_type)
    client.transport.write(b"x")
    client.transport.get_extra_info("socket").send(b"\x17\x03\x03\x00\x20" + bytes(32))
    assert isinstance(await server.lost, ssl.SSLError) and server.data == b"x"
    export_type = type(Binding.ffi.from_buffer(b""))
    exporters = gc.get_referents(*(item for item in gc.get_objects() if type(item) is export_type))
    assert exporters and not any(isinstance(item, memoryview) for item in exporters)


@run_on_both_loops
async def test_a_connection_reports_its_round_trip(credentials):
    client, _ = await connect_pair(credentials)
    connection = Connection(None)
    connection.connection_made(client.transport)
    assert 0 < connection.get_min_round_trip_s() < 1
    connection.abort()
    assert connection.get_min_round_trip_s() == 0


@run_on_both_loops
async def test_ssl_module_is_a_valid_client_and_server(credentials):
    loop, server, other_server = asyncio.get_running_loop(), Recorder(), Recorder()
    async with listen(credentials / "coordinator", server) as port:
        context = create_client_context(credentials / "worker")
        _, client = await loop.create_connection(Recorder, HOST, port, ssl=context)
        await wait_until_async(lambda: server.transport)
    context = create_server_context(credentials / "coordinator")
    listener = await loop.create_server(lambda: other_server, HOST, 0, ssl=context)
    context = create_transport_context(credentials / "worker")
    other_client = await open_tls_connection(Recorder, *listener.sockets[0].getsockname(), context)
    for sender, receiver in ((client, server), (other_client, other_server)):
        sender.transport.write(LARGE_DATA[:100_000])
        sender.transport.close()
        assert await asyncio.gather(sender.lost, receiver.lost) == [None, None]
        assert receiver.data == LARGE_DATA[:100_000]
    listener.close()


@pytest.mark.parametrize(
    ("fault", "alert"),
    [
        ("foreign", "UNKNOWN_CA|DECRYPT_ERROR"),
        ("anonymous", "CERTIFICATE_REQUIRED"),
        ("1.2", "PROTOCOL_VERSION"),
    ],
)
@run_on_both_loops
async def test_server_refuses_with_an_alert(credentials, fault, alert):
    context = create_client_context(credentials / ("foreign-worker" if fault == "foreign" else "worker"))
    if fault == "anonymous":
        context = ssl.create_default_context(cafile=credentials / "worker" / CA_FILE_NAME)
    elif fault == "1.2":
        context.minimum_version = context.maximum_version = ssl.TLSVersion.TLSv1_2

    def read_byte(port):
        with context.wrap_socket(socket.create_connection((HOST, port), 30), server_hostname=HOST) as tls:
            tls.recv(1)

    server = Recorder()
    async with listen(credentials / "coordinator", server) as port:
        with pytest.raises(ssl.SSLError, match=alert):
            await asyncio.to_thread(read_byte, port)
    assert server.transport is None


@pytest.mark.parametrize("server_name", ["foreign-coordinator", "worker"])
@run_on_both_loops
async def test_client_accepts_only_a_coordinator_of_its_cluster(credentials, server_name):
    async with listen(credentials / server_name, Recorder()) as port:
        with pytest.raises(ssl.SSLError, match="certificate verify failed"):
            await open_tls_connection(Recorder, HOST, port, create_transport_context(credentials / "worker"))


@run_on_both_loops
async def test_silent_peer_times_out_in_the_handshake(credentials, monkeypatch):
    monkeypatch.setattr(tls_sockets, "HANDSHAKE_TIMEOUT_S", 0.05)
    async with listen(credentials / "coordinator", Recorder()) as port:
        reader, writer = await asyncio.open_connection(HOST, port)
        assert await reader.read() == b""
        writer.close()


async def test_listener_survives_a_failed_accept(credentials, monkeypatch):
    def fail_once(_):
        monkeypatch.undo()
        raise OSError(errno.EMFILE, "too many open files")

    monkeypatch.setattr(asyncio.get_running_loop(), "sock_accept", fail_once)
    client, server = await connect_pair(credentials)
    client.transport.close()
    assert await asyncio.gather(client.lost, server.lost) == [None, None]


@run_on_both_loops
async def test_server_refuses_an_expired_certificate(tmp_path_factory):
    tmp_path = tmp_path_factory.mktemp("expiry")
    authority = CertificateAuthority.create(tmp_path / "authority")
    authority.issue(tmp_path / "coordinator", "coordinator", "c0", hosts=[HOST])
    authority.issue(tmp_path / "worker", "worker", "w0", lifetime_days=1e-6)
    await asyncio.sleep(1.2)
    context = ssl.create_default_context(cafile=tmp_path / "worker" / CA_FILE_NAME)
    context.load_cert_chain(tmp_path / "worker" / "certificate.pem", tmp_path / "worker" / "key.pem")
    async with listen(tmp_path / "coordinator", Recorder()) as port:
        with pytest.raises(ssl.SSLError, match="CERTIFICATE_EXPIRED"):
            await asyncio.to_thread(read_greeting, context, port)


class Greeter(asyncio.Protocol):
    def connection_made(self, transport):
        transport.write(b"x")
        transport.close()


def read_greeting(context, port, session=None):
    connected = socket.create_connection((HOST, port), 30)
    with context.wrap_socket(connected, server_hostname=HOST, session=session) as tls:
        assert tls.recv(1) == b"x"
        return tls.session, tls.session_reused


@run_on_both_loops
async def test_server_resumes_no_session(credentials):
    context = create_client_context(credentials / "worker")
    async with listen(credentials / "coordinator", Greeter()) as port:
        session, _ = await asyncio.to_thread(read_greeting, context, port)
        _, is_resumed = await asyncio.to_thread(read_greeting, context, port, session)
    assert not is_resumed


@pytest.mark.skipif(not socket.has_dualstack_ipv6(), reason="needs IPv6")
async def test_ipv6_wildcard_accepts_ipv4_and_reports_its_address(credentials):
    context, server = create_transport_context(credentials / "coordinator"), Recorder()
    listener = tls_sockets.create_listener("::", 0)
    async with accept_tls_connections(lambda: server, listener, context):
        client = await open_tls_connection(Recorder, HOST, listener.getsockname()[1], context)
        await wait_until_async(lambda: server.transport)
    assert server.transport.get_extra_info("peername") == client.transport.get_extra_info("sockname")
    client.transport.close()
    await asyncio.gather(client.lost, server.lost)
