import asyncio
import time
from unittest import mock

import uvloop

from privmm.config import WorkerConfig
from privmm.deploy.credentials.authority import CertificateAuthority
from privmm.protocol.identity import create_client_context, create_server_context
from privmm.worker.connector import Connector, ShardConnection
from privmm.worker.meters import LinkMeter


def test_unsent_bytes_are_readable_until_the_loss_of_a_connection_is_reported(tmp_path):
    """A TLS transport drops its socket one loop iteration before it calls `connection_lost`."""
    authority = CertificateAuthority.create(tmp_path / "authority")
    authority.issue(tmp_path / "shard", "coordinator", "shard", ["127.0.0.1"])
    authority.issue(tmp_path / "worker", "worker", "worker", point=1)

    async def reset_connection(reader, writer):
        await reader.read(1)
        writer.transport.abort()

    async def read_until_closed():
        context = create_server_context(tmp_path / "shard")
        async with await asyncio.start_server(reset_connection, "127.0.0.1", 0, ssl=context) as server:
            _, connection = await asyncio.get_running_loop().create_connection(
                lambda: ShardConnection(mock.Mock(link=LinkMeter(time.monotonic()))),
                *server.sockets[0].getsockname(),
                ssl=create_client_context(tmp_path / "worker"),
            )
            connection.transport.write(b"x")
            while not connection.closed.is_set():
                assert connection.get_unsent_bytes() >= 0
                await asyncio.sleep(0)
            assert connection.get_unsent_bytes() == 0

    uvloop.run(read_until_closed())


async def test_a_silent_shard_is_dropped_once_another_reports_that_it_has_left(tmp_path):
    authority = CertificateAuthority.create(tmp_path / "authority")
    authority.issue(tmp_path / "shard", "coordinator", "shard", ["127.0.0.1"])
    authority.issue(tmp_path / "worker", "worker", "worker", point=1)
    connections, writers = asyncio.Queue(), []
    listener = mock.Mock(add_shard=connections.put_nowait)
    config = WorkerConfig(credential_directory=tmp_path / "worker", coordinators=[], cache_directory=tmp_path)
    connector, source = Connector(config, lambda: ShardConnection(listener)), ShardConnection(listener)
    context = create_server_context(tmp_path / "shard")
    server = await asyncio.start_server(lambda _, writer: writers.append(writer), "127.0.0.1", 0, ssl=context)
    address = server.sockets[0].getsockname()

    connector.update_peers(source, [[address]])
    connection = await connections.get()
    await asyncio.sleep(0.05)  # The connector stores the connection once `create_connection` returns.
    connector.update_peers(ShardConnection(listener), [])  # A shard that has not yet heard of the address.
    assert connection.is_open
    connector.update_peers(source, [])
    assert not connection.is_open
    await connector.close()
    server.close()
