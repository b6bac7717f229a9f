"""How far a stream reads ahead."""

import asyncio
import collections
import types

import aiohttp
import pytest

from privmm.chunks.http import TlsConnector
from privmm.chunks.streams import HeldBlock
from privmm.client.batch import block_reader
from privmm.client.batch.block_reader import BlockReader, list_ranges
from privmm.client.batch.stream import BlockStream
from privmm.metadata.records import Chunk
from privmm.protocol.identity import create_transport_context
from tests.waiting import wait_until_async


def create_reader(client):
    connector = TlsConnector(create_transport_context(client.config.credential_directory), 60)
    return BlockReader(aiohttp.ClientSession(connector=connector), 1 << 30)


def read_chunk(reader, chunk):
    return reader.read_region([chunk], chunk.rows, chunk.columns)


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
            cancelled_read = asyncio.create_task(read_chunk(reader, chunks[1]))
            await asyncio.sleep(0)
            cancelled_read.cancel()
            with pytest.raises(TimeoutError):
                await read_chunk(reader, chunks[0])
            for chunk in chunks:
                await wait_until_async(lambda: reader.is_unreachable(chunk))  # noqa: B023
                with pytest.raises(ConnectionError, match="has not answered"):
                    await read_chunk(reader, chunk)
            for item in (*servers, *writers):
                item.close()
            await wait_until_async(lambda: not any(map(reader.is_unreachable, chunks)))

    asyncio.run(read_from_silent_shards())


class StreamModel:
    """A stream of blocks of one chunk and 8 MiB, whose reads end when the test lets them."""

    HEIGHT, WIDTH = 256, 4096

    def __init__(self, monkeypatch, block_count):
        self.reads, self.delivered_ids = {}, []
        self.stream = BlockStream(types.SimpleNamespace(), "consumer", 1 << 30)
        self.stream._reader = BlockReader(None, 1 << 30)
        self.stream._reader._is_shared["local:1"] = True
        monkeypatch.setattr(self.stream._reader, "copy_part", self._copy_part)
        self.task = asyncio.create_task(self._consume_rows(block_count))

    async def list_blocks(self, blocks):
        """`blocks` has the index and the host of each ID."""

        def create_block(block_id, index, host):
            rows, columns = (index * self.HEIGHT, (index + 1) * self.HEIGHT), (0, self.WIDTH)
            return HeldBlock(
                block_id, rows, columns, (Chunk(str(block_id), rows, columns, 8, (f"{host}:1",)),)
            )

        self.stream._blocks = {"run": [create_block(key, *value) for key, value in blocks.items()]}
        self.stream._announce_change()
        await self.finish_reads([])

    async def finish_reads(self, block_ids):
        for block_id in block_ids:
            self.reads[block_id].set_result(None)
        for _ in range(50):
            await asyncio.sleep(0)

    async def _copy_part(self, chunk, rows, columns, out):
        assert int(chunk.id) not in self.reads
        await self.reads.setdefault(int(chunk.id), asyncio.Future())
        out[0, 0] = int(chunk.id)

    async def _consume_rows(self, block_count):
        async for rows in self.stream.iterate_rows("run", (block_count * self.HEIGHT, self.WIDTH)):
            self.delivered_ids.append(rows[0, 0])


async def test_remote_blocks_are_read_past_a_missing_one_and_delivered_in_order(monkeypatch):
    model = StreamModel(monkeypatch, 3)
    await model.list_blocks({1: (1, "remote"), 2: (2, "remote")})
    await model.finish_reads([1])
    assert list(model.reads) == [1, 2] and model.delivered_ids == []
    await model.list_blocks({0: (0, "remote"), 1: (1, "remote"), 9: (2, "remote")})
    assert model.reads[2].cancelled()
    await model.finish_reads([9, 0])
    assert model.delivered_ids == [0, 1, 9] and model.task.done()
    assert model.stream._reader._size_bytes == 0


@pytest.mark.parametrize("heights", [(2, 3), (3, 2), (2, 4), (4, 2)])
async def test_blocks_with_overlapping_rows_misplace_no_row(monkeypatch, heights):
    """No leader lists two plans' blocks together, but the placement of rows must not depend on that."""

    async def copy_row_indexes(chunk, rows, columns, out):
        out[:, 0] = range(*rows)

    async def consume_rows():
        async for rows in stream.iterate_rows("run", (12, 1)):
            indexes.extend(rows[:, 0])

    stream, indexes, blocks = BlockStream(types.SimpleNamespace(), "consumer", 1 << 30), [], []
    stream._reader = BlockReader(None, 1 << 30)
    monkeypatch.setattr(stream._reader, "copy_part", copy_row_indexes)
    for rows in ((start, start + height) for height in heights for start in range(0, 12, height)):
        blocks.append(HeldBlock(len(blocks), rows, (0, 1), (Chunk(str(rows), rows, (0, 1), 8, ("host:1",)),)))
    stream._blocks = {"run": blocks}
    await asyncio.wait_for(consume_rows(), 60)
    assert indexes == list(range(12))


async def test_blocks_in_shared_memory_leave_the_read_ahead_to_remote_ones(monkeypatch):
    model = StreamModel(monkeypatch, 40)
    await model.list_blocks({index: (index, "local" if index < 38 else "remote") for index in range(40)})
    assert list(model.reads) == [0, 1, 2, 38, 39]
    model.task.cancel()


async def test_small_local_blocks_are_read_many_at_once(monkeypatch):
    monkeypatch.setattr(StreamModel, "HEIGHT", 1)
    model = StreamModel(monkeypatch, 20)
    await model.list_blocks({index: (index, "local") for index in range(20)})
    assert len(model.reads) == 20
    model.task.cancel()


async def test_reads_past_a_missing_block_leave_room_for_it(monkeypatch):
    model, blocks = StreamModel(monkeypatch, 40), {index: (index, "remote") for index in range(40)}
    await model.list_blocks({index: blocks[index] for index in range(5, 40)})
    await model.list_blocks(blocks)
    assert set(range(5)) < set(model.reads) and len(model.reads) <= 12
    model.task.cancel()
