"""How far a stream reads ahead."""

import asyncio
import collections

import aiohttp
import pytest

from privmm.chunks.http import TlsConnector
from privmm.chunks.streams import HeldBlock
from privmm.client.batch import block_reader
from privmm.client.batch.block_reader import BlockReader, list_ranges
from privmm.metadata.records import Chunk
from privmm.protocol.identity import create_transport_context
from tests.waiting import wait_until_async


def create_reader(client):
    connector = TlsConnector(create_transport_context(client.config.credential_directory), 60)
    return BlockReader(aiohttp.ClientSession(connector=connector), 1 << 30)


@pytest.mark.parametrize("has_waited", [False, True])
def test_the_read_ahead_spans_blocks_only_while_the_consumer_waits(client, monkeypatch, has_waited):
    async def read_nothing(*arguments):
        await asyncio.Event().wait()

    async def measure_depth():
        chunk = Chunk("a.b", (0, 256), (0, 4096), 8, ("host:1",))
        [item] = list_ranges([HeldBlock(1, chunk.rows, chunk.columns, [chunk])], 0)
        reader, tasks = create_reader(client), collections.deque()
        async with reader.session:
            for _ in range(30):
                while reader.has_room:
                    tasks.append(reader.start_read(item))
                reader.end_read(item, tasks.popleft(), has_waited)
        return len(tasks)

    monkeypatch.setattr(BlockReader, "read_region", read_nothing)
    depth = asyncio.run(measure_depth())
    assert depth > 50 if has_waited else depth < 12


def test_silent_shard_costs_one_timeout_until_it_answers(client, monkeypatch):
    """The second shard's only read is cancelled, as when the first one's fails."""
    monkeypatch.setattr(block_reader, "READ_TIMEOUT_S", 0.2)

    async def read_from_silent_shards():
        writers = []
        servers = [
            await asyncio.start_server(lambda _, writer: writers.append(writer), "127.0.0.1")
            for _ in range(2)
        ]
        addresses = [f"127.0.0.1:{server.sockets[0].getsockname()[1]}" for server in servers]
        chunks = [Chunk("a.b", (0, 1), (0, 1), 8, (address,)) for address in addresses]
        reader = create_reader(client)
        async with reader.session:
            cancelled_read = asyncio.create_task(reader.read_frame(chunks[1]))
            await asyncio.sleep(0)
            cancelled_read.cancel()
            with pytest.raises(TimeoutError):
                await reader.read_frame(chunks[0])
            for chunk in chunks:
                await wait_until_async(lambda: reader.is_unreachable(chunk))  # noqa: B023
                with pytest.raises(ConnectionError, match="has not answered"):
                    await reader.read_frame(chunk)
            for item in (*servers, *writers):
                item.close()
            await wait_until_async(lambda: not any(map(reader.is_unreachable, chunks)))

    asyncio.run(read_from_silent_shards())
