"""A peer that has one silent data port, and one that answers."""

import asyncio
import contextlib
import socket
from collections import Counter
from unittest.mock import Mock

import aiohttp
import numpy as np
import pytest

from privmm.chunks.http import send_request
from privmm.chunks.routing import HEDGE_DELAY_S, ChunkRouter
from privmm.config import Endpoint
from privmm.metadata.records import CoordinatorRecord

ENDPOINT = Endpoint("peer", 1000)


@pytest.mark.parametrize(
    ("is_reachable", "answers_first_probe", "expected_index"),
    [(False, False, 1), (True, True, 0)],
)
async def test_request_leaves_only_an_unreachable_shard(is_reachable, answers_first_probe, expected_index):
    probe_counts = Counter()

    @contextlib.asynccontextmanager
    async def open_response(url, **_):
        is_first_shard, is_probe = url.port == ENDPOINT.get_data_port(0), url.path == "/ping"
        probe_counts[url.port] += is_probe
        if is_first_shard and is_reachable and not is_probe:
            await asyncio.sleep(4 * HEDGE_DELAY_S)  # A transfer behind a full queue.
        elif is_first_shard and not (answers_first_probe and probe_counts[url.port] == 1):
            await asyncio.Event().wait()
        yield Mock(ok=True, url=url, headers={})

    async def fetch_port(attempt):
        async with send_request(session, attempt, "GET", "/replicas/chunk", 1) as response:
            return response.url.port

    session, router = Mock(get=open_response, request=lambda _, url, **__: open_response(url)), ChunkRouter()
    router.set_coordinators([CoordinatorRecord(name="peer", endpoint=ENDPOINT, shard_count=2)])
    router.peers["peer"].small_frame_shard = 0
    assert await router.run_hedged("read", router.order_peers(), fetch_port) == {
        "peer": ENDPOINT.get_data_port(expected_index)
    }


@pytest.mark.parametrize(("is_frozen", "expected_index"), [(False, 0), (True, 1)])
async def test_upload_stays_on_a_shard_that_acknowledges_it_and_answers_no_probe(is_frozen, expected_index):
    """The socket buffers hide the progress of a slow transfer from its writer."""
    loop, frame = asyncio.get_running_loop(), np.zeros(200_000, np.uint8)

    async def receive_slowly():
        with (await loop.sock_accept(listener))[0] as connected:
            size_bytes = 0
            while size_bytes < frame.size:
                await asyncio.sleep(4 * HEDGE_DELAY_S / 200)
                size_bytes += 0 if is_frozen else len(await loop.sock_recv(connected, frame.size // 200))
            await loop.sock_sendall(connected, b"HTTP/1.1 204 No Content\r\n\r\n")
            await asyncio.Event().wait()

    @contextlib.asynccontextmanager
    async def open_response(url, data=None, **_):
        if url.port == ENDPOINT.get_data_port(0):
            if url.path == "/ping":
                await asyncio.Event().wait()
            async with aiohttp.request("PUT", f"http://127.0.0.1:{listener.getsockname()[1]}", data=data):
                pass
        yield Mock(ok=True, url=url, headers={})

    async def fetch_port(attempt):
        async with send_request(session, attempt, "PUT", "/replicas/chunk", 1, frame=frame) as response:
            return response.url.port

    session, router = (
        Mock(get=open_response, request=lambda _, url, **options: open_response(url, **options)),
        ChunkRouter(),
    )
    router.set_coordinators([CoordinatorRecord(name="peer", endpoint=ENDPOINT, shard_count=2)])
    router.peers["peer"].small_frame_shard = 0
    with socket.create_server(("127.0.0.1", 0)) as listener:
        listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 2048)
        listener.setblocking(False)
        receiver = asyncio.create_task(receive_slowly())
        ports = await router.run_hedged("write", router.order_peers(), fetch_port)
        receiver.cancel()
    assert ports == {"peer": ENDPOINT.get_data_port(expected_index)}
