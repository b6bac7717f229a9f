"""Idle API connections that a NAT has silently dropped."""

import asyncio

from privmm.client import transport

CONNECTION_COUNT = 40


def test_timeout_discards_the_other_idle_connections(client, monkeypatch):
    client_transport, used_connections = client._connection.transport, set()

    async def open_and_drop_connections():
        await asyncio.gather(*(client_transport.refresh_coordinators() for _ in range(CONNECTION_COUNT)))
        for connections in client_transport.session.connector._conns.values():
            for protocol, _ in connections:
                protocol.data_received = lambda data, protocol=protocol: used_connections.add(protocol)

    client._connection.run(open_and_drop_connections())
    monkeypatch.setattr(transport, "ATTEMPT_TIMEOUT_S", 2.0)
    assert client.list_jobs() == []
    assert 1 <= len(used_connections) <= 2  # The discovery of coordinators may take one too.
