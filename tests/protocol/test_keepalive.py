"""Deadlines of workers' connections, against a peer whose kernel acknowledges data, as a proxy's does."""

import socket
import time
from unittest.mock import Mock

import pytest

from privmm.coordinator.sessions import SessionTable, WorkerSession
from privmm.deploy.credentials.authority import CertificateAuthority
from privmm.protocol import keepalive, messages
from privmm.protocol.identity import create_transport_context
from privmm.protocol.tls_sockets import accept_tls_connections, open_tls_connection
from privmm.worker.connector import CoordinatorConnection
from tests.waiting import wait_until_async

HOST = "127.0.0.1"


@pytest.fixture(params=["worker", "coordinator"])
async def connections(request, tmp_path, monkeypatch):
    """Both ends of one connection, the parameter's first."""
    monkeypatch.setattr(keepalive, "KEEPALIVE_INTERVAL_S", 0.02)
    authority, table = CertificateAuthority.create(tmp_path / "ca"), SessionTable(Mock(), messages.DataReport)
    authority.issue(tmp_path / "shard", "coordinator", "shard", [HOST])
    authority.issue(tmp_path / "worker", "worker", "worker", point=1)
    listener, context = socket.create_server((HOST, 0)), create_transport_context(tmp_path / "shard")
    async with accept_tls_connections(lambda: WorkerSession(table), listener, context):
        worker = await open_tls_connection(
            lambda: CoordinatorConnection(Mock(), False),
            *listener.getsockname(),
            create_transport_context(tmp_path / "worker"),
        )
        worker.send_message(messages.Hello(messages.PROTOCOL_VERSION, 0))
        await wait_until_async(lambda: table.active)
        [session] = table.active.values()
        monkeypatch.setattr(keepalive, "RECEIVE_TIMEOUT_S", 1.0)
        yield (worker, session) if request.param == "worker" else (session, worker)
        worker.abort()
        session.abort()


async def test_idle_connection_stays_open_until_its_peer_stops_sending(connections, monkeypatch):
    connection, peer = connections
    deadline = time.monotonic() + 1.2 * keepalive.RECEIVE_TIMEOUT_S
    await wait_until_async(lambda: connection.received_at > deadline or not connection.is_open)
    assert connection.is_open
    monkeypatch.setattr(peer, "send_message", Mock())
    await wait_until_async(lambda: not connection.is_open)


async def test_bytes_that_wait_in_the_kernel_are_no_silence(connections, monkeypatch):
    connection, _ = connections
    # Both ends share this process, so a pause of it must not reach the timeout: the peer would be silent too.
    monkeypatch.setattr(keepalive, "RECEIVE_TIMEOUT_S", 15.0)
    connection.transport.pause_reading()
    connection.received_at -= 1.2 * keepalive.RECEIVE_TIMEOUT_S
    timer = connection._keepalive_timer
    await wait_until_async(lambda: connection._keepalive_timer is not timer)
    started_at = time.monotonic()

    def has_received_unread_bytes():
        age_s = connection._read_tcp_info(keepalive._TCP_INFO_LAST_DATA)[0] / 1e3
        return time.monotonic() - age_s > started_at + 0.5

    await wait_until_async(lambda: not connection.is_open or has_received_unread_bytes())
    assert connection.is_open
