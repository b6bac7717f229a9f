"""A follower's probe of a real scheduler process, whose main process is the test."""

import asyncio
import socket
from unittest.mock import AsyncMock, Mock

import pytest

from privmm.config import CoordinatorConfig, Endpoint
from privmm.coordinator import messages
from privmm.coordinator.control import supervisor
from privmm.coordinator.scheduler import process
from privmm.deploy.credentials.authority import CertificateAuthority
from privmm.metadata.records import CoordinatorRecord
from privmm.protocol.messages import Heartbeat
from privmm.protocol.tls_sockets import accept_tls_connections
from tests.waiting import wait_until_async

HOST = "127.0.0.1"
EPOCH = 7


@pytest.mark.parametrize("is_main_silent", [True, False])
async def test_follower_deposes_a_leader_only_if_its_main_process_is_silent(
    tmp_path, monkeypatch, is_main_silent
):
    CertificateAuthority.create(tmp_path / "authority").issue(tmp_path / "a", "coordinator", "a", [HOST])
    listener = socket.create_server((HOST, 0))
    port_offset = Endpoint(HOST, 1).get_scheduler_port(1) - 1
    endpoint = Endpoint(HOST, listener.getsockname()[1] - port_offset)
    leader = CoordinatorRecord(name="a", endpoint=endpoint, shard_count=1)
    config = CoordinatorConfig(
        name="a",
        endpoint=endpoint,
        credential_directory=tmp_path / "a",
        data_directory=tmp_path,
        collusion_threshold=1,
    )
    monkeypatch.setattr(
        process,
        "serve_tls",
        lambda create_protocol, host, port, context: accept_tls_connections(
            create_protocol, listener, context
        ),
    )
    monkeypatch.setattr(supervisor, "find_leader", lambda _: (leader, EPOCH))
    monkeypatch.setattr(supervisor, "HEARTBEAT_INTERVAL_S", 3.0)  # The probe's timeout, for a busy machine.
    follower = supervisor.Supervisor.__new__(supervisor.Supervisor)
    follower._catalog, follower._context = AsyncMock(), Mock(config=config)
    follower._is_silence_confirmed, follower._depose_leader = AsyncMock(return_value=True), Mock()

    heartbeats = []

    def receive_message(message):
        if isinstance(message, Heartbeat):
            heartbeats.append(message)
            if not is_main_silent:
                main.send_message(message)

    main_socket, child_socket = socket.socketpair()
    main = messages.TrustedConnection(messages.ChildMessage, receive_message)
    await asyncio.get_running_loop().create_unix_connection(lambda: main, sock=main_socket)
    main.send_message(messages.ClusterView([leader], leader, EPOCH, set(), set(), 3))
    scheduler = process.SchedulerProcess(config)
    task = asyncio.create_task(scheduler.run(child_socket))
    try:
        await wait_until_async(lambda: scheduler._term)
        heartbeats.clear()
        await wait_until_async(lambda: len(heartbeats) > scheduler._term.silence.interval_count + 1)
        await follower._probe_leader(EPOCH)
        assert follower._depose_leader.called == is_main_silent
    finally:
        main.abort()
        await asyncio.wait([task])
