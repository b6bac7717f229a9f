"""How far a stream reads ahead."""

import asyncio
import collections

import pytest

from privmm.chunks.streams import HeldBlock
from privmm.client.batch.block_reader import BlockReader, list_ranges
from privmm.metadata.records import Chunk


@pytest.mark.parametrize("has_waited", [False, True])
def test_the_read_ahead_spans_blocks_only_while_the_consumer_waits(client, monkeypatch, has_waited):
    async def read_nothing(*arguments):
        await asyncio.Event().wait()

    async def measure_depth():
        chunk = Chunk("a.b", (0, 256), (0, 4096), 8, ("host:1",))
        [item] = list_ranges([HeldBlock(1, chunk.rows, chunk.columns, [chunk])], 0)
        reader, tasks = BlockReader(client.config), collections.deque()
        async with reader.session:
            for _ in range(30):
                while reader.has_room:
                    tasks.append(reader.start_read(item))
                reader.end_read(item, tasks.popleft(), has_waited)
        return len(tasks)

    monkeypatch.setattr(BlockReader, "read_region", read_nothing)
    depth = asyncio.run(measure_depth())
    assert depth > 50 if has_waited else depth < 12
