"""A peer that has one silent data port, and one that answers."""

import asyncio
import contextlib
from unittest.mock import Mock

from privmm.chunks.http import send_request
from privmm.chunks.routing import ChunkRouter
from privmm.config import Endpoint
from privmm.metadata.records import CoordinatorRecord

ENDPOINT = Endpoint("peer", 1000)


async def test_request_moves_from_a_silent_shard_to_another_of_the_only_candidate():
    @contextlib.asynccontextmanager
    async def open_response(url, **_):
        if url.port == ENDPOINT.get_data_port(0):
            await asyncio.Event().wait()
        yield Mock(ok=True, url=url, headers={})

    async def fetch_port(attempt):
        async with send_request(session, attempt, "GET", "/replicas/chunk", 1) as response:
            return response.url.port

    session, router = Mock(get=open_response, request=lambda _, url, **__: open_response(url)), ChunkRouter()
    router.set_coordinators([CoordinatorRecord(name="peer", endpoint=ENDPOINT, shard_count=2)])
    router.peers["peer"].small_frame_shard = 0
    assert await router.run_hedged("read", router.order_peers(), fetch_port) == {
        "peer": ENDPOINT.get_data_port(1)
    }
